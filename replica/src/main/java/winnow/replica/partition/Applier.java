package winnow.replica.partition;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.gate.OpenSet;
import winnow.gate.OpenSets;
import winnow.model.Lineage;
import winnow.model.Position;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.Upkeep;
import winnow.model.message.Waits;
import winnow.replica.Expansion;
import winnow.replica.PartitionState;
import winnow.replica.Reclaimed;
import winnow.replica.ReplicaTuning;
import winnow.replica.Rows;
import winnow.replica.partition.generation.AppliedPosition;
import winnow.replica.partition.reclaimed.ReclaimedIds;
import winnow.replica.partition.reclaimed.ReclaimedSetMerger;
import winnow.replica.stream.BatchSplitter;

/** Applies the log to one copy: the replica's own bookkeeping first, and then the role's state. */
final class Applier<S> implements BatchSplitter.Receiver<S> {
  /** How the copy is saved in the middle of a large share. */
  interface Parts {
    boolean isLarge(long shareBytes);

    /** Whether a large share may begin now. */
    boolean tryBegin();

    /** Saves the copy at once, if its changes take too much memory. */
    void saveIfFull();
  }

  /** The bounds of one uninterrupted run of records. */
  interface Step {
    /** Whether the step has room for one more share, of this encoded size. */
    boolean admits(int bytes, Expansion expansion);

    /** Counts a record that is about to be applied. */
    void charge(int bytes);

    /** Whether the copy's unsaved changes pass their limit. */
    boolean isOverfull();
  }

  private final Rows rows;
  private final Parts parts;
  private final OpenSets sweeps;
  private final ReclaimedSetMerger folder;
  private final ReclaimedIds reclaimed;

  private final LongConsumer onMarker;
  private final Predicate<Notice> outdates;
  private @Nullable PartitionState<S> state;
  private long position;
  private Lineage lineage;
  private Notice.Tick time;
  private boolean paused;
  private boolean outdated;
  private @Nullable Step step;
  private int recordBytes;
  private boolean resting;
  private boolean beforeLargeShare;

  Applier(
      Rows rows,
      Parts parts,
      AppliedPosition bookmark,
      ReplicaTuning.Folding folding,
      int partitions,
      LongConsumer onMarker,
      Predicate<Notice> outdates) {
    this.outdates = outdates;
    this.rows = rows;
    this.parts = parts;
    this.reclaimed = new ReclaimedIds(rows);
    this.sweeps = reclaimed.sweeps();
    this.folder =
        new ReclaimedSetMerger(
            rows,
            reclaimed,
            folding,
            partitions,
            (tid, clockMs, ids) -> state().reclaim(tid, clockMs, ids));

    this.onMarker = onMarker;
    this.position = bookmark.position();
    this.lineage = bookmark.lineage();
    this.time = bookmark.time();
    this.paused = bookmark.paused();
  }

  void attach(PartitionState<S> opened) {
    state = opened;
    opened.finishParts(parts::saveIfFull);
  }

  long position() {
    return position;
  }

  Position place() {
    return new Position(position, lineage.newest().id());
  }

  Notice.Tick time() {
    return time;
  }

  boolean paused() {
    return paused;
  }

  Reclaimed reclaimed() {
    return reclaimed;
  }

  /** Whether it has met a notice that it may not pass. It ignores the log from there on. */
  boolean isOutdated() {
    return outdated;
  }

  /**
   * Begins to take records. It stops before a share that the step does not admit, and after a tick
   * that folds more than memory has room for.
   */
  void resume(Step next) {
    step = next;
    resting = false;
    beforeLargeShare = false;
  }

  /** Whether it has ignored the records after its position, and must be given them again. */
  boolean isResting() {
    return resting;
  }

  /** Whether it rests because a large share could not begin. */
  boolean isBeforeLargeShare() {
    return beforeLargeShare;
  }

  long settledMs() {
    return Math.min(state().settledMs(), folder.oldestMs().orElse(Long.MAX_VALUE));
  }

  Waits waits() {
    return state().waits();
  }

  boolean isOnLongWork() {
    return state().isOnLongWork();
  }

