package winnow.database.ledger.state;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import winnow.model.log.Notice.Tick;

/**
 * Remembers when TIDs were committed, on the log's clock, to tell when each leaves the window.
 *
 * <p>A tick is proposed only after the one before it has committed. So all up to tick k was
 * committed before the clock read what tick k+1 says, and that reading is the one that it is given.
 * The error is at most two ticks, always toward a longer window, and it does not add up.
 */
public final class GraceClock {
  private static final long MIN_GRACE_MS = 100;
  private static final long MAX_GRACE_MS = 30L * 24 * 3_600_000;

  private static final long MARKS_PER_WINDOW = 6_000;
  private static final long MAX_MARK_SPACING_MS = 60_000;

  /** Everything through {@code tid} was committed by {@code clockMs}. */
  record Mark(long clockMs, long tid, long lastCommit) {}

  record Saved(long graceMs, Tick time, long tickTid, long commitBeforeTick, List<Mark> marks) {
    static final Saved START = new Saved(0, Tick.START, 0, 0, List.of());
  }

  private final ArrayDeque<Mark> marks;
  private long graceMs;
  private Tick time;
  private long tickTid;
  private long commitBeforeTick;

  GraceClock(Saved saved) {
    marks = new ArrayDeque<>(saved.marks());
    graceMs = saved.graceMs();
    time = saved.time();
    tickTid = saved.tickTid();
    commitBeforeTick = saved.commitBeforeTick();
  }

  /** Why a window cannot have this length, or nothing if it can. */
  public static String objectionToGrace(long graceMs) {
    return graceMs < MIN_GRACE_MS || graceMs > MAX_GRACE_MS
        ? "the grace window must be between 100 ms and 30 days"
        : "";
  }

  public long graceMs() {
    return graceMs;
  }

  public Tick time() {
    return time;
  }

  /** For each TID, how long until the floor passes it, if no hold is in the way. */
  public long[] leftMs(long[] tids) {
    List<Mark> inOrder = List.copyOf(marks);
    return Arrays.stream(tids)
        .map(tid -> tid <= time.floor() ? 0 : Math.max(0, graceMs - ageMs(tid, inOrder)))
        .toArray();
  }

  /** Counted from the first mark that covers the TID. */
  private long ageMs(long tid, List<Mark> inOrder) {
    int found = Collections.binarySearch(Lists.transform(inOrder, Mark::tid), tid);
    int covering = found < 0 ? -found - 1 : found;
    return covering == inOrder.size() ? 0 : time.clockMs() - inOrder.get(covering).clockMs();
  }

  /** The tick that follows {@code stepMs} after the last. While {@code held}, the floor stays. */
  public Tick next(long stepMs, boolean held, long commitMicros) {
    long now = time.clockMs() + stepMs;
    long floor = time.floor();
    long oldestSnapshot = time.oldestSnapshot();
    for (Mark mark : marks) {
      if (held || !expired(mark, now)) {
        break;
      }
      if (mark.tid() > floor) {
        floor = mark.tid();
        oldestSnapshot = mark.lastCommit();
      }
    }
    return new Tick(now, floor, oldestSnapshot, commitMicros);
  }

  void setGrace(long graceMs) {
    this.graceMs = graceMs;
  }

  void apply(long tid, Tick tick, long lastCommit) {
    long spacing = Math.min(graceMs / MARKS_PER_WINDOW, MAX_MARK_SPACING_MS);
    if (marks.isEmpty() || tick.clockMs() - marks.getLast().clockMs() >= spacing) {
      marks.add(new Mark(tick.clockMs(), tickTid, commitBeforeTick));
    }
    time = tick;
    tickTid = tid;
    commitBeforeTick = lastCommit;
    // The newest expired mark stays, for the floor to move to when a hold ends.
    Mark oldest = marks.remove();
    while (!marks.isEmpty() && expired(marks.getFirst(), tick.clockMs())) {
      oldest = marks.remove();
    }
    marks.addFirst(oldest);
  }

  Saved save() {
    return new Saved(graceMs, time, tickTid, commitBeforeTick, List.copyOf(marks));
  }

  private boolean expired(Mark mark, long now) {
    return now - mark.clockMs() >= graceMs;
  }
}
