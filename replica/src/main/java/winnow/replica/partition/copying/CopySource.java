package winnow.replica.partition.copying;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import winnow.model.message.Request;
import winnow.replica.CopySizes;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.replica.partition.CopyCalls;
import winnow.replica.partition.Leases;
import winnow.replica.partition.Saver;
import winnow.replica.partition.generation.AppliedPosition;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;

/** Lets peers copy a replica's rows, from a snapshot, while it goes on working. */
public final class CopySource {

  private final Replica replica;
  private final Saver saver;
  private final Leases leases;
  private final int pageBytes;
  private final ReplicaKind<?> kind;

  public CopySource(Replica replica, Saver saver, ReplicaKind<?> kind) {
    this.kind = kind;
    this.replica = replica;
    this.saver = saver;
    this.pageBytes = replica.tuning(CopySizes.STANDARD).rowBytes();
    this.leases = new Leases(replica.loop(), CopyCalls.LEASE_MS);
  }

  public void serve() {
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(CopyCalls.Begin.class, partition, this::begin);
    network.serve(CopyCalls.ListRows.class, partition, this::listRows);
    network.serve(CopyCalls.ReadRows.class, partition, this::readRows);

    network.serve(
        CopyCalls.End.class,
        partition,
        end -> {
          leases.release(end.copy());
          return new Request.Done();
        });
  }

  public void expire() {
    leases.expire();
  }

  private CopyCalls.Offer begin(CopyCalls.Begin request) {
    leases.addIfAbsent(request.copy(), this::snapshot);
    return whileLeased(
        request.copy(),
        rows ->
            new CopyCalls.Offer(
                Objects.requireNonNull(rows.get(AppliedPosition.key())), kind.seedOfACopy(rows)));
  }

  private Promise<KeyValues.Snapshot> snapshot() {
    if (saver.isStalled()) {
      throw new Unavailable("this copy cannot save, so another should be copied");
    }
    return saver.snapshot();
  }

  private CopyCalls.Listing listRows(CopyCalls.ListRows request) {
    return whileLeased(
        request.copy(),
        rows -> {
          RowPage page = page(rows, request.from(), request.to());
          return new CopyCalls.Listing(
              new RowDigests(request.copy()).encode(page.rows()), page.next());
        });
  }

  private RowPage readRows(CopyCalls.ReadRows request) {
    RowPage page = whileLeased(request.copy(), rows -> page(rows, request.from(), request.to()));
    BitSet had = BitSet.valueOf(request.had());
    return new RowPage(
        IntStream.range(0, page.rows().size())
            .filter(i -> !had.get(i))
            .mapToObj(page.rows()::get)
            .toList(),
        page.next());
  }

  private RowPage page(KeyValueReader rows, byte[] from, byte[] to) {
    RowPage stored = RowPage.read(rows, from, to, pageBytes);
    return new RowPage(kind.rowForm().toSend(rows, stored.rows()), stored.next());
  }

  private <T> T whileLeased(long copy, Function<KeyValueReader, T> read) {
    replica.pace(0);
    KeyValueReader rows = leases.renew(copy);
    return replica.loop().offload(() -> read.apply(rows)).await();
  }
}
