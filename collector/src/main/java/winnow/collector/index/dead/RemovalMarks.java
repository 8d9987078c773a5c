package winnow.collector.index.dead;

import winnow.collector.index.IndexAhead;
import winnow.collector.index.RowTable;
import winnow.collector.index.block.BlockStore;
import winnow.model.IdSet;
import winnow.model.message.Heartbeat;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.compacting.Compactor;
import winnow.replica.pacing.Slice;

/**
 * A small removal leaves its rows in their blocks, and only marks them as removed in the deltas.
 * Once the index has shrunk enough for a compaction, this writes those blocks without them.
 */
final class RemovalMarks {
  private static final int DELTAS_A_SLICE = 512;
  private static final int BLOCKS_A_SLICE = 48;

  private final Replica replica;
  private final RowTable rows;
  private final IndexAhead blocks;
  private final Compactor compactor;

  RemovalMarks(Replica replica, RowTable rows, IndexAhead blocks, Compactor compactor) {
    this.replica = replica;
    this.rows = rows;
    this.blocks = blocks;
    this.compactor = compactor;
  }

  /** In a fiber. Returns false, having done nothing, if there are none or the disk is cramped. */
  boolean foldAndCompact(long dueMs) {
    if (isCramped()) {
      return false;
    }
    replica.awaitSaved();
    IdSet marked = new IdSet();
    for (long next = 0; next >= 0; ) {
      var _ = Slice.awaitIdle(replica, dueMs, 1);
      next = rows.store().findRemoved(next, DELTAS_A_SLICE, marked::add);
    }
    if (marked.isEmpty()) {
      return false;
    }
    compactor.follow(BlockStore.BASE, trail -> fold(marked, trail, dueMs));
    return true;
  }

  /** The trail is told of the blocks between them too, so that all are compacted. */
  private void fold(IdSet marked, Compactor.Trail trail, long dueMs) {
    trail.expect(marked.size());
    RowsAhead ahead = blocks.over(marked);
    long passed = 0;
    while (!marked.isEmpty() && !isCramped()) {
      ahead.reach(marked.next(0));
      Slice slice = Slice.awaitIdle(replica, dueMs, BLOCKS_A_SLICE);
      long from = passed;
      long done = 0;
      do {
        passed = rows.fold(marked.next(0));
        done += marked.takeThrough(passed).size();
      } while (!marked.isEmpty()
          && ahead.covers(marked.next(0))
          && !trail.isFullWith(done)
          && slice.hasRoom());
      trail.passed(done, from, passed);
    }
    trail.passed(0, passed, BlockStore.LAST);
  }

  private boolean isCramped() {
    return replica.disk().space() != Heartbeat.Space.AMPLE;
  }
}
