package winnow.collector.index.dead;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import winnow.collector.index.Marks;
import winnow.collector.index.Row;
import winnow.collector.index.RowTable;
import winnow.collector.reading.Records;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord.Released;
import winnow.replica.Replica;

/**
 * Decides which releases are {@link ParkedReleases parked}: those of unmarked survivors, if they
 * come from a set of which this copy has many rows to remove.
 */
public final class ReleaseParking {
  /**
   * A large set's releases are taken to have ended once none has come in so many of the times for
   * which records gather. A sender pauses for two.
   */
  private static final int QUIET_GATHERINGS = 10;

  /** The removal of dead rows waits no longer than this for them to end. */
  private static final long LONGEST_WAIT_MS = 60_000;

  private final Replica replica;
  private final ParkedReleases parked;
  private final RowTable rows;
  private final Marks marks;
  private final List<DeadRows> deadRows;
  private final int largeRows;
  private boolean arriving;
  private long firstArrivalMs;
  private long lastArrivalMs;

  public ReleaseParking(
      Replica replica,
      ParkedReleases parked,
      RowTable rows,
      Marks marks,
      List<DeadRows> deadRows,
      int largeRows) {
    this.replica = replica;
    this.parked = parked;
    this.rows = rows;
    this.marks = marks;
    this.deadRows = deadRows;
    this.largeRows = largeRows;
  }

  /** How many of these survivors' rows would be read at once, for a release with this due TID. */
  public long rowsToRead(IdSet survivors, long due) {
    if (!isOfLargeSet(due)) {
      return survivors.size();
    }
    return Arrays.stream(survivors.toArray()).filter(marks.filter()::mayBeMarked).count();
  }

  /** Tells the same of each survivor. */
  public LongPredicate readsAtOnce(long due) {
    return isOfLargeSet(due) ? marks.filter()::mayBeMarked : _ -> true;
  }

  /** Parks what it can of one record, and returns the releases that must be applied now. */
  public List<Released> park(long tid, List<Released> releases, long due) {
    if (!isOfLargeSet(due)) {
      return releases;
    }
    List<Released> urgent = new ArrayList<>();
    List<Released> others = new ArrayList<>();
    for (Released release : releases) {
      (parked.isWorthParking(release) && isUnmarked(release.survivor()) ? others : urgent)
          .add(release);
    }
    if (others.isEmpty() || !parked.tryPark(tid, others)) {
      return releases;
    }
    lastArrivalMs = replica.loop().millis();
    firstArrivalMs = arriving ? firstArrivalMs : lastArrivalMs;
    arriving = true;
    replica.counters().get("releases_parked").add(others.size());
    return urgent;
  }

  /** Whether the removal of dead rows should wait, because more releases are likely to come. */
  boolean expectsMore() {
    long nowMs = replica.loop().millis();
    long quietMs = QUIET_GATHERINGS * Records.gatherMs(replica);
    arriving &= nowMs - lastArrivalMs < quietMs && nowMs - firstArrivalMs < LONGEST_WAIT_MS;
    return arriving;
  }

  /** Keeps the filter of marks only while there are many dead rows. */
  public void deadRowsChanged() {
    if (hasManyDeadRows()) {
      marks.filter().start();
    } else {
      marks.filter().stop();
    }
  }

  ParkedReleases parked() {
    return parked;
  }

  private boolean isOfLargeSet(long due) {
    if (!hasManyDeadRows()) {
      return false;
    }
    long count = unfoldedRows(due);
    for (DeadRows queue : deadRows) {
      for (DeadRows.Batch batch : queue.batches()) {
        count += batch.due() >= due ? batch.size() : 0;
        if (count >= largeRows) {
          return true;
        }
      }
    }
    return count >= largeRows;
  }

  private boolean hasManyDeadRows() {
    return deadRows.stream().mapToLong(DeadRows::rows).sum() + unfoldedRows(0) >= largeRows;
  }

  private long unfoldedRows(long due) {
    return replica.reclaimed().unfolded().stream()
        .filter(set -> set.due() >= due)
        .mapToLong(OpenSet::members)
        .sum();
  }

  private boolean isUnmarked(long id) {
    Row row = marks.filter().mayBeMarked(id) ? rows.get(id) : null;
    return row == null || marks.of(row).isNone();
  }
}
