package winnow.ledger.overload;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord.Slowdown;
import winnow.model.message.Status;

/**
 * Decides how many objects commits may write a second.
 *
 * <p>There is no limit until some stage's {@link Front} has steadily lost ground. From then on the
 * limit follows the rate that the stage is seen to manage: a front that moves at half the clock's
 * speed, through commits that wrote 10,000 objects a second, manages 5,000. The limit is a little
 * below that while the stage is further behind than its patience, and above it otherwise.
 */
final class OverloadControl {
  static final long STEP_MS = 1_000;

  private static final long LATELY_MS = 10_000;
  private static final long NOW_MS = 3_000;

  /** Any cluster that works can collect so many objects a second. */
  private static final double LEAST_LIMIT = 100;

  /** The limit stays above this part of the rate at which commits came before it. */
  private static final double LEAST_PART = 0.1;

  /** However late a stage is, commits get this part of what it manages. */
  private static final double LEAST_SHARE = 0.7;

  /** A stage that is behind by less of its patience could do more than it has been given. */
  private static final double IDLE_LATENESS = 0.25;

  /**
   * Slower commits leave the collector more time, so a quick rise would overshoot. It does not hold
   * once the stages have been idle for a while, since whatever held them up has then passed.
   */
  private static final double MOST_RISE = 1.02;

  private static final double MOST_FALL = 0.8;

  /** The part of the way to its aim that the limit goes in one step. */
  private static final double GAIN = 0.3;

  /** Garbage that comes so many times faster than commits write is a burst. */
  private static final int BURST_TIMES = 2;

  /** A burst excuses no lag beyond this, and none that begins so long after it. */
  private static final long AFTERMATH_MS = 300_000;

  /** A slow machine should be replaced. It slows everyone only to keep the promise. */
  private static final long FEW_MAY_LAG_MS = 120_000;

  private final LedgerState state;
  private final StageReports reports;
  private final Map<Stage, Front> fronts = new EnumMap<>(Stage.class);
  private final Set<Stage> overloaded = EnumSet.noneOf(Stage.class);
  private final Traffic written = new Traffic();
  private final Traffic orphaned = new Traffic();
  private final Traffic reclaimed = new Traffic();
  private final Slowdown inherited;
  private long writtenInAll;
  private long orphanedInAll;
  private Slowdown slowdown;

  /** The log's clock when a commit last had to wait. */
  private long boundMs;

  /** The log's clock when an overloaded stage last had enough to do. */
  private long busyMs;

  /** It goes on with the slowdown that the log has. */
  OverloadControl(LedgerState state, NodeReports roster) {
    this.state = state;
    reports = new StageReports(state, roster);
    for (Stage stage : Stage.values()) {
      fronts.put(stage, new Front(stage.patienceMs));
    }
    inherited = state.slowdown();
    slowdown = inherited;
    stagesOf(slowdown).forEach(overloaded::add);
    boundMs = state.clockMs();
    busyMs = state.clockMs();
  }

  static Status.Slowed describe(Slowdown slowdown) {
    return new Status.Slowed(
        slowdown.limit(),
        stagesOf(slowdown).map(stage -> stage.words).collect(Collectors.joining(" and ")));
  }

  private static Stream<Stage> stagesOf(Slowdown slowdown) {
    return Arrays.stream(Stage.values()).filter(stage -> (slowdown.stages() & stage.bit) != 0);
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
    if (slowdown.limit() > 0 && nowMs - boundMs > LATELY_MS) {
      overloaded.clear();
      fronts.values().forEach(Front::forgive);
    }
    fronts.forEach(this::observe);
    slowdown = overloaded.isEmpty() ? Slowdown.NONE : adjusted();
    return slowdown;
  }

  private void observe(Stage stage, Front front) {
    long frontMs = state.clockMs() - reports.lagMs(stage);
    boolean excused =
        isAtABurst(stage, frontMs)
            || !isOutrun(stage, front)
            || (front.lagMs() < AFTERMATH_MS && followsABurst())
            || (front.lagMs() < FEW_MAY_LAG_MS && reports.areFewLate(stage, front.lagMs() / 4));
    front.observe(state.clockMs(), frontMs, excused);
    if (reports.isHindered(stage)) {
      front.forgive();
      overloaded.remove(stage);
    } else if (front.isOverloaded()) {
      overloaded.add(stage);
    }
  }

