package winnow.collector.search;

import winnow.model.IdSet;

/** What a search has found so far. Every referrer of a member is a member. */
final class Findings {
  final IdSet members = new IdSet();

  /** Objects that a walk stopped at because they were used after the horizon. */
  final IdSet suspects = new IdSet();

  /** Referents of members that Extend has yet to look at. */
  IdSet edge = new IdSet();

  /** Members whose referents are too many to have been put in {@link #edge}. */
  IdSet wide = new IdSet();
}
