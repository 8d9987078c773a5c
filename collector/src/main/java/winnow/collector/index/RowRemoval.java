package winnow.collector.index;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import winnow.model.IdSet;
import winnow.model.message.Heartbeat;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.pacing.RowRoom;
import winnow.replica.pacing.Slice;

/**
 * Removes the rows of dead objects whose references are released. Nothing waits for that, so each
 * copy does it in its own time, and a slow one still keeps up with the log. The same pass writes
 * the {@link ParkedReleases}, so each block is read and written once.
 */
final class RowRemoval {
  private static final long CHECK_MS = 1_000;
  private static final int ROWS_A_STEP = 32;
  private static final int STEPS_A_SLICE = 64;

  /** A removal is worth a compaction of its own if it takes so many rows, and one in so many. */
  private static final int LARGE_ROWS = 16_384;

  private static final int LARGE_SHARE = 20;

  private final Replica replica;
  private final DeadRows unreleased;
  private final DeadRows released;
  private final ReleaseParking parking;
  private final IndexAhead blocks;
  private final IndexHeader census;
  private final Compaction compaction;
  private final LongConsumer removeRow;
  private final Runnable afterBatch;

  RowRemoval(
      Replica replica,
      DeadRows unreleased,
      DeadRows released,
      ReleaseParking parking,
      IndexAhead blocks,
      IndexHeader census,
      LongConsumer removeRow,
      Runnable afterBatch) {
    this.replica = replica;
    this.unreleased = unreleased;
    this.released = released;
    this.parking = parking;
    this.blocks = blocks;
    this.census = census;
    this.removeRow = removeRow;
    this.afterBatch = afterBatch;
    compaction = new Compaction(replica, census);
  }

  void start() {
    replica.loop().repeat(CHECK_MS, this::turn);
  }

  private void turn() {
    parking.deadRowsChanged();
    if (parking.expectsMore()) {
      return;
    }
    List<DeadRows.Batch> batches = ofWhollyReleasedSets();
    long rows = batches.stream().mapToLong(DeadRows.Batch::size).sum();
    if ((rows > 0 || !parking.parked().isEmpty()) && RowRoom.forRewriting(replica) <= 0) {
      compaction.runIfWorthIt();
    } else if (rows > LARGE_ROWS && rows * LARGE_SHARE > census.rows()) {
      replica.rewriteAlone(
          () -> {
            remove(batches);
            compaction.run();
          });
    } else {
      remove(batches);
      compaction.runIfWorthIt();
    }
  }

  /** A set's releases change the same blocks as its removal, which then rewrites each only once. */
  private List<DeadRows.Batch> ofWhollyReleasedSets() {
    long before =
        unreleased.batches().stream()
            .mapToLong(DeadRows.Batch::executedAt)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return released.batches().stream().filter(batch -> batch.executedAt() < before).toList();
  }

  /** It ends early if the disk has no room. A batch that was cut short is done again. */
  private void remove(List<DeadRows.Batch> batches) {
    ParkedReleases.Backlog backlog = parking.parked().backlog();
    IdSet survivors = backlog.survivors();
    long largest = survivors.isEmpty() ? 0 : largestSetOf(batches);
    for (DeadRows.Batch batch : batches) {
      IdSet dead = released.ids(batch.name());
      IdSet among = new IdSet();
      // The batches of one set lie side by side. A small set may have one id at each end.
      if (batch.executedAt() == largest) {
        long last = dead.last();
        for (long id = survivors.next(batch.name());
            id >= 0 && id <= last;
            id = survivors.next(id)) {
          among.add(id);
          survivors.remove(id);
        }
      }
      if (!rewrite(dead, among, batch.clockMs())) {
        return;
      }
      released.remove(batch.name());
      afterBatch.run();
    }
    if (rewrite(new IdSet(), survivors, replica.time().clockMs())) {
      parking.parked().forget(backlog);
    }
  }

  /** The TID of the Execute that reclaimed the most of these rows, or 0. */
  private static long largestSetOf(List<DeadRows.Batch> batches) {
    Map<Long, Long> rows = new TreeMap<>();
    batches.forEach(batch -> rows.merge(batch.executedAt(), (long) batch.size(), Long::sum));
    return rows.isEmpty()
        ? 0
        : Collections.max(rows.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** In a fiber: goes through both sets in the order of ids. False if the disk has no room. */
  private boolean rewrite(IdSet dead, IdSet survivors, long sinceMs) {
    IdSet rest = dead.copy();
    rest.addAll(survivors);
    RowsAhead ahead = blocks.over(rest);
    while (!rest.isEmpty()) {
      ahead.reach(rest.next(0));
      Slice slice = Slice.await(replica, sinceMs + Replica.LAZY_MS, STEPS_A_SLICE);
      boolean cramped = replica.disk().space() != Heartbeat.Space.AMPLE;
      if (cramped && !awaitRoom()) {
        return false;
      }
      do {
        IdSet step = rest.take(ROWS_A_STEP);
        step.and(survivors).forEach(parking::write);
        step.and(dead).forEach(removeRow);
      } while (!rest.isEmpty() && ahead.covers(rest.next(0)) && !cramped && slice.hasRoom());
    }
    return true;
  }

  /** In a fiber: false if the disk has no room even once all is saved. */
  private boolean awaitRoom() {
    if (RowRoom.forRewriting(replica) <= 0) {
      replica.awaitSaved();
    }
    return RowRoom.forRewriting(replica) > 0;
  }
}
