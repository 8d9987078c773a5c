package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.ExplainCalls.Totals;

/** Judges one preview. It is made when the preview is asked for. */
public final class Previewed {
  private final Oracle oracle;
  private final long lastCommit;
  private final long known;
  private final Set<Life> orphansBefore;
  private final long applied;

  /** Every ledger member, and so the leader, has applied {@code appliedBatches} of the log. */
  public Previewed(Oracle oracle, Answers.Asked asked, int appliedBatches) {
    known = oracle.window().commitAt(asked.known());
    this.oracle = oracle;
    lastCommit = oracle.lastCommit();
    orphansBefore = Set.copyOf(oracle.graph().orphans());
    applied = oracle.positionAfter(appliedBatches);
  }

  /** A preview takes no snapshot, so it may or may not count what was an orphan only for a time. */
  public void check(Selection selection, Pending pending) {
    if (selection.since() != 0 || !pending.complete()) {
      return;
    }
    if (pending.judged() < known) {
      throw new Violation(
          WRONG_ANSWER, "a preview is complete without commit " + known + ": " + pending);
    }
    // It may lack a commit that is in the log, and that no client has heard of.
    long through = Math.min(pending.judged(), lastCommit);
    List<Long> throughout =
        oracle.graph().orphans().stream()
            .filter(life -> life.orphanedAt <= through)
            .map(Life::id)
            .toList();
    List<Long> atSomeTime =
        oracle.graph().all().stream()
            .filter(
                life ->
                    life.orphanedAt > lastCommit
                        || life.rescuedAt > through
                        || orphansBefore.contains(life)
                        || isNewlyReclaimed(life))
            .map(Life::id)
            .toList();
    long counted = pending.totals().objects();
    if (counted < throughout.size() || counted > atSomeTime.size()) {
      throw new Violation(
          WRONG_ANSWER,
          "%s were orphans throughout and %s at some time, and a preview gave %s"
              .formatted(throughout, atSomeTime, pending));
    }
    if (oracle.lastCommit() == through
        && oracle.graph().all().stream().noneMatch(this::isNewlyReclaimed)
        && oracle.verdicts().judged().through() >= lastCommit) {
      checkExactly(
          pending, selection.after().equals(Cursor.START) && pending.next().equals(Cursor.END));
    }
  }

  private boolean isNewlyReclaimed(Life life) {
    return life.isReclaimed() && !life.wasReclaimedBy(applied);
  }

  /** Nothing has changed during the call. */
  private void checkExactly(Pending pending, boolean isOnePage) {
    Graph graph = oracle.graph();
    Map<Long, Totals> truth = new TreeMap<>();
    for (Life life : graph.orphans()) {
      truth.merge(
          oracle.verdicts().markOf(life.id()),
          new Totals(0, 1, life.newest().body().length),
          Totals::plus);
    }
    Map<Long, Totals> shown = new TreeMap<>();
    for (Subtree row : pending.subtrees()) {
      shown.merge(row.mark(), new Totals(0, row.objects(), row.bytes()), Totals::plus);
      Detachment how = row.detachment();
      boolean isSound =
          how.cause() != Cause.CUT_OFF
              || (graph.isReachable(how.parent())
                  && Answers.dropped(graph.get(how.parent()), how.top(), how.commit()));
      require(isSound && oracle.verdicts().markOf(how.top()) == row.mark(), row, truth);
      checkNotTooLate(row, pending);
    }
    Map<Long, Long> trueCounts = Maps.transformValues(truth, Totals::objects);
    Map<Long, Long> counts = Maps.transformValues(shown, Totals::objects);
    require(
        isOnePage
            ? counts.equals(trueCounts)
            : trueCounts.entrySet().containsAll(counts.entrySet()),
        pending,
        truth);
    if (pending.subtrees().stream().allMatch(Subtree::weighed)) {
      long bytes = truth.values().stream().mapToLong(Totals::bytes).sum();
      require(
          isOnePage ? shown.equals(truth) : truth.entrySet().containsAll(shown.entrySet()),
          pending,
          truth);
      require(pending.totals().bytes() == bytes, pending, truth);
    }
  }

  /** No more of the commit's orphans fall due before this row than its earlier rows have. */
  private void checkNotTooLate(Subtree row, Pending pending) {
    if (row.lastUse() <= Math.max(row.mark(), oracle.window().time().floor())) {
      return;
    }
    List<Long> dueBefore =
        oracle.graph().orphans().stream()
            .filter(life -> oracle.verdicts().markOf(life.id()) == row.mark())
            .filter(life -> life.dueAt() < row.lastUse())
            .map(Life::id)
            .toList();
    long shownBefore =
        pending.subtrees().stream()
            .filter(other -> other.mark() == row.mark() && other.lastUse() < row.lastUse())
            .mapToLong(Subtree::objects)
            .sum();
    if (dueBefore.size() > shownBefore) {
      throw new Violation(
          WRONG_ANSWER,
          "%s are due before %s, in the preview %s".formatted(dueBefore, row, pending));
    }
  }

  private static void require(boolean holds, Object shown, Map<Long, Totals> truth) {
    if (!holds) {
      throw new Violation(
          WRONG_ANSWER, "the orphans are %s, and a preview gave %s".formatted(truth, shown));
    }
  }
}