  /** After a spike of commits a front is slow too, but the work behind it is shrinking. */
  private boolean isOutrun(Stage stage, Front front) {
    return rate(written, NOW_MS) > Math.max(LEAST_LIMIT, managed(stage, front).orElse(0.0));
  }

  /** Whether the stage is busy with more garbage than the present commits make. */
  private boolean isAtABurst(Stage stage, long frontMs) {
    double writing = rate(written, LATELY_MS);
    double orphaning = rate(orphaned, LATELY_MS);
    return switch (stage) {
      case ANALYSIS -> false;
      case JUDGE -> reports.isJudgeOnALongWalk() || orphaning > BURST_TIMES * writing;
      case SWEEPS -> rate(reclaimed, LATELY_MS) >= orphaning;
      case RELEASES, PURGING ->
          reclaimed.rate(frontMs - NOW_MS, frontMs + NOW_MS, 0)
              > BURST_TIMES * Math.max(orphaning, writing);
    };
  }

  /**
   * Witnessing and purging a burst take the machines from every stage, long after its verdict. It
   * is to blame for as long as it outweighs all that commits have written since.
   */
  private boolean followsABurst() {
    return LongStream.iterate(LATELY_MS, ms -> ms <= AFTERMATH_MS, ms -> ms + LATELY_MS)
        .anyMatch(
            ms ->
                Math.max(rate(orphaned, ms), rate(reclaimed, ms))
                    > BURST_TIMES * Math.max(rate(written, ms), (double) slowdown.before()));
  }

  /** The rate of writing whose work the stage has lately got through. */
  private Optional<Double> managed(Stage stage, Front front) {
    long windowMs = stage.followsWindow ? state.clock().graceMs() : 0;
    return front
        .lately()
        .map(it -> managed(it.fromMs() - windowMs, it.toMs() - windowMs, it.speed()));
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
    int stages = overloaded.stream().mapToInt(stage -> stage.bit).sum();
    if (slowdown.limit() == 0) {
      boundMs = state.clockMs();
      long present = Math.round(Math.max(LEAST_LIMIT, rate(written, NOW_MS)));
      return new Slowdown(present, present, state.clockMs(), stages);
    }
    double limit = slowdown.limit();
    double aim =
        fronts.entrySet().stream()
            .filter(each -> overloaded.contains(each.getKey()))
            .mapToDouble(each -> aimFor(each.getKey(), each.getValue()))
            .min()
            .orElseThrow();
    if (overloaded.stream().map(fronts::get).anyMatch(front -> front.lateness() >= IDLE_LATENESS)) {
      busyMs = state.clockMs();
    }
    double mostRise = state.clockMs() - busyMs > NOW_MS ? Double.MAX_VALUE : MOST_RISE;
    limit *= Math.clamp(Math.pow(aim / limit, GAIN), MOST_FALL, mostRise);
    double least = Math.max(LEAST_LIMIT, LEAST_PART * slowdown.before());
    return new Slowdown(
        Math.round(Math.max(least, limit)), slowdown.before(), slowdown.sinceMs(), stages);
  }

  /** A stage that stands still, or is at a burst, tells nothing of what it can manage. */
  private double aimFor(Stage stage, Front front) {
    if (isAtABurst(stage, state.clockMs() - front.lagMs()) && stage != Stage.SWEEPS) {
      return slowdown.limit();
    }
    double lateness = front.lateness();
    if (stage == Stage.PURGING) {
      // A store frees the ripest space first, not the oldest, so its front's speed says little.
      return slowdown.before() / lateness;
    }
    double share = Math.max(LEAST_SHARE, Math.pow(2, (1 - lateness) / 3));
    if (lateness < IDLE_LATENESS) {
      return slowdown.limit() * share;
    }
    return managed(stage, front).map(rate -> rate * share).orElse((double) slowdown.limit());
  }

  private double rate(Traffic traffic, long overMs) {
    return traffic.rate(state.clockMs() - overMs, state.clockMs(), 0);
  }
}
