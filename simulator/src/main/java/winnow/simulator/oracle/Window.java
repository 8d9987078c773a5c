package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.BROKEN_LOG;
import static winnow.simulator.oracle.Violation.Kind.SHORT_WINDOW;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.world.World;

/** Follows the floor, and checks each of its steps against true time and the holds. */
public final class Window {
  private final World world;

  /** The true time at which each commit reached a quorum. */
  private final NavigableMap<Long, Long> committedNanos = new TreeMap<>();

  /** The {@link #elapsedMs} when the floor first stood at each TID. */
  private final NavigableMap<Long, Expiry> floorClocks = new TreeMap<>();

  /** By the time that has counted toward windows, the {@link #elapsedMs} when it was reached. */
  private final NavigableMap<Long, Long> counted = new TreeMap<>();

  /** When a floor was reached, and by how much longer windows have put that off since. */
  private record Expiry(long elapsedMs, long countedMs, long addedMs) {}

  /** The floor from each position on. */
  private final Map<String, LedgerRecord.Hold> holds = new TreeMap<>();

  private Notice.Tick time = Notice.Tick.START;
  private long tickedAtMs;
  private long elapsedMs;
  private long graceMs;
  private long putOffUntilMs;
  private final RangeSet<Long> heldSpans = TreeRangeSet.create();

  Window(World world) {
    this.world = world;
  }

  public Notice.Tick time() {
    return time;
  }

  /**
   * The true time up to the last tick. Where a wall clock was set back, it leaves out what the
   * log's clock did, since a ledger that has restarted cannot know better.
   */
  long elapsedMs() {
    return elapsedMs;
  }

  /** The commits that can still be read as snapshots, after a few that cannot. */
  public List<Long> recentCommits() {
    List<Long> recent = new ArrayList<>();
    int expired = 0;
    for (long tid : committedNanos.descendingKeySet()) {
      if (tid < time.oldestSnapshot() && ++expired > 2) {
        break;
      }
      recent.add(tid);
    }
    return recent.reversed();
  }

  /** The last commit at or below a TID, or 0. */
  long commitAt(long tid) {
    return Objects.requireNonNullElse(committedNanos.floorKey(tid), 0L);
  }

  /** The first commit above a TID, or the greatest number. */
  long commitAfter(long tid) {
    return Objects.requireNonNullElse(committedNanos.higherKey(tid), Long.MAX_VALUE);
  }

  /** The {@link #elapsedMs} when a TID left the window, if it has. */
  Optional<Long> expiredAtMs(long tid) {
    return Optional.ofNullable(floorClocks.ceilingEntry(tid)).flatMap(it -> endOf(it.getValue()));
  }

  /** Like the rest of a window, what was added passes only while the window's clock runs. */
  private Optional<Long> endOf(Expiry expiry) {
    if (expiry.addedMs() <= 0) {
      return Optional.of(expiry.elapsedMs() + expiry.addedMs());
    }
    return Optional.ofNullable(counted.ceilingEntry(expiry.countedMs() + expiry.addedMs()))
        .map(reached -> Math.max(reached.getValue(), expiry.elapsedMs() + expiry.addedMs()));
  }

  void commit(long tid) {
    committedNanos.put(tid, world.nanos());
  }

  /**
   * A longer window puts off all that was due by the time that it adds. A shorter one takes back
   * what has not yet passed of that.
   */
  void setGrace(long graceMs) {
    long leftMs = Math.max(0, putOffUntilMs - elapsedMs);
    long addedMs = Math.max(graceMs - this.graceMs, -leftMs);
    floorClocks.replaceAll(
        (_, it) -> new Expiry(it.elapsedMs(), it.countedMs(), it.addedMs() + addedMs));
    putOffUntilMs = elapsedMs + leftMs + addedMs;
    this.graceMs = graceMs;
  }

  void hold(LedgerRecord.Hold hold) {
    holds.put(hold.name(), hold);
  }

  /** Whether a hold that does not start at a TID stands, so that nothing may be reclaimed. */
  boolean isHeld() {
    return holds.values().stream()
        .anyMatch(hold -> !hold.fromTid() && time.clockMs() < hold.untilMs());
  }

  /** For how long such holds have stood since that {@link #elapsedMs}. */
  long heldMsSince(long sinceMs) {
    return heldSpans.subRangeSet(Range.atLeast(sinceMs)).asRanges().stream()
        .mapToLong(span -> span.upperEndpoint() - span.lowerEndpoint())
        .sum();
  }

  void releaseHold(String name) {
    holds.remove(name);
  }

  void tick(long tid, Notice.Tick next) {
    if (next.floor() < time.floor() || next.floor() >= tid || next.clockMs() < time.clockMs()) {
      throw new Violation(BROKEN_LOG, next + " at " + tid + " follows " + time);
    }
    if (next.oldestSnapshot() > commitAt(next.floor())) {
      throw new Violation(SHORT_WINDOW, next + " refuses a snapshot that was current at the floor");
    }
    if (next.clockMs() > world.millis()) {
      throw new Violation(SHORT_WINDOW, next + " is ahead of true time");
    }
    long beforeMs = elapsedMs;
    long trueStepMs = Math.min(world.millis() - tickedAtMs, next.wallMs() - time.wallMs());
    elapsedMs += Math.max(next.clockMs() - time.clockMs(), trueStepMs);
    tickedAtMs = world.millis();
    long countedMs = next.clockMs() - next.stoppedMs();
    counted.putIfAbsent(countedMs, elapsedMs);
    if (next.floor() > time.floor()) {
      checkStep(next);
      floorClocks.put(next.floor(), new Expiry(elapsedMs, countedMs, 0));
      putOffUntilMs = 0;
    }
    if (isHeld() || time.held()) {
      heldSpans.add(Range.closedOpen(beforeMs, elapsedMs));
    }
    time = next;
  }

  /** The floor never goes back, so it cannot show a window that was lengthened after it passed. */
  void checkReclaimed(Life life) {
    Map.Entry<Long, Long> needed = committedNanos.floorEntry(life.neededAt());
    if (needed != null && (world.nanos() - needed.getValue()) / 1e6 < graceMs) {
      throw new Violation(
          SHORT_WINDOW,
          "%d is reclaimed inside the %d ms window of commit %d"
              .formatted(life.id(), graceMs, needed.getKey()));
    }
  }

  private void checkStep(Notice.Tick next) {
    Map.Entry<Long, Long> passed = committedNanos.floorEntry(next.floor());
    if (passed != null && passed.getKey() > time.floor()) {
      double ageMs = (world.nanos() - passed.getValue()) / 1e6;
      if (ageMs < graceMs) {
        throw new Violation(
            SHORT_WINDOW,
            "the floor passed commit %d after %.1f ms of a %d ms window"
                .formatted(passed.getKey(), ageMs, graceMs));
      }
    }
    for (LedgerRecord.Hold hold : holds.values()) {
      if (next.floor() > hold.floor() && next.clockMs() < hold.untilMs()) {
        throw new Violation(SHORT_WINDOW, next + " passed " + hold);
      }
    }
  }
}
