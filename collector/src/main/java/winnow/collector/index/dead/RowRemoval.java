package winnow.collector.index.dead;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import winnow.collector.index.IndexAhead;
import winnow.collector.index.IndexHeader;
import winnow.collector.index.Row;
import winnow.collector.index.RowTable;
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
public final class RowRemoval {
  private static final long CHECK_MS = 1_000;
  private static final long RELEASES_POLL_MS = 100;
  private static final int BLOCKS_A_SLICE = 8;
  private static final int BLOCKS_A_LONG_SLICE = 48;

  /** A large removal yields for half of the promised ten minutes. */
  private static final long IDLE_FOR_MS = 300_000;

  /** The removed rows are reported in batches of about this many. */
  private static final int REPORTED_ROWS = 16_384;

  /**
   * What a pass may take.
   *
   * @param turn waits for a slice, given when the oldest of its sets was executed
   * @param idBytes once its ids take this much memory, it leaves further batches to the next pass
   */
  private record Allowance(BiFunction<Replica, Long, Slice> turn, long idBytes) {}

  private static final Allowance AT_LEISURE =
      new Allowance(
          (replica, sinceMs) -> Slice.await(replica, sinceMs + Replica.LAZY_MS, BLOCKS_A_SLICE),
          512 << 10);

  /** The idle time, for the one large removal that a loop runs at once. */
  private static final Allowance ALONE =
      new Allowance(
          (replica, sinceMs) ->
              Slice.awaitIdle(replica, sinceMs + IDLE_FOR_MS, BLOCKS_A_LONG_SLICE),
          4 << 20);

  /** A removal is worth a compaction of its own if it takes so many rows, and one in so many. */
  private static final int LARGE_ROWS = 16_384;

  private static final int LARGE_SHARE = 20;

  private final Replica replica;
  private final RowTable rows;
  private final DeadRows unreleased;
  private final DeadRows released;
  private final ReleaseParking parking;
  private final IndexAhead blocks;
  private final IndexHeader census;
  private final Compaction compaction;
  private final Consumer<List<Row>> removed;
  private final Runnable afterBatch;

  public RowRemoval(
      Replica replica,
      RowTable rows,
      DeadRows unreleased,
      DeadRows released,
      ReleaseParking parking,
      IndexAhead blocks,
      IndexHeader census,
      Compaction compaction,
      Consumer<List<Row>> removed,
      Runnable afterBatch) {
    this.replica = replica;
    this.rows = rows;
    this.unreleased = unreleased;
    this.released = released;
    this.parking = parking;
    this.blocks = blocks;
    this.census = census;
    this.removed = removed;
    this.afterBatch = afterBatch;
    this.compaction = compaction;
  }

  public void start() {
    replica.loop().repeat(CHECK_MS, this::turn);
  }

  private void turn() {
    parking.deadRowsChanged();
    while (parking.expectsMore() && !isLarge()) {
      replica.loop().sleep(RELEASES_POLL_MS);
    }
    boolean isIdle = ofWhollyReleasedSets().isEmpty() && parking.parked().isEmpty();
    if (isIdle || RowRoom.forRewriting(replica) <= 0) {
      compaction.runIfWorthIt();
    } else if (isLarge()) {
      replica.rewriteAlone(() -> new Pass(ALONE).run().finish());
    } else {
      var _ = new Pass(AT_LEISURE).run();
      compaction.runIfWorthIt();
    }
  }

  /** Such a removal does not wait for other partitions' releases, since those take space too. */
  private boolean isLarge() {
    long dead = ofWhollyReleasedSets().stream().mapToLong(DeadRows.Batch::size).sum();
    return dead > LARGE_ROWS && dead * LARGE_SHARE > census.rows();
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

  /** In a fiber: false if the disk has no room even once all is saved. */
  private boolean awaitRoom() {
    if (RowRoom.forRewriting(replica) <= 0) {
      replica.awaitSaved();
    }
    return RowRoom.forRewriting(replica) > 0;
  }

  /** Goes once through the blocks of the released rows and the parked releases, in order. */
  private final class Pass {
    private final ParkedReleases.Backlog backlog = parking.parked().backlog();
    private final Compaction.Trail trail = compaction.follow(rows);
    private final IdSet dead = new IdSet();

    /** The unfinished batches, by their last ids. */
    private final NavigableMap<Long, DeadRows.Batch> batches = new TreeMap<>();

    private final Allowance allowance;
    private long oldestMs = replica.time().clockMs();

    Pass(Allowance allowance) {
      this.allowance = allowance;
    }

    /**
     * In a fiber. It ends early if the disk has no room. A batch that is cut short is done again.
     */
    Compaction.Trail run() {
      gather();
      IdSet rest = dead.copy();
      rest.addAll(backlog.survivors());
      RowsAhead ahead = blocks.over(rest);
      for (long unreported = rest.size(); !rest.isEmpty() && purgeSome(rest, ahead); ) {
        if (unreported - rest.size() >= REPORTED_ROWS) {
          unreported = rest.size();
          afterBatch.run();
        }
      }
      afterBatch.run();
      if (rest.isEmpty()) {
        parking.parked().forget(backlog);
      }
      return trail;
    }

    private void gather() {
      for (DeadRows.Batch batch : ofWhollyReleasedSets()) {
        IdSet ids = released.ids(batch.name());
        dead.addAll(ids);
        batches.put(ids.last(), batch);
        oldestMs = Math.min(oldestMs, batch.clockMs());
        if (dead.bytes() >= allowance.idBytes()) {
          return;
        }
        replica.loop().giveWay();
      }
    }

    /** False if the disk has no room. */
    private boolean purgeSome(IdSet rest, RowsAhead ahead) {
      ahead.reach(rest.next(0));
      Slice slice = allowance.turn().apply(replica, oldestMs);
      boolean cramped = replica.disk().space() != Heartbeat.Space.AMPLE;
      if (cramped && !awaitRoom()) {
        return false;
      }
      long first = rest.next(0);
      List<Row> gone = new ArrayList<>();
      long bound;
      do {
        bound = rows.purgeBlock(rest, dead, gone::add);
      } while (!rest.isEmpty()
          && ahead.covers(rest.next(0))
          && !cramped
          && !trail.isFull()
          && slice.hasRoom());
      removed.accept(gone);
      Map<Long, DeadRows.Batch> finished = batches.headMap(bound, true);
      finished.values().forEach(released::remove);
      finished.clear();
      trail.passed(first, bound);
      return true;
    }
  }
}
