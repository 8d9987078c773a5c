package winnow.simulator.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.world.JudgeOracle;

/**
 * The ranks that the log implies, and the rule that keeps orphans from hiding behind them: each
 * ranked object has a referrer of lower rank, or is queued, or awaits a release.
 */
final class Ranks {
  private final Graph graph;
  private final JudgeOracle verdicts;
  private final Map<Long, Rank> ranks = new HashMap<>();
  private long builtAt;

  Ranks(Graph graph, JudgeOracle verdicts) {
    this.verdicts = verdicts;
    this.graph = graph;
  }

  void rebuild(long marker) {
    builtAt = marker;

    ranks.clear();
  }

  /** At a partial build, only the objects that are not yet judged keep their ranks. */
  void forgetJudged(long marker) {
    builtAt = marker;
    ranks.values().removeIf(rank -> rank.major() <= verdicts.judged().through());
  }

  /** Ranks what a commit has created, a level at a time. */
  void commit(long tid, List<Long> written) {
    Set<Long> created = new HashSet<>(written);
    created.removeIf(id -> graph.get(id).versions().getFirst().tid() != tid);
    List<Long> tops = graph.tops(tid, written, created);
    descend(tid, written.stream().filter(id -> !created.contains(id)).toList(), created);
    for (long top : tops) {
      created.remove(top);
      ranks.put(top, Rank.born(tid, 0));
      descend(tid, List.of(top), created);
    }
  }

  /** Returns the objects that the record leaves without their support. */
  List<Long> rerank(CollectorRecord.Rerank record) {
    List<Long> unsupported = new ArrayList<>();
    for (CollectorRecord.Lowered line : record.lines()) {
      long mark = verdicts.markOf(line.id());
      if (record.position() >= builtAt && mark > record.horizon()) {
        unsupported.add(line.id());
      }
      if (record.position() < builtAt
          || mark == 0
          || mark > record.horizon()
          || rankOf(line.id()).isBelow(line.rank())) {
        continue;
      }
      if (verdicts.isBeingRevived(line.id())) {
        unsupported.add(line.id());
      } else if (line.rank().isBelow(rankOf(line.id()))) {
        ranks.put(line.id(), line.rank());
        if (line.support() == CollectorRecord.Lowered.NO_SUPPORT
            || graph.get(line.id()).lastUse() > record.horizon()
            || !referentsInIndex(graph.get(line.support())).contains(line.id())) {
          unsupported.add(line.id());
        }
      }
    }
    return unsupported;
  }

  void follow(JudgeRecord.Verdict verdict) {
    for (CollectorRecord.Lowered line : verdict.lines()) {
      if (verdict.attempt() == 0 || verdict.raises() || line.rank().isBelow(rankOf(line.id()))) {
        ranks.put(line.id(), line.rank());
      }
    }
  }

  /** {@code pending} has what is queued or awaits a release. */
  void check(long tid, Collection<Long> pending) {
    Set<Long> unsupported = new HashSet<>(ranks.keySet());
    pending.forEach(unsupported::remove);
    unsupported.removeAll(graph.reach(linkedAgainUnjudged()));
    verdicts.judged().standingPins().forEach(pin -> unsupported.remove(pin.id()));
    for (Life life : graph.present()) {
      Rank rank = rankOf(life.id());
      life.newest().refs().stream()
          .filter(id -> rank.isBelow(rankOf(id)))
          .forEach(unsupported::remove);
    }
    unsupported.removeIf(id -> rankOf(id).equals(Rank.BOTTOM) || rankOf(id).equals(Rank.OLD));
    if (!unsupported.isEmpty()) {
      throw new Violation(
          Violation.Kind.COVERAGE,
          "after "
              + tid
              + " these are not queued and have no referrer of lower rank: "
              + unsupported);
    }
  }

  private void descend(long tid, List<Long> from, Set<Long> unranked) {
    List<Long> level = from;
    for (int depth = 1; !level.isEmpty(); depth++) {
      List<Long> next = new ArrayList<>();
      level.forEach(
          id -> graph.refsAt(tid, id).stream().filter(unranked::remove).forEach(next::add));
      for (long id : next) {
        ranks.put(id, Rank.born(tid, depth));
      }
      level = next;
    }
  }

  private Rank rankOf(long id) {
    return id == Ids.ROOT || graph.get(id).isReclaimed()
        ? Rank.BOTTOM
        : ranks.getOrDefault(id, Rank.OLD);
  }

  private static Collection<Long> referentsInIndex(Life life) {
    return life.isReclaimed() ? life.unreleased : life.newest().refs();
  }

  /**
   * Sweeps' lines are ignored for a part of what the judge is about to unmark. It checks all of it.
   */
  private List<Long> linkedAgainUnjudged() {
    return graph.present().stream()
        .filter(
            life -> life.usedAt > verdicts.judged().through() && verdicts.markOf(life.id()) != 0)
        .map(Life::id)
        .toList();
  }
}
