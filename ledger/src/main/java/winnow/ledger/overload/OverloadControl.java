package winnow.ledger.overload;

import java.util.Optional;
import java.util.stream.LongStream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord.Slowdown;

/**
 * Decides how many objects commits may write a second.
 *
 * <p>There is no limit until the analysis's {@link Front} has steadily lost ground. From then on
 * the limit follows the rate that the analysis is seen to manage: a front that moves at half the
 * clock's speed, through commits that wrote 10,000 objects a second, manages 5,000. The limit stays
 * below that until the analysis has caught up, since copies that are behind reclaim nothing.
 */
final class OverloadControl {
  static final long STEP_MS = 1_000;

  private static final long LATELY_MS = 10_000;
  private static final long NOW_MS = 3_000;

  /** Any cluster that works can collect so many objects a second. */
  private static final double LEAST_LIMIT = 100;

  /** The limit stays above this part of the rate at which commits came before it. */
  private static final double LEAST_PART = 0.1;

  /** While the analysis is behind, commits get this part of what it manages. */
  private static final double BEHIND_SHARE = 0.7;

  /** Once it has caught up, the aim is so many times the limit. */
  private static final double CAUGHT_UP_SHARE = 1.2;

  /** A lag that heartbeats report cannot be much shorter. */
  private static final long CAUGHT_UP_MS = 2_000;

  /**
   * Slower commits leave the collector more time, so a quick rise would overshoot. It does not hold
   * once the analysis has been idle for a while, since whatever held it up has then passed.
   */
  private static final double MOST_RISE = 1.02;

  private static final double MOST_FALL = 0.8;

  /** The part of the way to its aim that the limit goes in one step. */
  private static final double GAIN = 0.3;

  /** Garbage that comes so many times faster than commits write is a burst. */
  private static final int BURST_TIMES = 2;

  /** Commits are slowed once the analysis has lost so much beyond the harmless lag. */
  private static final long PATIENCE_MS = 8_000;

  /** Stands for the analysis in {@link Slowdown#stages}. */
  private static final int ANALYSIS = 1;

  private final LedgerState state;
  private final AnalysisReports reports;
  private final OverloadTuning tuning;
  private final Front front = new Front(PATIENCE_MS);
  private final Traffic written = new Traffic();
  private final Traffic orphaned = new Traffic();
  private final Traffic reclaimed = new Traffic();
  private final Slowdown inherited;
  private long writtenInAll;
  private long orphanedInAll;
  private Slowdown slowdown;

  /** The log's clock when a commit last had to wait. */
  private long boundMs;

  /** The log's clock when the analysis last had enough to do. */
  private long busyMs;

  /** It goes on with the slowdown that the log has, if that is for the analysis. */
  OverloadControl(LedgerState state, NodeReports roster, OverloadTuning tuning) {
    this.state = state;
    this.tuning = tuning;
    reports = new AnalysisReports(state, roster);
    inherited = inForce(state);
    slowdown = inherited;
    boundMs = state.clockMs();
    busyMs = state.clockMs();
  }

  /** A leader of 0.3.0 also logs limits for later stages. */
  static Slowdown inForce(LedgerState state) {
    return (state.slowdown().stages() & ANALYSIS) == 0 ? Slowdown.NONE : state.slowdown();
  }

  void countWritten(int objects) {
    writtenInAll += objects;
  }

  void countOrphans(JudgeRecord.Verdict verdict) {
    orphanedInAll += verdict.sizes().stream().mapToLong(JudgeRecord.Size::objects).sum();
  }

  void countWait() {
    boundMs = state.clockMs();
  }

  /** Once every {@link #STEP_MS}, after every node that is up has been heard. */
  Slowdown step() {
    long nowMs = state.clockMs();
    written.record(nowMs, writtenInAll);
    orphaned.record(nowMs, orphanedInAll);
    reclaimed.record(nowMs, state.totals().objectsReclaimed());
    long lagMs = reports.lagMs();
    front.observe(
        nowMs, nowMs - lagMs, lagMs <= tuning.harmlessLagMs() || !isOutrun() || isAtABurst());
    if (reports.isHindered() || (slowdown.limit() > 0 && nowMs - boundMs > LATELY_MS)) {
      front.forgive();
      slowdown = Slowdown.NONE;
    } else if (slowdown.limit() > 0) {
      slowdown = adjusted();
    } else if (front.isOverloaded()) {
      boundMs = nowMs;
      long present = Math.round(Math.max(LEAST_LIMIT, rate(written, NOW_MS)));
      slowdown = new Slowdown(present, present, nowMs, ANALYSIS);
    }
    return slowdown;
  }

  /** After a spike of commits the front is slow too, but the work behind it is shrinking. */
  private boolean isOutrun() {
    return rate(written, NOW_MS) > Math.max(LEAST_LIMIT, managed().orElse(0.0));
  }

  private boolean isAtABurst() {
    return reports.isJudgeOnALongWalk() || followsABurst();
  }

  /**
   * Witnessing and purging a burst take the machines from the analysis, long after its verdict. It
   * is to blame for as long as it outweighs all that commits have written since.
   */
  private boolean followsABurst() {
    return LongStream.iterate(LATELY_MS, ms -> ms <= Traffic.KEPT_MS, ms -> ms + LATELY_MS)
        .anyMatch(
            ms ->
                Math.max(rate(orphaned, ms), rate(reclaimed, ms))
                    > BURST_TIMES * Math.max(rate(written, ms), (double) slowdown.before()));
  }

  /** The rate of writing that the analysis has lately got through. */
  private Optional<Double> managed() {
    return front.lately().map(it -> managed(it.fromMs(), it.toMs(), it.speed()));
  }

  /**
   * Before this term, or long ago, commits are taken to have come steadily. Those that an earlier
   * leader slowed came at its last limit or faster, so a slow front among them proves nothing.
   */
  private double managed(long fromMs, long toMs, double speed) {
    boolean wasSlowed = inherited.limit() > 0 && fromMs > inherited.sinceMs();
    double assumed =
        wasSlowed ? inherited.limit() / Math.min(1, speed) : (double) slowdown.before();
    return speed
        * written.rate(fromMs, toMs, slowdown.limit() > 0 ? assumed : rate(written, NOW_MS));
  }

  private Slowdown adjusted() {
    double limit = slowdown.limit();
    if (!hasCaughtUp()) {
      busyMs = state.clockMs();
    }
    double mostRise = state.clockMs() - busyMs > LATELY_MS ? Double.MAX_VALUE : MOST_RISE;
    limit *= Math.clamp(Math.pow(aim() / limit, GAIN), MOST_FALL, mostRise);
    double least = Math.max(LEAST_LIMIT, LEAST_PART * slowdown.before());
    return new Slowdown(
        Math.round(Math.max(least, limit)), slowdown.before(), slowdown.sinceMs(), ANALYSIS);
  }

  /** A front that stands still, or is at a burst, tells nothing of what can be managed. */
  private double aim() {
    double limit = slowdown.limit();
    if (hasCaughtUp()) {
      return limit * CAUGHT_UP_SHARE;
    }
    return isAtABurst() ? limit : managed().map(rate -> rate * BEHIND_SHARE).orElse(limit);
  }

  private boolean hasCaughtUp() {
    return front.lagMs() < CAUGHT_UP_MS;
  }

  private double rate(Traffic traffic, long overMs) {
    return traffic.rate(state.clockMs() - overMs, state.clockMs(), 0);
  }
}
