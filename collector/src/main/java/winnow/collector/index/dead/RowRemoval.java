package winnow.collector.index.dead;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.IndexAhead;
import winnow.collector.index.IndexHeader;
import winnow.collector.index.Row;
import winnow.collector.index.RowTable;
import winnow.collector.index.block.BlockStore;
import winnow.model.IdSet;
import winnow.model.message.Heartbeat;
import winnow.replica.Replica;
import winnow.replica.RowsAhead;
import winnow.replica.compacting.Compactor;
import winnow.replica.pacing.RowRoom;
import winnow.replica.pacing.Slice;

/**
 * Removes the rows of dead objects whose references are released. Nothing waits for that, so each
 * copy does it in its own time, and a slow one still keeps up with the log. The same pass writes
 * the {@link ParkedReleases}, so each block is read and written once.
 */
public final class RowRemoval implements Compactor.Owner {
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

  private final Replica replica;
  private final RowTable rows;
  private final DeadRows unreleased;
  private final DeadRows released;
  private final ReleaseParking parking;
  private final IndexAhead blocks;
  private final Compactor compactor;
  private final Consumer<List<Row>> removed;
  private final Runnable afterBatch;

  public RowRemoval(
      Replica replica,
      RowTable rows,
      DeadRows unreleased,
      DeadRows released,
      ReleaseParking parking,
      IndexAhead blocks,
      Compactor compactor,
      Consumer<List<Row>> removed,
      Runnable afterBatch) {
    this.replica = replica;
    this.rows = rows;
    this.unreleased = unreleased;
    this.released = released;
    this.parking = parking;
    this.blocks = blocks;
    this.removed = removed;
    this.afterBatch = afterBatch;
    this.compactor = compactor;
  }

  public void start() {
    replica.loop().repeat(CHECK_MS, this::turn);
    compactor.start(this);
  }

  @Override
  public boolean isInBurst() {
    return isLarge(unreleased.rows() + released.rows());
  }

  @Override
  public boolean rewriteAll() {
    return new RemovalMarks(replica, rows, blocks, compactor)
        .foldAndCompact(replica.time().clockMs() + IDLE_FOR_MS);
  }

  private void turn() {
    parking.deadRowsChanged();
    // A large removal does not wait for other partitions' releases, since those take space too.
    while (parking.expectsMore() && !isLarge(removableRows())) {
      replica.loop().sleep(RELEASES_POLL_MS);
    }
    long dead = removableRows();
    if ((dead == 0 && parking.parked().isEmpty()) || RowRoom.forRewriting(replica) <= 0) {
      return;
    }
    if (isLarge(dead)) {
      compactor.follow(BlockStore.BASE, trail -> new Pass(ALONE, trail).run());
    } else {
      new Pass(AT_LEISURE, null).run();
    }
  }

  private long removableRows() {
    return ofWhollyReleasedSets().stream().mapToLong(DeadRows.Batch::size).sum();
  }

  private boolean isLarge(long deadRows) {
    return compactor.isLarge(deadRows * IndexHeader.ROW_BYTES);
  }

  /**
   * A set's releases change the same blocks as its removal, which then rewrites each only once. A
   * large set enters the queues piece by piece, as it is folded. No set waits for an older one,
   * which may have overtaken the judge and stay for minutes.
   */
  private List<DeadRows.Batch> ofWhollyReleasedSets() {
    LongSet unfinished = new LongOpenHashSet();
    unreleased.batches().forEach(batch -> unfinished.add(batch.executedAt()));
    long unknownFrom =
        unreleased.holdsAll() ? Long.MAX_VALUE : unfinished.longStream().max().orElseThrow();
    replica.reclaimed().unfolded().forEach(set -> unfinished.add(set.executedAt()));
    return released.batches().stream()
        .filter(it -> it.executedAt() < unknownFrom && !unfinished.contains(it.executedAt()))
        .toList();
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
    private final IdSet dead = new IdSet();

    /** The unfinished batches, by their last ids. */
    private final NavigableMap<Long, DeadRows.Batch> batches = new TreeMap<>();

    private final Allowance allowance;
    private final Compactor.@Nullable Trail trail;
    private long oldestMs = replica.time().clockMs();

    Pass(Allowance allowance, Compactor.@Nullable Trail trail) {
      this.trail = trail;
      this.allowance = allowance;
    }

    /**
     * In a fiber. It ends early if the disk has no room. A batch that is cut short is done again.
     */
    void run() {
      gather();
      IdSet rest = dead.copy();
      rest.addAll(backlog.survivors());
      if (trail != null) {
        trail.expect(dead.size());
      }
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
      List<Row> gone = new ArrayList<>();
      long bound;
      do {
        bound = rows.purgeBlock(rest, dead, trail != null, gone::add);
      } while (!rest.isEmpty()
          && ahead.covers(rest.next(0))
          && !cramped
          && (trail == null || !trail.isFullWith(gone.size()))
          && slice.hasRoom());
      removed.accept(gone);
      Map<Long, DeadRows.Batch> finished = batches.headMap(bound, true);
      finished.values().forEach(released::remove);
      finished.clear();
      if (trail != null && !gone.isEmpty()) {
        trail.passed(gone.size(), gone.getFirst().id(), bound);
      }
      return true;
    }
  }
}
