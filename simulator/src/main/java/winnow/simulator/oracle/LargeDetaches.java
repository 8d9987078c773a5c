package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.PAST_THE_LIMIT;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import winnow.model.SweepLimit;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.log.LedgerRecord;
import winnow.world.JudgeOracle;

/**
 * The sweep limit's rule: no orphan of a commit that is past the limit goes until that commit is
 * approved, however few are left. Once each of its tops has been reachable again or has gone, only
 * what is left counts. What was waiting before a rebuild goes on waiting after it.
 */
final class LargeDetaches {
  private final Graph graph;
  private final JudgeOracle verdicts;
  private final Set<Long> approved = new TreeSet<>();

  /** By commit: the tops that have not been reachable again. */
  private final Map<Long, Set<Long>> topsAway = new TreeMap<>();

  /** By commit: its true size, whatever is judged. */
  private final Map<Long, Size> sizes = new TreeMap<>();

  /**
   * Orphans that a new index has taken for its old garbage, with the commit under which each waited
   * before.
   */
  private final Map<Long, Long> waitedBeforeRebuild = new TreeMap<>();

  /** For each orphan, the last mark that an earlier index gave it. */
  private final Map<Long, Long> formerMarks = new TreeMap<>();

  /** Orphans whose mark was approved. No later index takes that back. */
  private final Set<Long> approvedOrphans = new TreeSet<>();

  private SweepLimit limit = SweepLimit.DEFAULT;
  private long base;

  LargeDetaches(Graph graph, JudgeOracle verdicts) {
    this.graph = graph;
    this.verdicts = verdicts;
  }

  void committed(long tid, Set<Long> candidates, long reachableBefore) {
    Set<Long> tops = new TreeSet<>(candidates);
    tops.retainAll(graph.lastOrphaned());
    topsAway.values().forEach(earlier -> earlier.removeIf(graph::isReachable));
    waitedBeforeRebuild.keySet().removeIf(graph::isReachable);
    formerMarks.keySet().removeIf(graph::isReachable);
    approvedOrphans.removeIf(graph::isReachable);
    if (!graph.lastOrphaned().isEmpty()) {
      topsAway.put(tid, tops);
      sizes.put(tid, new Size(tid, graph.lastOrphaned().size(), reachableBefore));
    }
  }

  void apply(LedgerRecord record) {
    switch (record) {
      case LedgerRecord.SetSweepLimit set -> {
        if (!set.limit().lowers(limit)) {
          waitedBeforeRebuild.clear();
        }
        limit = set.limit();
      }
      case LedgerRecord.ApproveOrphans(long commit) -> {
        approved.add(commit);
        graph.orphans().stream()
            .map(Life::id)
            .filter(
                id ->
                    (isJudged(id) ? verdicts.markOf(id) : formerMarks.getOrDefault(id, 0L))
                        == commit)
            .forEach(approvedOrphans::add);
        waitedBeforeRebuild.values().removeIf(under -> under == commit);
        waitedBeforeRebuild
            .keySet()
            .removeIf(id -> verdicts.markOf(id) == commit || graph.get(id).orphanedAt == commit);
      }
      default -> {}
    }
  }

  /**
   * Comes before the verdicts are forgotten. If the last attempt never marked its old garbage, that
   * stays as it was noted then.
   */
  void rebuild(long newBase) {
    graph.orphans().stream()
        .filter(life -> life.orphanedAt > base || isJudged(life.id()))
        .filter(life -> life.orphanedAt <= newBase && waits(life.id()))
        .map(Life::id)
        .filter(id -> !approvedOrphans.contains(id))
        .forEach(id -> waitedBeforeRebuild.put(id, commitOf(id)));
    graph.orphans().stream()
        .map(Life::id)
        .filter(this::isJudged)
        .forEach(id -> formerMarks.put(id, verdicts.markOf(id)));
    base = newBase;
  }

  /** Comes before the members leave the graph. */
  void checkExecute(Set<Long> members) {
    // Whether an object waits depends on nothing else, and finding it out reads every orphan.
    record Origin(boolean isJudged, long commit, long orphanedAt) {}
    Map<Origin, Boolean> waiting = new HashMap<>();
    for (long id : members) {
      if (graph.find(id) != null
          && ((!approvedOrphans.contains(id)
                  && waiting.computeIfAbsent(
                      new Origin(isJudged(id), commitOf(id), graph.get(id).orphanedAt),
                      _ -> waits(id)))
              || waitedBeforeRebuild.containsKey(id))) {
        throw new Violation(
            PAST_THE_LIMIT,
            "%d is reclaimed unasked, though commit %d orphaned it under a limit of %s"
                .formatted(id, graph.get(id).orphanedAt, limit));
      }
    }
  }

  /** Each commit counts by itself, also if a rebuild has given many of them one mark. */
  private boolean isRestWithinLimit(long commit) {
    Size size = sizes.get(commit);
    long left = graph.orphans().stream().filter(life -> life.orphanedAt == commit).count();
    boolean topsAreBack =
        topsAway.getOrDefault(commit, Set.of()).stream()
            .allMatch(top -> graph.get(top).isReclaimed());
    return size != null
        && (approved.contains(commit)
            || !limit.isPassedBy(topsAreBack ? left : size.objects(), size.reachable()));
  }

  private boolean isJudged(long id) {
    return graph.get(id).orphanedAt <= verdicts.judged().through();
  }

  private long commitOf(long id) {
    return isJudged(id) ? verdicts.markOf(id) : graph.get(id).orphanedAt;
  }

  /** Only a build's old garbage counts as the checked verdicts have it. */
  private boolean waits(long id) {
    boolean judged = isJudged(id);
    long commit = commitOf(id);
    boolean isOld = commit <= base;
    Size size = (judged && isOld ? verdicts.sizes() : sizes).get(commit);
    if (size == null || approved.contains(commit)) {
      return false;
    }
    if (isOld && isRestWithinLimit(graph.get(id).orphanedAt)) {
      return false;
    }
    boolean topsAreBack =
        isOld
            || topsAway.getOrDefault(commit, Set.of()).stream()
                .noneMatch(
                    top ->
                        !graph.get(top).isReclaimed()
                            && (!judged || verdicts.markOf(top) == commit));
    long left =
        graph.orphans().stream()
            .filter(life -> (judged ? verdicts.markOf(life.id()) : life.orphanedAt) == commit)
            .count();
    return limit.isPassedBy(topsAreBack ? left : size.objects(), size.reachable());
  }
}
