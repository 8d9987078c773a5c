package winnow.audit;

import winnow.model.IdBits;
import winnow.model.IdSet;

/**
 * The ids that a mark has come to in one partition. Thread-safe, since a step adds to them off the
 * loop while the loop answers the search for shortcuts.
 */
final class SeenIds {
  private final IdBits ids = new IdBits();

  /** Returns whether the id is new. */
  synchronized boolean add(long id) {
    return ids.add(id);
  }

  synchronized IdSet unseenAmong(IdBits candidates) {
    return candidates.without(ids);
  }
}
