package winnow.collector.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import winnow.collector.search.spread.DistributedWalk;
import winnow.model.IdSet;
import winnow.model.Rank;

/** What a search has found so far. Every referrer of a member is a member. */
final class Findings {
  final IdSet members = new IdSet();

  /** Candidates that were used after the horizon, and need a later turn. */
  final IdSet suspects = new IdSet();

  /** Candidates that wait for an operator, and are not settled. */
  final IdSet waiting = new IdSet();

  /** The partitions where long climbs have left claims. */
  final Set<Integer> claimedIn = new TreeSet<>();

  final ScanPermit scan = new ScanPermit();

  /** The floods whose marks workers hold. */
  final List<DistributedWalk> spread = new ArrayList<>();

  /** For the judge: stands for the pieces that its lens shows. */
  long pieces;

  /** For the judge: with more shared referents than this in doubt, Extend leaves them to it. */
  long mostClimbs = Long.MAX_VALUE;

  /** For the judge: objects that are likely to have lost their supports, and are not decided. */
  final IdSet unseated = new IdSet();

  /** Shared referents that a bounded Extend could not decide, and left to their release. */
  final IdSet leftOut = new IdSet();

  /**
   * For the judge: includes every object that it sees, that is no member, and that may rest on one.
   */
  final IdSet border = new IdSet();

  /** How many objects the flood that is under way has visited. */
  long walked;

  /** Objects that a {@link SharedReferentSearch} has found to hang from an anchor. */
  final IdSet anchored = new IdSet();

  /** Whether a bounded Extend has stopped at referents that it could not decide. */
  boolean tangled;

  /** Whether a sift has spent much on nothing dead, or given up. Another would do the same. */
  boolean siftedInVain;

  /**
   * Whether a candidate is itself what an earlier set left to its release. This set then leaves
   * nothing in its turn, or a chain of such sets would take a release for each.
   */
  boolean followsARelease;

  /** No member that a walk up began at, or passed, ranks lower. */
  Rank lowest = Rank.TOP;

  /** No member's window ended before this TID's. What lies below a member is due no sooner. */
  long due = Long.MAX_VALUE;

  /** Referents of members that Extend has yet to look at. */
  IdSet edge = new IdSet();

  /** Members whose referents are too many to have been put in {@link #edge}. */
  IdSet wide = new IdSet();

  /**
   * Whether a candidate's own row settles it, once the suspects are in the log. The judge asks only
   * about objects whose support it doubts.
   */
  boolean keepsItself(SearchCalls.Sketch row, SearchContext context) {
    if (context.view().judges()) {
      return row.hidden();
    }
    if (!row.supported() && row.anchor() == Anchor.USED) {
      suspects.add(row.id());
    }
    if (!row.supported() && row.anchor() == Anchor.WAITS) {
      waiting.add(row.id());
    }
    return row.supported() || row.anchor() != Anchor.NONE;
  }
}
