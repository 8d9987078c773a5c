package winnow.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * One gateway's connections for subscriptions, long polls and scans. A connection carries only so
 * many streams, and further ones wait in silence. So these have their own, and more as they fill.
 */
final class LongCallConnections {
  /** Half of what a gateway allows, since it may still count streams that have just ended. */
  private static final int CALLS_EACH = 512;

  /** A connection, and the places that are left on it. */
  record Line(Connection connection, Semaphore places) {
    /** Once for each time that it was taken. */
    void leave() {
      places.release();
    }
  }

  private final Supplier<Connection> connect;
  private final List<Line> lines = new ArrayList<>();
  private boolean closed;

  LongCallConnections(Supplier<Connection> connect) {
    this.connect = connect;
  }

  /** Takes a place on the line that it returns. */
  synchronized Line take() {
    for (Line line : lines) {
      if (line.places().tryAcquire()) {
        line.connection().redial();
        return line;
      }
    }
    Line added = new Line(connect.get(), new Semaphore(CALLS_EACH - 1));
    lines.add(added);
    if (closed) {
      added.connection().close();
    }
    return added;
  }

  synchronized void close() {
    closed = true;
    lines.forEach(line -> line.connection().close());
  }
}
