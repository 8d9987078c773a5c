package winnow.ledger.state;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import winnow.model.codec.Since;
import winnow.model.log.Keeping;
import winnow.model.log.LedgerRecord.Hold;
import winnow.model.log.Notice.Tick;

/**
 * Remembers when TIDs were committed, to tell when each leaves the window. It counts only the time
 * in which a re-link could commit.
 *
 * <p>A tick is proposed only after the one before it has committed. So all up to tick k was
 * committed before the clock read what tick k+1 says, and that reading is the one that it is given.
 * The error is at most two ticks, always toward a longer window, and it does not add up.
 */
public final class GraceClock {
  private static final long MIN_GRACE_MS = 100;
  private static final long MAX_GRACE_MS = 30L * 24 * 3_600_000;

  /** Most cuts are pasted within this part of the window, and should cost no search. */
  private static final long EARLY_AFTER_ONE_IN = 10;

  private static final long MARKS_PER_WINDOW = 6_000;
  private static final long MAX_MARK_SPACING_MS = 60_000;
  private static final int MOST_EXPIRED_MARKS = 2_048;

  /**
   * Everything through {@code tid} was committed by {@code clockMs} of the window's clock.
   *
   * @param uncountedMs the time that the window's clock had left out by the tick at {@code tid}, or
   *     by a later one that came before the next commit
   */
  record Mark(long clockMs, long tid, long lastCommit, @Since(2) long uncountedMs) {}

  /** A place where the floor can stand, and the last commit at or below it. */
  public record Floor(long tid, long oldestSnapshot) {}

  /**
   * The time between two ticks.
   *
   * @param lostMs what passed beyond {@code ms}, and is left out of every clock
   * @param countedMs what counts toward windows. It is negative to take time back
   * @param doubtMs as in the tick
   * @param wallMs as in the tick
   */
  public record Step(long ms, long lostMs, long countedMs, long doubtMs, long wallMs) {}

  /** {@code excusedUntilMs} is a {@link Tick#elapsedMs}. */
  record Saved(
      long graceMs,
      Tick time,
      long tickTid,
      long commitBeforeTick,
      List<Mark> marks,
      @Since(2) long excusedUntilMs,
      @Since(3) List<LostTime.Gap> gaps,
      @Since(3) long foundingCommit,
      @Since(4) long[] configuredMs,
      @Since(7) List<HeldTime.Span> held) {
    static final Saved START =
        new Saved(0, Tick.START, 0, 0, List.of(), 0, List.of(), 0, new long[0], List.of());
  }

  private final ArrayDeque<Mark> marks;
  private final LostTime lost;
  private final HeldTime held;

  /** The windows that nodes' settings have asked for. Each acts once, so an order outlasts it. */
  private final LongArrayList configuredMs;

  private long graceMs;
  private Tick time;
  private long tickTid;
  private long commitBeforeTick;
  private long excusedUntilMs;

  /** It replaces nothing and orphans nothing, so nothing waits for its window. */
  private long foundingCommit;

