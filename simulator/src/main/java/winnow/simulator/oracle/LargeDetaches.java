package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.PAST_THE_LIMIT;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import winnow.model.Ids;
import winnow.model.log.LedgerRecord;

/**
 * The sweep limit's rule: if more of one commit's orphans are left than the limit allows, none goes
 * until that commit is approved. Once the operator has been asked, none goes however few are left.
 *
 * <p>An object stops being that commit's orphan once a later commit has cut it off from the
 * commit's candidates, or once the root, or something that the root has reached since, reaches it.
 * What a commit creates inside a set that has been asked about belongs to that question.
 */
final class LargeDetaches {
  private static final class Detach {
    final Set<Long> candidates;
    final Set<Long> orphans;

    /** The root, and all that later commits have cut off from it. */
    final Set<Long> reachedSince = new TreeSet<>(List.of(Ids.ROOT));

    /** The highest limit since its window ended; until then, the present one. */
    long allowed;

    Detach(Set<Long> candidates, Set<Long> orphans, long allowed) {
      this.candidates = candidates;
      this.orphans = orphans;
      this.allowed = allowed;
    }
  }

  private static final class Question {
    final Set<Long> tops = new TreeSet<>();
    long mostObjects;
  }

  private final Graph graph;
  private final Map<Long, Question> questions = new TreeMap<>();
  private final NavigableMap<Long, Set<Long>> topsEverAsked = new TreeMap<>();
  private final Set<Long> approved = new TreeSet<>();
  private final Map<Long, Detach> unapproved = new TreeMap<>();
  private long limit = Long.MAX_VALUE;

  LargeDetaches(Graph graph) {
    this.graph = graph;
  }

  void committed(long tid, Set<Long> candidates) {
    List<Long> cutOff =
        graph.lastOrphaned().stream().filter(id -> graph.get(id).at(tid - 1).isPresent()).toList();
    unapproved.values().forEach(earlier -> earlier.reachedSince.addAll(cutOff));
    if (graph.lastOrphaned().size() > 1) {
      unapproved.put(tid, new Detach(candidates, graph.lastOrphaned(), limit));
    }
  }

  void apply(LedgerRecord record, long floor) {
    switch (record) {
      case LedgerRecord.SetSweepLimit(long objects) -> {
        limit = objects;
        questions.values().removeIf(question -> question.mostObjects <= limit);
        unapproved.forEach(
            (commit, detach) ->
                detach.allowed = commit > floor ? limit : Math.max(limit, detach.allowed));
      }
      case LedgerRecord.ApproveOrphans(long commit) -> {
        approved.add(commit);
        unapproved.remove(commit);
        questions.remove(commit);
      }
      case LedgerRecord.AskApproval ask -> ask(ask);
      case LedgerRecord.WithdrawQuestion withdrawal -> withdraw(withdrawal);
      default -> {}
    }
  }

  /** A new index does not know which commit through its base detached what. */
  void rebuild(long base) {
    unapproved.keySet().removeIf(commit -> commit <= base);
  }

  /** Comes before the members leave the graph. */
  void checkExecute(Set<Long> members) {
    questions.forEach(
        (commit, question) -> {
          if (!Collections.disjoint(graph.reach(question.tops), members)) {
            throw new Violation(
                PAST_THE_LIMIT,
                "objects are reclaimed unasked, though the question about commit "
                    + commit
                    + " stands");
          }
        });
    unapproved.forEach(
        (commit, detach) -> {
          if (detach.orphans.size() > detach.allowed) {
            check(commit, detach, members);
          }
          detach.orphans.removeAll(members);
        });
    unapproved.values().removeIf(detach -> detach.orphans.size() <= 1);
  }

  private void ask(LedgerRecord.AskApproval ask) {
    ask.tops().forEach(topsEverAsked.computeIfAbsent(ask.commit(), _ -> new TreeSet<>())::add);
    if (!approved.contains(ask.commit())
        && (ask.objects() > limit || questions.containsKey(ask.commit()))) {
      Question question = questions.computeIfAbsent(ask.commit(), _ -> new Question());
      question.mostObjects = Math.max(question.mostObjects, ask.objects());
      ask.tops().forEach(question.tops::add);
    }
  }

  private void withdraw(LedgerRecord.WithdrawQuestion withdrawal) {
    Question question = questions.get(withdrawal.commit());
    if (question == null) {
      return;
    }
    Set<Long> relinked = graph.reachIgnoringUnlinksAfter(withdrawal.commit(), List.of(Ids.ROOT));
    for (long top : withdrawal.tops().toArray()) {
      if (question.tops.remove(top) && !relinked.contains(top) && !graph.get(top).isReclaimed()) {
        throw new Violation(
            PAST_THE_LIMIT, withdrawal + " gives up " + top + ", which is detached");
      }
    }
    if (question.tops.isEmpty()) {
      questions.remove(withdrawal.commit());
    }
  }

  private void check(long commit, Detach detach, Set<Long> members) {
    Set<Long> left = new TreeSet<>(detach.orphans);
    left.retainAll(graph.reach(detach.candidates));
    left.removeAll(graph.reach(detach.reachedSince));
    if (left.stream().allMatch(id -> graph.get(id).at(commit - 1).isEmpty())) {
      topsEverAsked
          .headMap(commit)
          .values()
          .forEach(tops -> left.removeAll(graph.reachIgnoringUnlinksAfter(commit, tops)));
    }
    if (left.size() > detach.allowed && !Collections.disjoint(left, members)) {
      throw new Violation(
          PAST_THE_LIMIT,
          "%d objects are reclaimed unasked, though commit %d left %d orphans under a limit of %d"
              .formatted(members.size(), commit, left.size(), detach.allowed));
    }
  }
}
