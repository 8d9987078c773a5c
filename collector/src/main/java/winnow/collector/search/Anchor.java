package winnow.collector.search;

import org.jspecify.annotations.Nullable;
import winnow.collector.index.Row;
import winnow.collector.reading.Viewpoint;
import winnow.model.Ids;

/** Why a walk toward the root stops at an object, and keeps all that it came through. */
enum Anchor {
  /** It does not stop. */
  NONE,
  /** The object is queued with a due TID above the horizon, and gets its own turn. */
  QUEUED,
  /** It was used after the horizon. A Suspect record must give it a turn. */
  USED,
  /** It is reclaimed. Releasing its reference will queue the object below it. */
  RECLAIMED,
  /** The root refers to it. */
  ROOT;

  /** The row is null if the object is reclaimed. */
  static Anchor of(@Nullable Row row, long horizon) {
    if (row == null) {
      return RECLAIMED;
    }
    if (row.lost() > horizon) {
      return QUEUED;
    }
    if (row.lead() == Ids.ROOT) {
      return ROOT;
    }
    return row.used() > horizon ? USED : NONE;
  }

  /** What holds for all that an object with this anchor reaches. */
  Stamp stamp(@Nullable Row row, Viewpoint view, long floor) {
    if (this == ROOT) {
      return Stamp.ofTheRoot(view);
    }
    if (row == null) {
      // The release may come at any moment, and so before the floor reaches an early horizon.
      return new Stamp(view.position(), Math.min(view.horizon(), floor) + 1);
    }
    return new Stamp(view.position(), this == QUEUED ? row.lost() : row.used());
  }
}
