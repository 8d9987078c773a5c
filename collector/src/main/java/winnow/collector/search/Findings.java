package winnow.collector.search;

import java.util.Set;
import java.util.TreeSet;
import winnow.model.IdSet;

/** What a search has found so far. Every referrer of a member is a member. */
final class Findings {
  final IdSet members = new IdSet();

  /** Objects that a walk stopped at because they were used after the horizon. */
  final IdSet suspects = new IdSet();

  /** The partitions where long climbs have left claims. */
  final Set<Integer> claimedIn = new TreeSet<>();

  /** Shared referents that a bounded Extend could not decide, and left to their release. */
  final IdSet leftOut = new IdSet();

  /** Referents of members that Extend has yet to look at. */
  IdSet edge = new IdSet();

  /** Members whose referents are too many to have been put in {@link #edge}. */
  IdSet wide = new IdSet();
}
