package winnow.collector.limit;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import winnow.collector.search.Scout;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Takes this partition's tops out of the questions to the operator, once the root reaches them
 * again or they are reclaimed. It does not depend on any candidate, so it works in a new index too.
 */
public final class QuestionReview {
  /** A partition that knows of no question looks for one this often. */
  private static final long IDLE_MS = 10_000;

  private final Replica replica;
  private final Approvals approvals;
  private final BooleanSupplier mayReview;
  private final Supplier<Scout> scouts;
  private long nextAtMs;

  public QuestionReview(
      Replica replica, Approvals approvals, BooleanSupplier mayReview, Supplier<Scout> scouts) {
    this.replica = replica;
    this.approvals = approvals;
    this.mayReview = mayReview;
    this.scouts = scouts;
    nextAtMs = replica.loop().millis();
  }

  /** In a fiber. Call it every {@link LimitCalls#POLL_MS}. */
  public void run() {
    long beganMs = replica.loop().millis();
    if (!mayReview.getAsBoolean() || beganMs < nextAtMs) {
      return;
    }
    LimitCalls.Terms terms = approvals.termsForReview(IDLE_MS);
    if (terms.questions().isEmpty() || replica.position() < terms.version()) {
      return;
    }
    Scout scout = scouts.get();
    Reachability graph =
        new Reachability(
            new Neighbours(scout, _ -> checkStillWanted()), Long.MAX_VALUE, new LongPaths());
    for (LimitCalls.Question question : terms.questions()) {
      IdSet own =
          question
              .tops()
              .byPartition(replica.partitions())
              .getOrDefault(replica.partition(), new IdSet());
      IdSet settled = own.without(graph.detachedAmong(own));
      while (!settled.isEmpty()) {
        IdSet piece = settled.take(scout.limits().condemnIds());
        replica
            .cluster()
            .askLedger(
                new LimitCalls.Withdraw(
                    new LedgerRecord.WithdrawQuestion(question.commit(), piece)));
      }
    }
    nextAtMs = beganMs + Approvals.RECOUNT_RATIO * (replica.loop().millis() - beganMs);
  }

  private void checkStillWanted() {
    if (!mayReview.getAsBoolean()) {
      throw new Unavailable("this copy no longer reviews the questions");
    }
  }
}
