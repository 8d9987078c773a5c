package winnow.collector.judge;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import winnow.collector.index.Marks;
import winnow.collector.reading.CallRepeater;
import winnow.collector.reading.FailureLog;
import winnow.collector.reading.Records;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/** One judge's unbroken run of verdicts. Once another's has come between, it can add none. */
final class Verdicts {
  /** Nothing can be judged without the ledger, so giving up sooner would gain nothing. */
  private static final long LEDGER_PATIENCE_MS = 600_000;

  private static final int RAISES_UNDER_WAY = 8;

  private final Replica replica;
  private final FailureLog failures;
  private final Marks marks;
  private Judged last;

  /** The name of the verdict that is on its way. */
  private long sent;

  /** The TIDs of raises that this copy may have yet to apply, and the names that they follow. */
  private final Queue<Long> raises = new ArrayDeque<>();

  private final Set<Long> raisesAfter = new HashSet<>();
  private boolean hasReseated;

  Verdicts(Replica replica, Marks marks, FailureLog failures) {
    this.failures = failures;
    this.replica = replica;
    this.marks = marks;
    last = marks.judged();
    sent = last.name();
  }

  Judged last() {
    return last;
  }

  boolean isUnbroken() {
    long name = marks.judged().name();
    return name == last.name() || name == sent || raisesAfter.contains(name);
  }

  long newName() {
    return replica.loop().random().nextLong(1, Long.MAX_VALUE);
  }

  /** For the calls of work that begins now, and that is of use while this run is unbroken. */
  CallRepeater repeater(long leastMs) {
    return new CallRepeater(replica, failures, this::isUnbroken, leastMs);
  }

  /** In a fiber: returns once this copy has applied it, and throws unless it has counted. */
  void add(JudgeRecord.Verdict verdict) {
    sent = verdict.result().name();
    // Only the first that arrives counts.
    Records.submitAndApply(replica, verdict, repeater(LEDGER_PATIENCE_MS)::call);
    last = verdict.result();
    requireLast();
  }

  /** Throws unless the last verdict that it has sent is the last that counts. */
  void requireLast() {
    if (marks.judged().name() != sent || last.name() != sent) {
      throw new Unavailable("another judge has given a verdict");
    }
  }

  /** In a fiber: logs lines, and judges no further commit. It drops other attempts' pieces. */
  void addLines(long attempt, List<CollectorRecord.Lowered> lines) {
    addWithoutCommits(last.advanced(newName(), last.through(), last.reachable()), attempt, lines);
  }

  /**
   * In a fiber: like {@link #addLines}, for lines that may raise ranks, or rest one object of a
   * build's rank on another. It needs cluster version 7. {@link #awaitRaises} must follow.
   */
  void sendRaises(long attempt, List<CollectorRecord.Lowered> lines) {
    Judged same = last.advanced(newName(), last.through(), last.reachable());
    var verdict =
        new JudgeRecord.Verdict(
            last.name(),
            same,
            attempt,
            List.of(),
            List.of(),
            new IdSet(),
            lines,
            JudgeRecord.OfBuild.NONE,
            true,
            List.of());
    hasReseated = true;
    raisesAfter.add(last.name());
    sent = same.name();
    raises.add(repeater(LEDGER_PATIENCE_MS).call(() -> replica.cluster().submit(verdict)));
    last = same;
    if (raises.size() > RAISES_UNDER_WAY) {
      Records.awaitApplied(replica, raises.remove(), failures);
    }
  }

  /** In a fiber: returns once this copy has applied all raises, and throws unless they counted. */
  void awaitRaises() {
    if (!raises.isEmpty()) {
      while (!raises.isEmpty()) {
        Records.awaitApplied(replica, raises.remove(), failures);
      }
      raisesAfter.clear();
      requireLast();
    }
  }

  /** Whether it has sent raises since it was last asked. */
  boolean takeReseated() {
    boolean has = hasReseated;
    hasReseated = false;
    return has;
  }

  /** In a fiber: logs pins, and judges no further commit. It drops all pieces. */
  void addPins(List<JudgeRecord.Pin> pins) {
    setPins(Stream.concat(last.standingPins().stream(), pins.stream()).toList());
  }

  /**
   * In a fiber: makes the moves that 0.4.0 left pinned end at the next TID. Their folders then
   * count as detached by that, with all that is dropped from them before the paste.
   */
  void endMoves() {
    long next = last.through() + 1;
    List<JudgeRecord.Pin> ending =
        last.standingPins().stream()
            .map(pin -> pin.isMove() ? new JudgeRecord.Pin(pin.id(), pin.cut(), next) : pin)
            .toList();
    if (!ending.equals(last.standingPins())) {
      setPins(ending);
    }
  }

  private void setPins(List<JudgeRecord.Pin> pins) {
    addWithoutCommits(new Judged(newName(), last.through(), last.reachable(), pins), 0, List.of());
  }

  private void addWithoutCommits(Judged same, long attempt, List<CollectorRecord.Lowered> lines) {
    add(
        new JudgeRecord.Verdict(
            last.name(), same, attempt, List.of(), List.of(), new IdSet(), lines));
  }
}
