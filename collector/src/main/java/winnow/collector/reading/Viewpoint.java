package winnow.collector.reading;

/**
 * How a sweep reads the index.
 *
 * @param position only a replica that has applied the log this far may answer
 * @param horizon what was used after it is kept: the floor at the sweep's start, or for an early
 *     sweep the TID at which its candidates fall due
 * @param background whether the reading is long, and so must share the background budget
 * @param dueMs the log's clock when the work fell due, or will
 */
public record Viewpoint(long position, long horizon, boolean background, long dueMs) {
  public Viewpoint at(long laterPosition) {
    return new Viewpoint(laterPosition, horizon, background, dueMs);
  }

  public Viewpoint withHorizon(long other) {
    return new Viewpoint(position, other, background, dueMs);
  }

  public Viewpoint inBackground(boolean paced) {
    return new Viewpoint(position, horizon, paced, dueMs);
  }
}
