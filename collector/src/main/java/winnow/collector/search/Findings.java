package winnow.collector.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import winnow.collector.search.spread.DistributedWalk;
import winnow.model.IdSet;
import winnow.model.Rank;

/** What a search has found so far. Every referrer of a member is a member. */
final class Findings {
  final IdSet members = new IdSet();

  /** Includes every member that has ever been a commit's candidate. */
  final IdSet queued = new IdSet();

  /** Candidates that were used after the horizon, and need a later turn. */
  final IdSet suspects = new IdSet();

  /** The partitions where long climbs have left claims. */
  final Set<Integer> claimedIn = new TreeSet<>();

  /** The floods whose marks workers hold. */
  final List<DistributedWalk> spread = new ArrayList<>();

  /** Shared referents that a bounded Extend could not decide, and left to their release. */
  final IdSet leftOut = new IdSet();

  /** While it counts: the members' referents that a descent did not take by itself. */
  final IdSet notTaken = new IdSet();

  /** Objects that a {@link SharedReferentSearch} has found to hang from an anchor. */
  final IdSet anchored = new IdSet();

  /** Whether a bounded Extend has stopped at referents that it could not decide. */
  boolean tangled;

  /** Whether a sift has found nothing dead, or given up. Another would only waste as much. */
  boolean siftedInVain;

  /** The last use that has kept a referent of the members whose lead is dead, or 0. */
  long referentUsedAt;

  /** Whether the members are counted against the sweep limit, so that none should be missed. */
  boolean counted;

  /**
   * While it counts: whether a path from the root to the object can be shown in few round trips. It
   * waits, and false proves nothing.
   */
  LongPredicate isShownReachable = _ -> false;

  /** Whether a candidate that is shown to be reachable is put in {@link #reachable}. */
  boolean skipsReachable;

  /** Whether it ends at a referent that an older sweep has claimed, and that may be dead. */
  boolean yields;

  /** Whether it first tries to decide that referent alone, by a climb or by a proof. */
  boolean doubtsClaims;

  /** Whether it has met such a referent. */
  boolean metAClaim;

  /** Candidates whose long path from the root has not been lowered, so they are not settled. */
  final IdSet reachable = new IdSet();

  /**
   * Whether a candidate is itself what an earlier set left to its release. This set then leaves
   * nothing in its turn, or a chain of such sets would take a release for each.
   */
  boolean followsARelease;

  /** No member that a walk up began at, or passed, ranks lower. */
  Rank lowest = Rank.TOP;

  /** No member's window ended before this TID's. What lies below a member is due no sooner. */
  long due = Long.MAX_VALUE;

  /** Empty unless the search is a quick one. */
  final Tops tops = new Tops();

  /** Referents of members that Extend has yet to look at. */
  IdSet edge = new IdSet();

  /** Members whose referents are too many to have been put in {@link #edge}. */
  IdSet wide = new IdSet();

  /** Whether a candidate's own row settles it, once the suspects are in the log. */
  boolean keepsItself(SearchCalls.Sketch row, SearchContext context) {
    if (!row.supported() && row.anchor() == Anchor.USED) {
      suspects.add(row.id());
    }
    if (!row.supported() && row.anchor().isAUse()) {
      context.keptByUse().accept(row.id());
    }
    return row.supported() || row.anchor() != Anchor.NONE;
  }
}
