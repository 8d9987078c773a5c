package winnow.collector.limit;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.collector.index.RankEra;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.LedgerRecord;
import winnow.model.message.LimitCalls;
import winnow.model.message.LimitCalls.Question;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Keeps the questions to the operator up to date. It takes this partition's tops out of them once
 * the root reaches those again or they are reclaimed, and lowers the counts that no sweep renews.
 * It does not depend on any candidate, so it works in a new index too.
 */
public final class QuestionReview {
  /** A partition that knows of no question looks for one this often. */
  private static final long IDLE_MS = 10_000;

  private final Replica replica;
  private final RankEra era;
  private final Approvals approvals;
  private final Supplier<SearchContext> contexts;

  /** This partition's tops that have had a brief look, and have not been used since. */
  private IdSet seen = new IdSet();

  public QuestionReview(
      Replica replica, RankEra era, Approvals approvals, Supplier<SearchContext> contexts) {
    this.replica = replica;
    this.era = era;
    this.approvals = approvals;
    this.contexts = contexts;
  }

  public void start() {
    replica.loop().repeat(LimitCalls.POLL_MS, this::reviewUsedTops);
    repeatWithRests(this::reviewAllTops);
    repeatWithRests(this::recount);
  }

  /** Hears of each older object that a commit uses. It does not wait. */
  public void noteUse(long id) {
    seen.remove(id);
  }

  private void repeatWithRests(Runnable work) {
    long[] nextAtMs = {replica.loop().millis()};
    replica
        .loop()
        .repeat(
            LimitCalls.POLL_MS,
            () -> {
              long beganMs = replica.loop().millis();
              if (beganMs >= nextAtMs[0]) {
                work.run();
                long tookMs = replica.loop().millis() - beganMs;
                nextAtMs[0] = beganMs + Approvals.RECOUNT_RATIO * tookMs;
              }
            });
  }

  /** Most re-links are of a top itself. They need not wait for a review that walks a whole set. */
  private void reviewUsedTops() {
    List<Question> questions = questions();
    IdSet before = seen;
    seen = new IdSet();
    questions.forEach(question -> seen.addAll(ownTops(question)));
    IdSet used = seen.without(before);
    try {
      for (Question question : questions) {
        for (IdSet rest = used.and(question.tops()); !rest.isEmpty(); ) {
          SearchContext context = contexts.get();
          reviewBriefly(question, rest.take(context.limits().sweepCandidates()), context);
        }
      }
    } catch (Unavailable e) {
      seen.removeAll(used);
      throw e;
    }
  }

  private void reviewBriefly(Question question, IdSet tops, SearchContext context) {
    int[] roundTripsLeft = {
      Reachability.HINT_STEPS + context.limits().searching().quickRoundTrips()
    };
    LongConsumer spend =
        _ -> {
          if (roundTripsLeft[0]-- == 0) {
            throw new OrphanCount.Unfinished();
          }
        };
    try {
      withdrawUnlessDetached(question, tops, asItIs(new Neighbours(context, spend)), context);
    } catch (OrphanCount.Unfinished e) {
      // The review of all tops decides these.
    }
  }

  private void reviewAllTops() {
    List<Question> questions = questions();
    if (!questions.isEmpty()) {
      SearchContext context = contexts.get();
      Reachability graph = asItIs(new Neighbours(context, _ -> require(mayReview())));
      questions.forEach(it -> withdrawUnlessDetached(it, ownTops(it), graph, context));
    }
  }

  private void withdrawUnlessDetached(
      Question question, IdSet tops, Reachability graph, SearchContext context) {
    for (IdSet settled = tops.without(graph.detachedAmong(tops)); !settled.isEmpty(); ) {
      IdSet piece = settled.take(context.limits().condemnIds());
      var withdrawal = new LedgerRecord.WithdrawQuestion(question.commit(), piece);
      replica.cluster().askLedger(new LimitCalls.Withdraw(withdrawal));
    }
  }

  /**
   * The partition of a question's first top counts all that the tops keep. That may include other
   * commits' orphans, so it only ever lowers the count.
   */
  private void recount() {
    for (Question question : questions()) {
      int first = Ids.partition(question.tops().next(0), replica.partitions());
      if (first == replica.partition()
          && needsRecount(question)
          && !approvals.terms(0).approves(question.commit())) {
        SearchContext context = contexts.get();
        Neighbours neighbours = new Neighbours(context, _ -> require(needsRecount(question)));
        long left = neighbours.descend(question.tops(), asItIs(neighbours)::detachedAmong).size();
        if (left > 0 && left < question.objects()) {
          var count = new LedgerRecord.AskApproval(question.commit(), left, new IdSet());
          replica.cluster().askLedger(new LimitCalls.Ask(count));
        }
      }
    }
  }

  /** No sweep runs during a pause or a hold, and a new index has no candidate of older commits. */
  private boolean needsRecount(Question question) {
    return mayReview()
        && (replica.paused() || replica.time().held() || question.commit() < era.builtAt());
  }

  /** In a fiber. Empty unless this copy may review them. */
  private List<Question> questions() {
    if (!mayReview()) {
      return List.of();
    }
    LimitCalls.Terms terms = approvals.termsForReview(IDLE_MS);
    return replica.position() < terms.version() ? List.of() : terms.questions();
  }

  private IdSet ownTops(Question question) {
    return question
        .tops()
        .byPartition(replica.partitions())
        .getOrDefault(replica.partition(), new IdSet());
  }

  private static Reachability asItIs(Neighbours neighbours) {
    return new Reachability(neighbours, Long.MAX_VALUE, new LongPaths());
  }

  private boolean mayReview() {
    return era.hasStarted() && replica.leads();
  }

  private static void require(boolean stillWanted) {
    if (!stillWanted) {
      throw new Unavailable("this copy no longer reviews the questions");
    }
  }
}
