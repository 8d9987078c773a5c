package winnow.replica.partition.copying;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import winnow.model.message.Request;
import winnow.replica.partition.CopyCalls;
import winnow.replica.partition.Lane;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.Retries;
import winnow.runtime.RowPage;

/** A snapshot of a peer's rows, for one attempt to copy them. All methods run in a fiber. */
final class PeerRows implements AutoCloseable {
  /** The kinds below this one belong to a catching up, and never leave their node. */
  static final byte[] FIRST_KEY = Keys.of('A');

  private static final long CALL_TIMEOUT_MS = 3_000;
  private static final Retries RETRIES =
      new Retries(3, attempt -> attempt * CALL_TIMEOUT_MS, _ -> 100);

  private final Lane<?> lane;
  private final int partition;
  private final String peer;
  private final long copy;
  private final LongAdder bytesCopied;
  private byte[] lastListed = FIRST_KEY;

  PeerRows(Lane<?> lane, int partition, String peer) {
    this.lane = lane;
    this.partition = partition;
    this.peer = peer;
    this.copy = lane.loop().random().nextLong();
    this.bytesCopied = lane.host().counters().get("replica_bytes_copied");
  }

  CopyCalls.Offer begin() {
    return ask(new CopyCalls.Begin(partition, copy));
  }

  RowPage read(byte[] from, byte[] to) {
    return readExcept(from, to, new BitSet());
  }

  /** The same page, of which only the rows that {@code own} lacks are sent. Ask in order. */
  RowPage read(byte[] from, byte[] to, KeyValueReader own) {
    CopyCalls.Listing listing = ask(new CopyCalls.ListRows(partition, copy, from, to));
    bytesCopied.add(listing.entries().length);
    List<RowPage.Row> listed = RowDigests.decode(listing.entries());
    List<RowPage.Row> rows = new ArrayList<>();
    BitSet had = lane.loop().offload(() -> find(listed, own, rows)).await();
    if (rows.size() < listed.size()) {
      rows.addAll(readExcept(from, to, had).rows());
      rows.sort(Comparator.comparing(RowPage.Row::key, Arrays::compareUnsigned));
    }
    return new RowPage(rows, listing.next());
  }

  @Override
  public void close() {
    lane.network().call(peer, new CopyCalls.End(partition, copy), CALL_TIMEOUT_MS);
  }

  /** Blocks. Adds the listed rows that {@code own} has, and returns their places in the list. */
  private BitSet find(List<RowPage.Row> listed, KeyValueReader own, List<RowPage.Row> found) {
    RowDigests digests = new RowDigests(copy);
    BitSet had = new BitSet();
    for (int i = 0; i < listed.size(); i++) {
      byte[] key = listed.get(i).key();
      byte[] value = lane.kind().rowForm().guess(own, lastListed, key);
      if (value != null && Arrays.equals(digests.of(value), listed.get(i).value())) {
        found.add(new RowPage.Row(key, value));
        had.set(i);
      }
      lastListed = key;
    }
    return had;
  }

  private RowPage readExcept(byte[] from, byte[] to, BitSet had) {
    RowPage page = ask(new CopyCalls.ReadRows(partition, copy, from, to, had.toByteArray()));
    bytesCopied.add(page.bytes());
    return page;
  }

  private <R> R ask(Request<R> request) {
    return RETRIES.ask(lane.network(), peer, request);
  }
}