  Upkeep upkeep() {
    return state().upkeep();
  }

  Runnable readingAhead(Consumer<BatchSplitter.Receiver<S>> deliver) {
    RecordsAhead<S> records = new RecordsAhead<>(sweeps);
    deliver.accept(records);
    return state().readingAhead(records.shares(), records.dying());
  }

  Runnable showAhead(Consumer<BatchSplitter.Receiver<S>> deliver) {
    RecordsAhead<S> records = new RecordsAhead<>(sweeps);
    deliver.accept(records);
    return state().expect(records.shares());
  }

  /** The log holds nothing more for this partition up to {@code tid}. */
  void skipTo(long tid) {
    if (!outdated && !resting) {
      position = Math.max(position, tid);
    }
  }

  @Override
  public void expect(int bytes) {
    recordBytes = bytes;
  }

  @Override
  public void share(long tid, S share) {
    while (!outdated && !resting) {
      PartitionState.Piece<S> piece = state().nextPiece(tid, share);
      apply(piece.isLast() ? tid : position, piece.share());
      if (piece.isLast()) {
        return;
      }
    }
  }

  private void apply(long tid, S share) {
    if (!step().admits(recordBytes, state().expansionOf(share))) {
      resting = true;
      return;
    }
    boolean large = parts.isLarge(state().divisibleBytes(share));
    if (large && !parts.tryBegin()) {
      resting = true;
      beforeLargeShare = true;
      return;
    }
    position = tid;
    step().charge(recordBytes);
    if (large) {
      state().applyInParts(tid, share, parts::saveIfFull);
    } else {
      state().apply(tid, share);
    }
  }

  @Override
  public void sweep(long tid, SweepRecord record) {
    if (outdated || resting) {
      return;
    }
    position = tid;
    step().charge(recordBytes);
    OpenSet set = sweeps.apply(tid, record).orElse(null);
    if (set == null) {
      return;
    }
    switch (record) {
      case SweepRecord.Close _ -> state().closed(set);
      case SweepRecord.Spare spare -> state().spared(set, spare.ids());
      case SweepRecord.End _ -> state().ended(set);
      case SweepRecord.Execute execute -> {
        folder.add(set, execute.lazy(), time.clockMs());
        state().ended(set);
      }
      case SweepRecord.Condemn _, SweepRecord.Seal _, SweepRecord.Unseal _ -> {}
    }
  }

  @Override
  public void notice(long tid, Notice notice) {
    if (resting) {
      return;
    }
    if (outdated || outdates.test(notice) || state().fallsShortOf(notice)) {
      skipTo(tid - 1);
      outdated = true;
      return;
    }
    position = tid;
    switch (notice) {
      case Notice.Tick tick -> time = tick;
      case Notice.Pause _ -> paused = true;
      case Notice.Resume _ -> paused = false;
      case Notice.NewLeader leader -> lineage = lineage.with(leader.term());
      case Notice.Rebuild _,
          Notice.Genesis _,
          Notice.Marker _,
          Notice.Loading _,
          Notice.Base _ -> {}
    }
    sweeps.apply(notice).forEach(state()::ended);
    if (notice instanceof Notice.Tick tick) {
      folder.tick(tick);
      resting = !reclaimed.unfolded().isEmpty() && step().isOverfull();
    }
    state().notice(tid, notice);
    if (notice instanceof Notice.Marker || notice instanceof Notice.Rebuild) {
      onMarker.accept(tid);
    }
  }

  /** Puts everything into the rows, with their bookmark. Returns the state's work on its files. */
  Runnable flush(long placedAt) {
    Runnable files = state().flush();
    sweeps.save(
        change -> {
          if (change.value() == null) {
            rows.delete(change.key());
          } else {
            rows.put(change.key(), change.value());
          }
        });
    rows.put(
        AppliedPosition.key(),
        new AppliedPosition(position, time, paused, placedAt, lineage).encode());
    return files;
  }

  void close() {
    if (state != null) {
      state.close();
    }
  }

  private Step step() {
    return Objects.requireNonNull(step);
  }

  private PartitionState<S> state() {
    return Objects.requireNonNull(state);
  }
}
