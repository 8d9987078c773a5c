package winnow.collector.search;

import org.jspecify.annotations.Nullable;
import winnow.collector.search.SearchCalls.Halt;
import winnow.model.IdSet;

/**
 * Confirms one object however much lies above it: first up its chain of hints, then over all its
 * referrers, hints first. If the object is kept, so is much of what the climb came through, and
 * stamps there spare the next candidate the same climb.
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
  private Halt halt = Halt.NONE;
  private long keeper;
  private Stamp reliedOn = Stamp.NONE;
  private IdSet suspects = new IdSet();

  private Climb(Scout scout, Findings findings) {
    this.scout = scout;
    this.findings = findings;
  }

  static Verdict run(Scout scout, Findings findings, long id) {
    if (findings.members.contains(id)) {
      return Verdict.DEAD;
    }
    if (!scout.stamp(id).isNone()) {
      return Verdict.KEPT;
    }
    Climb climb = new Climb(scout, findings);
    if (climb.hintsRunOut(id)) {
      climb.overReferrers(id);
    }
    return switch (climb.halt) {
      case NONE -> Verdict.DEAD;
      case CLAIMED -> Verdict.PARKED;
      case ROW_MISSING -> Verdict.UNKNOWN;
      case ROOT, KEPT -> Verdict.KEPT;
    };
  }

  /** All that this flood visits is one path, so it can be stamped. */
  private boolean hintsRunOut(long id) {
    Flood flood = new Flood(scout, SearchCalls.Along.HINTS, findings);
    boolean ranOut = flood.run(IdSet.of(id), this::onward);
    if (!reliedOn.isNone()) {
      stamp(flood.visited());
    } else if (halt == Halt.CLAIMED) {
      // The next try, and the next candidate further down, then stop at their first row.
      long claimant = keeper;
      scout
          .copies()
          .askEach(
              flood.visited(),
              scout.view(),
              (to, ids) -> new SearchCalls.QueueBehind(to, claimant, ids));
    }
    return ranOut;
  }

  private void overReferrers(long id) {
    IdSet referents = new IdSet();
    Flood flood = new Flood(scout, SearchCalls.Along.REFERRERS, findings);
    Flood.Course course =
        reply -> {
          referents.addAll(reply.aside());
          return onward(reply);
        };
    if (flood.run(IdSet.of(id), course)) {
      findings.members.addAll(flood.visited());
      findings.edge.addAll(referents);
    } else if (!reliedOn.isNone()) {
      if (halt == Halt.ROOT) {
        HintRepairs.fromTheRoot(scout, flood.visited());
      }
      // Only what these two reach is kept. The rest of the flood may be dead.
      long mostDepth = 2 * flood.depth() + scout.limits().searching().spareRoundTrips();
      stamp(new Descent(scout).through(IdSet.of(keeper, id), flood.visited(), mostDepth));
    }
  }

  /** Whoever relies on the stamp will not meet a used keeper, so that gets its turn first. */
  private void stamp(IdSet kept) {
    scout.suspect(suspects);
    scout.stamp(keeper, reliedOn);
    scout.stamp(kept, reliedOn);
  }

  private @Nullable IdSet onward(SearchCalls.Followed reply) {
    suspects = reply.suspects();
    halt = reply.halt();
    keeper = reply.keeper();
    reliedOn = reply.stamp();
    return halt == Halt.NONE ? reply.next().without(findings.members) : null;
  }
}
