package winnow.audit;

import winnow.model.IdBits;
import winnow.model.IdSet;

/**
 * The ids that a mark has come to in one partition. Thread-safe, since a step adds to them off the
 * loop while the loop answers the search for shortcuts.
 */
final class SeenIds {
  private static final int RECENT_BYTES = 256 << 10;

  /** For ids that are far apart, it takes a third of the memory that {@link #recent} would. */
  private final IdSet earlier = new IdSet();

  private IdBits recent = new IdBits();
  private long earlierBytes;

  /** Returns whether the id is new. */
  synchronized boolean add(long id) {
    if (recent.bytes() > RECENT_BYTES) {
      earlier.addAll(recent.toSet());
      earlierBytes = earlier.bytes();
      recent = new IdBits();
    }
    return !earlier.contains(id) && recent.add(id);
  }

  synchronized IdSet unseenAmong(IdBits candidates) {
    return candidates.without(recent).without(earlier);
  }

  synchronized long bytes() {
    return earlierBytes + recent.bytes();
  }
}
