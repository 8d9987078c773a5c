package winnow.collector.search;

import winnow.collector.reading.Viewpoint;

/**
 * A walk's finding that an object was reachable, at position {@code at}, from the root or from
 * another {@link Anchor}.
 *
 * @param until the horizon at which that anchor gets its own turn
 */
public record Stamp(long at, long until) {
  static final Stamp NONE = new Stamp(0, 0);

  static Stamp ofTheRoot(Viewpoint view) {
    return new Stamp(view.position(), Long.MAX_VALUE);
  }

  public boolean isNone() {
    return at == 0;
  }

  boolean isOfTheRoot() {
    return until == Long.MAX_VALUE;
  }

  /**
   * Whether a sweep may keep the object on its word. It must be no older than the record that
   * queued the candidate, since whatever cut the path after that has queued an entry of its own.
   * And the anchor's turn must lie ahead, or two candidates could each be kept for the other.
   */
  boolean settles(long queuedAt, long horizon) {
    return at >= queuedAt && horizon < until;
  }

  Stamp noLaterThan(long position) {
    return at <= position ? this : new Stamp(position, until);
  }
}
