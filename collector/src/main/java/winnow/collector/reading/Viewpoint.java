package winnow.collector.reading;

import winnow.model.message.LimitCalls;

/**
 * How a search reads the index.
 *
 * @param position only a replica that has applied the log this far may answer
 * @param horizon a sweep keeps what was used or detached after it. It is judged, and is the floor
 *     at the sweep's start, or for an early sweep the TID at which its candidates fall due
 * @param background whether the reading is long, and so must share the background budget
 * @param dueMs the log's clock when the work fell due, or will
 * @param allowance a sweep keeps what waits for an operator by these terms
 */
public record Viewpoint(
    long position,
    long horizon,
    boolean background,
    long dueMs,
    Lens lens,
    LimitCalls.Allowance allowance) {
  public Viewpoint(long position, long horizon, boolean background, long dueMs, Lens lens) {
    this(position, horizon, background, dueMs, lens, LimitCalls.Allowance.UNUSED);
  }

  public Viewpoint(long position, long horizon, boolean background, long dueMs) {
    this(position, horizon, background, dueMs, Lens.PRESENT);
  }

  /** Whether the search is the judge's, to which no use keeps anything. */
  public boolean judges() {
    return lens.isPast();
  }

  public Viewpoint at(long laterPosition) {
    return new Viewpoint(laterPosition, horizon, background, dueMs, lens, allowance);
  }

  public Viewpoint withHorizon(long other) {
    return new Viewpoint(position, other, background, dueMs, lens, allowance);
  }

  public Viewpoint inBackground(boolean paced) {
    return new Viewpoint(position, horizon, paced, dueMs, lens, allowance);
  }

  public Viewpoint through(Lens other) {
    return new Viewpoint(position, horizon, background, dueMs, other, allowance);
  }

  public Viewpoint under(LimitCalls.Allowance other) {
    return new Viewpoint(position, horizon, background, dueMs, lens, other);
  }
}