  GraceClock(Saved saved) {
    marks = new ArrayDeque<>(saved.marks());
    lost = new LostTime(saved.gaps());
    held = new HeldTime(saved.held());
    configuredMs = new LongArrayList(saved.configuredMs());
    graceMs = saved.graceMs();
    time = saved.time();
    tickTid = saved.tickTid();
    commitBeforeTick = saved.commitBeforeTick();
    excusedUntilMs = saved.excusedUntilMs();
    foundingCommit = saved.foundingCommit();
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

  /** The window's clock, less the time that is still in doubt. */
  public long certainMs() {
    return time.windowClockMs() - time.doubtMs();
  }

  /** For each TID, how long until the floor passes it, if no hold is in the way. */
  public long[] leftMs(long[] tids) {
    return Arrays.stream(tids).map(leftMs()).toArray();
  }

  /** The same as of now, for any thread. */
  public LongUnaryOperator leftMs() {
    List<Mark> inOrder = List.copyOf(marks);
    Tick now = time;
    long windowMs = graceMs;
    long floorLeftMs = floorLeftMs();
    return tid ->
        tid <= now.floor() ? floorLeftMs : Math.max(0, windowMs - ageMs(tid, inOrder, now));
  }

  /**
   * How long the floor itself is still inside the window. That is 0 unless the window has been
   * lengthened, since the floor cannot go back. All that is below it counts as no older than it.
   */
  public long floorLeftMs() {
    if (time.oldestSnapshot() <= foundingCommit) {
      return 0;
    }
    long nowMs = certainMs();
    return marks.stream()
        .filter(mark -> mark.tid() >= time.floor())
        .findFirst()
        .map(mark -> Math.max(0, mark.clockMs() + graceMs - nowMs))
        .orElse(0L);
  }

  /**
   * How long until the next commit's window ends, of those that had not ended {@code agoMs} ago. It
   * is at most {@code mostMs}, and may be negative.
   */
  public long untilNextEndMs(long agoMs, long mostMs) {
    long endedCommit = time.oldestSnapshot();
    for (Mark mark : marks) {
      long leftMs = mark.clockMs() + graceMs - time.windowClockMs();
      if (leftMs <= -agoMs) {
        endedCommit = Math.max(endedCommit, mark.lastCommit());
      } else if (leftMs >= mostMs || mark.lastCommit() > endedCommit) {
        return Math.min(leftMs, mostMs);
      }
    }
    return mostMs;
  }

  /** Counted from the first mark that covers the TID. */
  private static long ageMs(long tid, List<Mark> inOrder, Tick time) {
    int found = Collections.binarySearch(Lists.transform(inOrder, Mark::tid), tid);
    int covering = found < 0 ? -found - 1 : found;
    return covering == inOrder.size() ? 0 : time.windowClockMs() - inOrder.get(covering).clockMs();
  }

  /** The true time since the log's clock showed this. */
  public long sinceMs(long clockMs) {
    return time.elapsedMs() - lost.elapsedAtMs(clockMs, time);
  }

  /**
   * The same for work that fell due at {@code dueMs}, less the time under holds that stop all
   * reclaiming. A hold takes its own length off a wait, and does not start the wait again. A longer
   * window takes off the time that it adds.
   */
  public long waitedMs(long dueMs) {
    return Math.max(0, overdueMs(dueMs));
  }

  /** It is negative while a longer window has put the work off into the future. */
  private long overdueMs(long dueMs) {
    long beganMs = waitBeganMs(dueMs);
    return time.elapsedMs() - beganMs - held.afterMs(beganMs);
  }

  private long waitBeganMs(long dueMs) {
    return Math.max(time.elapsedMs() - Math.max(0, sinceMs(dueMs)), excusedUntilMs);
  }

  /**
   * How much time has been left out of the oldest commit's window that is still open, or 0 if none
   * is. That includes the time by which only doubt has kept it open. It counts from the last mark
   * before that commit, so it errs toward more.
   */
  public long delayMs() {
    Mark before = marks.peekFirst();
    if (before == null) {
      return 0;
    }
    long inDoubtMs = 0;
    for (Mark mark : marks) {
      if (!expired(mark, certainMs())
          && mark.lastCommit() > Math.max(before.lastCommit(), foundingCommit)) {
        inDoubtMs = Math.max(0, time.windowClockMs() - mark.clockMs() - graceMs);
        break;
      }
      before = mark;
    }
    return commitBeforeTick > Math.max(before.lastCommit(), foundingCommit)
        ? time.stoppedMs() + time.lostMs() - before.uncountedMs() + inDoubtMs
        : 0;
  }

  public Floor floor() {
    return new Floor(time.floor(), time.oldestSnapshot());
  }

  /** The highest place for the floor that keeps this TID, which is not below the floor. */
  public Floor floorKeeping(long tid) {
    return marks.stream()
        .filter(mark -> mark.tid() > time.floor() && mark.tid() <= tid)
        .reduce((_, newer) -> newer)
        .map(mark -> new Floor(mark.tid(), mark.lastCommit()))
        .orElse(floor());
  }

  /** A hold for {@link #next} on the windows that had not ended when their clock showed this. */
  public Optional<Hold> keepingWindowsOpenAt(long windowClockMs) {
    if (windowClockMs == RefusedLinks.NEVER) {
      return Optional.empty();
    }
    Floor floor =
        floorKeeping(
            marks.stream()
                .takeWhile(mark -> expired(mark, windowClockMs))
                .mapToLong(Mark::tid)
                .max()
                .orElse(0));
    return Optional.of(new Hold("", floor.tid(), Long.MAX_VALUE, floor.oldestSnapshot(), true));
  }

  /** The tick that follows the last. The floor passes none of the holds. */
  public Tick next(Step step, List<Hold> holds, long commitMicros) {
    long clockMs = time.clockMs() + step.ms();
    long stoppedMs = time.stoppedMs() + step.ms() - step.countedMs();
    Floor floor = floor();
    for (Mark mark : marks) {
      if (!expired(mark, clockMs - stoppedMs - step.doubtMs())) {
        break;
      }
      floor = new Floor(mark.tid(), mark.lastCommit());
    }
    for (Hold hold : holds) {
      if (hold.floor() < floor.tid()) {
        floor = new Floor(hold.floor(), hold.oldestSnapshot());
      }
    }
    if (floor.tid() <= time.floor()) {
      floor = floor();
    }
    return new Tick(
        clockMs,
        floor.tid(),
        floor.oldestSnapshot(),
        commitMicros,
        stoppedMs,
        time.lostMs() + step.lostMs(),
        holds.stream().anyMatch(hold -> !hold.fromTid()),
        earlyFloor(clockMs - stoppedMs),
        step.doubtMs(),
        step.wallMs(),
        Keeping.NOTHING);
  }

  private long earlyFloor(long nowMs) {
    return marks.reversed().stream()
        .filter(mark -> nowMs - mark.clockMs() >= graceMs / EARLY_AFTER_ONE_IN)
        .mapToLong(Mark::tid)
        .findFirst()
        .orElse(0);
  }

  /** It is 0 in a state from before 0.2.0. */
  long foundingCommit() {
    return foundingCommit;
  }

  void foundedBy(long commit) {
    foundingCommit = commit;
  }

  public boolean wasConfigured(long settingMs) {
    return configuredMs.contains(settingMs);
  }

  void configure(long settingMs) {
    if (!wasConfigured(settingMs)) {
      configuredMs.add(settingMs);
      graceMs = Math.max(graceMs, settingMs);
    }
  }

  void setGrace(long graceMs) {
    this.graceMs = graceMs;
  }

  /** Takes time off the wait of the work that fell due at {@code settledMs}, or gives it back. */
  void putOff(long settledMs, long byMs) {
    if (byMs != 0) {
      excusedUntilMs = waitBeganMs(settledMs) + byMs;
    }
  }

  /**
   * @param settledMs when the oldest unsettled candidate fell due
   * @param clusterVersion below 7 a hold moves the start of the wait, and its own place is lost
   */
  void apply(long tid, Tick tick, long lastCommit, long settledMs, int clusterVersion) {
    long spacing = Math.min(graceMs / MARKS_PER_WINDOW, MAX_MARK_SPACING_MS);
    long now = tick.windowClockMs();
    if (marks.isEmpty() || now - marks.getLast().clockMs() >= Math.max(1, spacing)) {
      marks.add(new Mark(now, tickTid, commitBeforeTick, time.stoppedMs() + time.lostMs()));
    }
    if (lastCommit == Math.max(marks.getLast().lastCommit(), foundingCommit)) {
      Mark last = marks.removeLast();
      marks.add(
          new Mark(
              last.clockMs(), last.tid(), last.lastCommit(), tick.stoppedMs() + tick.lostMs()));
    }
    boolean wasHeld = time.held() || tick.held();
    if (wasHeld && clusterVersion >= 7) {
      held.add(time.elapsedMs(), tick.elapsedMs());
    } else if (wasHeld && overdueMs(settledMs) >= 0) {
      excusedUntilMs = tick.elapsedMs() - overdueMs(settledMs);
    }
    lost.tick(time, tick);
    time = tick;
    tickTid = tid;
    commitBeforeTick = lastCommit;
    // Expired marks above a held floor stay, for the floor or a later hold to move to.
    Mark oldest = marks.remove();
    while (!marks.isEmpty()
        && marks.getFirst().tid() <= tick.floor()
        && expired(marks.getFirst(), now)) {
      oldest = marks.remove();
    }
    marks.addFirst(oldest);
    thinExpired(now);
  }

  /** If there are too many, every other one goes, but not the newest. */
  private void thinExpired(long now) {
    List<Mark> held = marks.stream().takeWhile(mark -> expired(mark, now)).toList();
    if (held.size() > MOST_EXPIRED_MARKS) {
      held.forEach(_ -> marks.remove());
      for (int i = held.size() - 1; i >= 0; i -= 2) {
        marks.addFirst(held.get(i));
      }
    }
  }

  Saved save() {
    return new Saved(
        graceMs,
        time,
        tickTid,
        commitBeforeTick,
        List.copyOf(marks),
        excusedUntilMs,
        lost.save(),
        foundingCommit,
        configuredMs.toLongArray(),
        held.save());
  }

  private boolean expired(Mark mark, long now) {
    return now - mark.clockMs() >= graceMs;
  }
}
