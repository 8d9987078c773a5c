package winnow.collector.search;

import org.jspecify.annotations.Nullable;
import winnow.collector.search.SearchCalls.Halt;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;

/**
 * Confirms one object however much lies above it: first up its chain of hints, then over all its
 * referrers, hints first. It ends at an anchor, or at an object that ranks so much lower that any
 * path fits in between.
 */
final class Climb {
  enum Verdict {
    /** It is in the findings, with all that is above it. */
    DEAD,
    KEPT,
    /** An older sweep is walking there. What that finds will shorten the next try. */
    PARKED,
    /** A row above it is missing. It waits for the index to be rebuilt. */
    UNKNOWN
  }

  private final Scout scout;
  private final Findings findings;
  private final long id;
  private final Rank ceiling;
  private IdSet visited = new IdSet();
  private Halt halt = Halt.NONE;
  private long keeper;
  private Rank keeperRank = Rank.TOP;

  private Climb(Scout scout, Findings findings, long id, Rank rank) {
    ceiling = rank.plus(-scout.limits().searching().climbRoom());
    this.scout = scout.below(ceiling);
    this.findings = findings;
    this.id = id;
  }

  /** If the candidate is kept, it has a support or another turn. */
  static Verdict candidate(Scout scout, Findings findings, long id) {
    if (findings.members.contains(id)) {
      return Verdict.DEAD;
    }
    SearchCalls.Sketch row = scout.sketch(IdSet.of(id)).getFirst();
    if (findings.keepsItself(row)) {
      return Verdict.KEPT;
    }
    Climb climb = new Climb(scout, findings, id, row.rank());
    Verdict verdict = row.rank().equals(Rank.TOP) ? Verdict.UNKNOWN : climb.run();
    if (verdict == Verdict.KEPT) {
      climb.lowerPath(row.rank());
    }
    return verdict;
  }

  /** For a referent of the members. If it is kept, their release will queue it if need be. */
  static Verdict referent(Scout scout, Findings findings, long id) {
    return new Climb(scout, findings, id, findings.lowest).run();
  }

  private Verdict run() {
    if (flood(SearchCalls.Along.HINTS, this::onward)) {
      overReferrers();
    }
    return switch (halt) {
      case NONE -> Verdict.DEAD;
      case CLAIMED -> Verdict.PARKED;
      case ROW_MISSING -> Verdict.UNKNOWN;
      case ROOT, LOWER, RECLAIMED, USED -> Verdict.KEPT;
    };
  }

  private void overReferrers() {
    IdSet referents = new IdSet();
    Flood.Course course =
        reply -> {
          referents.addAll(reply.aside());
          return onward(reply);
        };
    if (flood(SearchCalls.Along.REFERRERS, course)) {
      findings.members.addAll(visited);
      findings.edge.addAll(referents);
      findings.lowest = findings.lowest.min(ceiling.plus(scout.limits().searching().climbRoom()));
    }
  }

  private boolean flood(SearchCalls.Along along, Flood.Course course) {
    Flood flood = new Flood(scout, along, findings);
    visited = flood.visited();
    return flood.run(IdSet.of(id), course);
  }

  private @Nullable IdSet onward(SearchCalls.Followed reply) {
    halt = reply.halt();
    keeper = reply.keeper();
    keeperRank = reply.rank();
    return halt == Halt.NONE ? reply.next().without(findings.members) : null;
  }

  private void lowerPath(Rank rank) {
    if (keeper == id && halt != Halt.ROOT) {
      findings.suspects.add(id);
      return;
    }
    long count = visited.size() + 1;
    Lowering.Slots slots =
        halt == Halt.ROOT || halt == Halt.LOWER
            ? Lowering.Slots.above(keeperRank, rank, count)
            : Lowering.Slots.below(ceiling, count);
    WayDown way = new WayDown(scout, slots, visited, id);
    if (halt == Halt.ROOT || halt == Halt.USED) {
      way.include(keeper, halt == Halt.ROOT ? Ids.ROOT : CollectorRecord.Lowered.NO_SUPPORT);
    }
    way.lowerFrom(keeper, rank);
  }
}
