package winnow.replica.partition;

import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.Upkeep;
import winnow.replica.PartitionState;
import winnow.replica.Reclaimed;
import winnow.replica.Rows;
import winnow.replica.stream.Pieces;

/** Applies the log to one copy: the replica's own bookkeeping first, and then the role's state. */
final class Applier<S> implements Pieces.Receiver<S> {
  private final Rows rows;
  private final CondemnedSets sweeps;
  private final ReclaimedIds reclaimed;

  private final LongConsumer onMarker;
  private final Predicate<Notice> outdates;
  private @Nullable PartitionState<S> state;
  private long position;
  private Notice.Tick time;
  private boolean paused;
  private boolean outdated;

  Applier(Rows rows, Bookmark bookmark, LongConsumer onMarker, Predicate<Notice> outdates) {
    this.outdates = outdates;
    this.rows = rows;
    this.sweeps = new CondemnedSets(rows);
    this.reclaimed = new ReclaimedIds(rows, sweeps);

    this.onMarker = onMarker;
    this.position = bookmark.position();
    this.time = bookmark.time();
    this.paused = bookmark.paused();
  }

  void attach(PartitionState<S> opened) {
    state = opened;
  }

  long position() {
    return position;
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

  long settledMs() {
    return state().settledMs();
  }

  Upkeep upkeep() {
    return state().upkeep();
  }

  /** The log holds nothing more for this partition up to {@code tid}. */
  void skipTo(long tid) {
    if (!outdated) {
      position = Math.max(position, tid);
    }
  }

  @Override
  public void share(long tid, S share) {
    if (outdated) {
      return;
    }
    position = tid;
    state().apply(tid, share);
  }

  @Override
  public void sweep(long tid, SweepRecord record) {
    if (outdated) {
      return;
    }
    position = tid;
    switch (record) {
      case SweepRecord.Condemn _, SweepRecord.Spare _ -> sweeps.add(tid, record);
      case SweepRecord.End _ -> sweeps.end(record.sweep(), rows);
      case SweepRecord.Execute _ -> {
        IdSet ids = sweeps.end(record.sweep(), rows);
        if (!ids.isEmpty()) {
          reclaimed.add(ids, rows);
          state().reclaim(tid, record.sweep(), ids);
        }
      }
      case SweepRecord.Seal _, SweepRecord.Unseal _ -> {}
    }
  }

  @Override
  public void notice(long tid, Notice notice) {
    if (outdated || outdates.test(notice) || state().fallsShortOf(notice)) {
      skipTo(tid - 1);
      outdated = true;
      return;
    }
    position = tid;
    switch (notice) {
      case Notice.Tick tick -> time = tick;
      case Notice.NewLeader _, Notice.Rebuild _ -> sweeps.endAll(rows);
      case Notice.Pause _ -> {
        sweeps.endAll(rows);
        paused = true;
      }
      case Notice.Resume _ -> paused = false;
      case Notice.Genesis _, Notice.Marker _, Notice.Loading _, Notice.Base _ -> {}
    }
    state().notice(tid, notice);
    if (notice instanceof Notice.Marker || notice instanceof Notice.Rebuild) {
      onMarker.accept(tid);
    }
  }

  /** Puts everything into the rows, with their bookmark. Returns the state's work on its files. */
  Runnable flush(long placedAt) {
    Runnable files = state().flush();
    sweeps.flush(rows);
    rows.put(Bookmark.key(), new Bookmark(position, time, paused, placedAt).encode());
    return files;
  }

  void close() {
    if (state != null) {
      state.close();
    }
  }

  private PartitionState<S> state() {
    return Objects.requireNonNull(state);
  }
}
