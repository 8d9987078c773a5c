package winnow.collector.search;

import winnow.collector.index.Row;
import winnow.collector.reading.Viewpoint;

/** Why an object keeps all that it reaches from a sweep, whatever refers to it. */
public enum Anchor {
  /** It does not. */
  NONE,
  /** It has no mark, so the judge sees to its support. */
  LIVING,
  /** It is queued with a due TID above the horizon, and gets its own turn. */
  QUEUED,
  /** It was used or detached after the horizon, and may not be queued. */
  USED,
  /** Its commit is past the sweep limit, and not approved. */
  WAITS,
  /** It is reclaimed. Releasing its references will queue what depends on them. */
  RECLAIMED;

  /** The judge has no anchor but the root. */
  public static Anchor of(Row row, Viewpoint view) {
    if (view.judges()) {
      return NONE;
    }
    if (row.mark().isNone()) {
      return LIVING;
    }
    if (row.lost() > view.horizon()) {
      return QUEUED;
    }
    if (Math.max(row.used(), row.mark().commit()) > view.horizon()) {
      return USED;
    }
    return view.allowance().waits(row.mark().size()) ? WAITS : NONE;
  }
}
