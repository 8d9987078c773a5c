package winnow.replica.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import winnow.model.message.Request;
import winnow.replica.Rows;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.Retries;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;

/**
 * One attempt to copy a partition's rows from a peer into a new generation. It runs in a fiber, at
 * the pace that the peer sets.
 */
final class CopyFetch {
  private static final long CALL_TIMEOUT_MS = 3_000;
  private static final Retries RETRIES =
      new Retries(3, attempt -> attempt * CALL_TIMEOUT_MS, _ -> 100);

  private final Lane<?> lane;
  private final Loop loop;
  private final Disk disk;
  private final int partition;
  private final String peer;
  private final Predicate<List<Generation>> canDoWithout;
  private final long copy;
  private final LongAdder bytesCopied;

  /** {@code canDoWithout} waits, and says whether these generations may be deleted. */
  CopyFetch(Lane<?> lane, int partition, String peer, Predicate<List<Generation>> canDoWithout) {
    this.canDoWithout = canDoWithout;
    this.lane = lane;
    this.loop = lane.loop();
    this.disk = lane.host().disk();
    this.partition = partition;
    this.peer = peer;
    this.copy = loop.random().nextLong();
    this.bytesCopied = lane.host().counters().get("replica_bytes_copied");
  }

  /**
   * Returns the new generation, or removes what there is of it and throws.
   *
   * @param pinLog is told the position from which the copy will need the log
   */
  Generation.Opened run(long placedAt, LongConsumer pinLog) {
    try {
      CopyCalls.Offer offer = ask(new CopyCalls.Begin(partition, copy));
      AppliedPosition theirs = AppliedPosition.decode(offer.bookmark());
      pinLog.accept(theirs.position());
      return fill(
          offer,
          new AppliedPosition(
              theirs.position(), theirs.time(), theirs.paused(), placedAt, theirs.lineage()));
    } finally {
      lane.network().call(peer, new CopyCalls.End(partition, copy), CALL_TIMEOUT_MS);
    }
  }

  private Generation.Opened fill(CopyCalls.Offer offer, AppliedPosition bookmark) {
    Generation folder = loop.offload(() -> Generation.fresh(disk, partition)).await();
    KeyValues table = loop.offload(folder::openTable).await();
    try {
      if (offer.seed().isEmpty()) {
        copyRows(folder, table, RowPage.pastAllKeys());
      } else {
        copyRows(folder, table, Keys.of(Rows.FIRST_KIND));
        List<KeyValues.Change> seed =
            new ArrayList<>(List.of(BackfillingGeneration.mark(bookmark.position())));
        offer.seed().forEach(row -> seed.add(new KeyValues.Change(row.key(), row.value())));
        loop.awaitOffloaded(() -> table.write(seed));
      }
      return loop.offload(() -> folder.finish(table, bookmark)).await();
    } catch (Unavailable | Damaged e) {
      loop.awaitOffloaded(() -> folder.abandon(table));
      throw e;
    }
  }

  private void copyRows(Generation folder, KeyValues table, byte[] to) {
    byte[] from = {};
    do {
      ensureRoom(folder);
      RowPage page = ask(new CopyCalls.ReadRows(partition, copy, from, to));
      loop.awaitOffloaded(() -> table.write(page.changesExcept(AppliedPosition.key())));
      bytesCopied.add(page.bytes());
      from = page.next();
    } while (from.length > 0);
  }

  /**
   * If both generations do not fit, the old one goes, unless it may hold the last sound copy of a
   * body.
   */
  private void ensureRoom(Generation folder) {
    if (disk.isFull() && canDoWithout.test(folder.others())) {
      loop.awaitOffloaded(folder::deleteOthers);
    }
    if (disk.isFull()) {
      throw new Unavailable("this node's disk is full; free some space, or drain the node");
    }
  }

  private <R> R ask(Request<R> request) {
    return RETRIES.ask(lane.network(), peer, request);
  }
}
