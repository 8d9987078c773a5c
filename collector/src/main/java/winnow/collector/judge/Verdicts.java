package winnow.collector.judge;

import java.util.List;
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

  private final Replica replica;
  private final FailureLog failures;
  private final Marks marks;
  private Judged last;

  /** The name of the verdict that is on its way. */
  private long sent;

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
    return marks.judged().name() == last.name() || marks.judged().name() == sent;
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

  /** Like {@link #addLines}, for lines that may raise ranks. It needs cluster version 7. */
  void addRaises(long attempt, List<CollectorRecord.Lowered> lines) {
    Judged same = last.advanced(newName(), last.through(), last.reachable());
    add(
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
            List.of()));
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
