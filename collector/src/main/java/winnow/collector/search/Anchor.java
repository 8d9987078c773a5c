package winnow.collector.search;

import org.jspecify.annotations.Nullable;
import winnow.collector.index.Row;

/** Why an object keeps all that it reaches from a sweep, whatever refers to it. */
enum Anchor {
  /** It does not. */
  NONE,
  /** It is queued with a due TID above the horizon, and gets its own turn. */
  QUEUED,
  /** It was used after the horizon, and may not be queued. */
  USED,
  /** It is reclaimed. Releasing its references will queue what depends on them. */
  RECLAIMED;

  /** Losing a reference is a use too, and moves inside a detached set may be its only ones. */
  boolean isAUse() {
    return this == USED || this == QUEUED;
  }

  /** The row is null if the object is reclaimed. */
  static Anchor of(@Nullable Row row, long horizon) {
    if (row == null) {
      return RECLAIMED;
    }
    if (row.lost() > horizon) {
      return QUEUED;
    }
    return row.used() > horizon ? USED : NONE;
  }
}
