package winnow.ledger.overload;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Verdict;
import winnow.ledger.CommitMemory;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord.Slowdown;
import winnow.model.message.Status;
import winnow.runtime.Counters;
import winnow.runtime.Loop;

/** One leader's slowing of commits. The limit is in the log, so that the next goes on with it. */
public final class Throttle {
  public static final long STEP_MS = OverloadControl.STEP_MS;

  /** Those that wait here take this part of the memory for commits, so a re-link finds room. */
  private static final int MEMORY_PARTS = 4;

  private final LedgerState state;
  private final Counters counters;
  private final LongSupplier heapBytes;
  private final Consumer<Slowdown> log;
  private final OverloadControl control;
  private final WritePace pace;
  private final CommitMemory waiting = new CommitMemory();
  private final long beganMs;
  private Slowdown slowdown;

  public Throttle(
      Loop loop,
      LedgerState state,
      NodeReports roster,
      OverloadTuning tuning,
      Counters counters,
      LongSupplier heapBytes,
      Consumer<Slowdown> log) {
    this.state = state;
    this.counters = counters;
    this.heapBytes = heapBytes;
    this.log = log;
    control = new OverloadControl(state, roster, tuning);
    beganMs = state.clockMs();
    slowdown = OverloadControl.inForce(state);
    pace = new WritePace(loop);
    pace.setLimit((double) slowdown.limit());
  }

  public static Status.Slowed describe(LedgerState state) {
    long limit = OverloadControl.inForce(state).limit();
    return limit == 0 ? Status.Slowed.NONE : new Status.Slowed(limit, "analysis");
  }

  /** Once every {@link #STEP_MS}. A new leader first waits to hear from the nodes. */
  public void step() {
    Slowdown next = state.clockMs() - beganMs < NodeReports.DOWN_MS ? slowdown : control.step();
    if (!next.equals(slowdown)) {
      slowdown = next;
      pace.setLimit((double) next.limit());
      log.accept(next);
    }
  }

  public void hear(JudgeRecord.Verdict verdict) {
    control.countOrphans(verdict);
  }

  /**
   * In a fiber: decides on a commit that writes so many objects, once it has had its turn.
   *
   * @param exempt whether it needs no turn
   * @param weight the memory that it would take while it waits
   */
  public Verdict inTurn(
      int objects, BooleanSupplier exempt, LongSupplier weight, Supplier<Verdict> decision) {
    boolean paced = slowdown.limit() > 0 && objects > 0 && !exempt.getAsBoolean();
    if (paced && !pace.tryPass(objects) && !awaitTurn(objects, weight.getAsLong())) {
      counters.get("commits_turned_away").increment();
      return new CommitCalls.Overloaded(
          "commits come faster than the collectors can analyse them, and too many wait already");
    }
    Verdict verdict = decision.get();
    if (verdict instanceof CommitCalls.Committed || verdict instanceof CommitCalls.Leased) {
      control.countWritten(objects);
    } else if (paced) {
      pace.giveBack(objects);
    }
    return verdict;
  }

  private boolean awaitTurn(int objects, long weight) {
    control.countWait();
    if (!waiting.take(weight, heapBytes.getAsLong() / MEMORY_PARTS)) {
      return false;
    }
    try {
      counters.get("commits_slowed").increment();
      return pace.awaitTurn(objects);
    } finally {
      waiting.giveBack(weight);
    }
  }
}
