package winnow.collector.search;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.collector.search.SearchCalls.Halt;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Confirms one candidate however much lies above it: first up its chain of hints, then over all its
 * referrers, hints first.
 */
final class Climb {
  private final Scout scout;
  private final Findings findings;
  private final Set<Integer> claimedIn;
  private Halt halt = Halt.NONE;

  /** If the climb came to the root or to a stamp: when that was reachable. */
  private long reliedOn = Stamps.NONE;

  private Climb(Scout scout, Findings findings, Set<Integer> claimedIn) {
    this.scout = scout;
    this.findings = findings;
    this.claimedIn = claimedIn;
  }

  /**
   * Adds the candidate to the findings if it is dead. Returns false if it met an older sweep's
   * claim, and must be tried later.
   *
   * @param claimedIn gains the partitions where this climb left claims of its own
   */
  static boolean run(Scout scout, Findings findings, long candidate, Set<Integer> claimedIn) {
    if (findings.members.contains(candidate) || scout.stamp(candidate) != Stamps.NONE) {
      return true;
    }
    Climb climb = new Climb(scout, findings, claimedIn);
    if (climb.hintsRunOut(candidate)) {
      climb.overReferrers(candidate);
    }
    if (climb.reliedOn != Stamps.NONE) {
      scout.stamp(candidate, climb.reliedOn);
    }
    return climb.halt != Halt.CLAIMED;
  }

  /** A later walk up the same chain changes partition at the same objects, so those get stamps. */
  private boolean hintsRunOut(long candidate) {
    IdSet hops = new IdSet();
    boolean ranOut =
        new Flood(scout, SearchCalls.Along.HINTS)
            .run(
                IdSet.of(candidate),
                reply -> {
                  hops.addAll(reply.next());
                  return onward(reply, reply.next());
                });
    if (reliedOn != Stamps.NONE) {
      hops.forEach(id -> scout.stamp(id, reliedOn));
    }
    return ranOut;
  }

  private void overReferrers(long candidate) {
    IdSet referents = new IdSet();
    Flood flood = new Flood(scout, SearchCalls.Along.REFERRERS);
    try {
      Flood.Course course =
          reply -> {
            referents.addAll(reply.aside());
            return onward(reply, new IdSet());
          };
      if (flood.run(IdSet.of(candidate), course)) {
        findings.members.addAll(flood.visited());
        findings.edge.addAll(referents);
      } else if (halt == Halt.ROOT) {
        HintRepairs.fromTheRoot(scout, flood.visited());
      }
    } finally {
      claimedIn.addAll(flood.partitionsAsked());
    }
  }

  private @Nullable IdSet onward(SearchCalls.Followed reply, IdSet mayBeStamped) {
    findings.suspects.addAll(reply.suspects());
    halt = reply.halt();
    if (halt == Halt.ROOT) {
      reliedOn = scout.stamp(Ids.ROOT);
    }
    mayBeStamped.forEach(id -> reliedOn = Math.max(reliedOn, scout.stamp(id)));
    boolean ended = halt != Halt.NONE || reliedOn != Stamps.NONE;
    return ended ? null : reply.next().without(findings.members);
  }
}
