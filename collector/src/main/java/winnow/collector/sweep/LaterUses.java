package winnow.collector.sweep;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.TrashWalk;
import winnow.collector.reading.Viewpoint;
import winnow.replica.Replica;

/**
 * Looks above a candidate for a later use that keeps it. The oldest candidate may be the top of a
 * huge set that waits for days, so its walk is made again only once some orphan has been used.
 */
final class LaterUses {
  /** A walk is not repeated for so many times as long as it took. */
  private static final int REST_TIMES = 4;

  private record Last(long id, TrashWalk walk, long restsUntilMs) {}

  private final Replica replica;
  private final IndexClient copies;
  private @Nullable Last last;

  LaterUses(Replica replica, IndexClient copies) {
    this.replica = replica;
    this.copies = copies;
  }

  /** In a fiber. The walk is paced, and ends early once it is not wanted. */
  TrashWalk above(long id, BooleanSupplier wanted) {
    var view = new Viewpoint(replica.position(), 0, true, replica.time().clockMs());
    Last known = last;
    if (known != null
        && known.id() == id
        && (replica.loop().millis() < known.restsUntilMs() || known.walk().isCurrentAt(view))) {
      return known.walk();
    }
    long beganMs = replica.loop().millis();
    TrashWalk walk = TrashWalk.above(id, copies, view, _ -> wanted.getAsBoolean());
    long nowMs = replica.loop().millis();
    last = new Last(id, walk, nowMs + REST_TIMES * (nowMs - beganMs));
    return walk;
  }
}
