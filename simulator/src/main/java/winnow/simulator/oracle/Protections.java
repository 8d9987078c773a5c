package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.PAST_THE_LIMIT;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import winnow.model.SweepLimit;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.LedgerRecord;
import winnow.model.message.DetachCalls;
import winnow.world.JudgeOracle;

/**
 * A question protects the orphans that it was asked about, whatever any later index makes of them.
 * It ends with an approval or a higher limit, or once its tops have been reachable again and the
 * rest is within the limit.
 */
final class Protections {
  /** One question. Its sets lose the objects that are reachable again, or reclaimed. */
  private record Given(Size size, Set<Long> members, Set<Long> tops, Set<Long> loggedTops) {
    void release(LongPredicate gone) {
      List.of(members, tops, loggedTops).forEach(ids -> ids.removeIf(gone::test));
    }
  }

  /** What was true at a commit. */
  private record Facts(Set<Long> candidates, long reachableBefore, SweepLimit limit) {}

  private final Graph graph;
  private final JudgeOracle verdicts;
  private final NavigableMap<Long, Facts> commits = new TreeMap<>();
  private final NavigableMap<Long, Given> questions = new TreeMap<>();
  private final Set<Long> approved = new HashSet<>();

  private SweepLimit limit = SweepLimit.DEFAULT;

  Protections(Graph graph, JudgeOracle verdicts) {
    this.graph = graph;
    this.verdicts = verdicts;
  }

  void committed(long tid, Set<Long> candidates, long reachableBefore) {
    commits.put(tid, new Facts(candidates, reachableBefore, limit));
    questions.values().forEach(given -> given.release(graph::isReachable));
  }

  /** For a verdict that counts, once it has been checked. */
  void judged(JudgeRecord.Verdict verdict) {
    for (Size size : verdict.sizes()) {
      Facts facts = commits.get(size.commit());
      require(
          facts == null
              || facts.limit().isPassedBy(size.objects(), size.reachable())
              || !facts.limit().isPassedBy(size.objects(), facts.reachableBefore()),
          size + " is within its limit only because it counts too many as reachable");
      require(
          facts == null
              || size.reachable() > 0
              || size.objects() >= DetachCalls.LEAST_LISTED
              || questions.containsKey(size.commit()),
          size + " needlessly leaves out how many were reachable");
      ask(size);
    }
  }

  void apply(LedgerRecord record) {
    switch (record) {
      case LedgerRecord.SetSweepLimit set -> limit = set.limit();
      case LedgerRecord.ApproveOrphans(long commit) -> approved.add(commit);
      case LedgerRecord.AskApproval ask -> {
        ask(ask.size());
        Given given = questions.get(ask.commit());
        if (given != null) {
          given.members().stream().filter(ask.tops()::contains).forEach(given.loggedTops()::add);
        }
      }
      case LedgerRecord.WithdrawQuestion withdrawal -> {
        Given given = questions.get(withdrawal.commit());
        require(
            given == null
                || !stands(given)
                || given.loggedTops().stream().noneMatch(withdrawal.tops()::contains),
            withdrawal + " names a top that has not been reachable again");
      }
      case LedgerRecord.Recount count when count.left() == 0 || count.topsAreBack() -> {
        Given given = questions.get(count.commit());
        require(
            given == null || !stands(given) || given.loggedTops().isEmpty(),
            count + " ends a question whose tops are away");
      }
      default -> {}
    }
  }

  /** Comes before the members leave the graph. */
  void checkExecute(Set<Long> ids) {
    for (Given given : questions.values()) {
      if (stands(given)) {
        for (long id : ids) {
          require(
              !given.members().contains(id),
              id + " is reclaimed, though it awaits the approval of " + given.size());
        }
      }
      given.release(ids::contains);
    }
  }

  private void ask(Size size) {
    Facts facts = commits.get(size.commit());
    if (facts == null
        || questions.containsKey(size.commit())
        || !limit.isPassedBy(size.objects(), size.reachable())) {
      return;
    }
    Set<Long> members = new TreeSet<>();
    graph.orphans().stream()
        .filter(life -> verdicts.markOf(life.id()) == size.commit())
        .filter(life -> life.rescuedAt < size.commit())
        .forEach(life -> members.add(life.id()));
    Set<Long> tops = new TreeSet<>(facts.candidates());
    tops.retainAll(members);
    questions.put(size.commit(), new Given(size, members, tops, new TreeSet<>()));
  }

  private boolean stands(Given given) {
    Size size = given.size();
    long objects = given.tops().isEmpty() ? given.members().size() : size.objects();
    return !approved.contains(size.commit()) && limit.isPassedBy(objects, size.reachable());
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation(PAST_THE_LIMIT, otherwise);
    }
  }
}
