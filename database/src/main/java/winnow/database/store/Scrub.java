package winnow.database.store;

import java.util.List;
import java.util.concurrent.TimeUnit;
import winnow.replica.Replica;

/**
 * Reads every body once a week or sooner, so that damage is repaired while other copies are sound.
 */
final class Scrub {
  private static final long PAUSE_MS = 5_000;
  private static final long TURNS_A_PASS = TimeUnit.DAYS.toMillis(7) / PAUSE_MS;
  private static final int OBJECTS_A_SLICE = 64;

  private final Replica replica;
  private final Contents contents;
  private final Bodies bodies;

  Scrub(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
  }

  void start() {
    replica.loop().repeat(PAUSE_MS, this::turn);
  }

  private void turn() {
    Totals totals = contents.totals();
    for (long done = 0; done <= totals.objects / TURNS_A_PASS; done += OBJECTS_A_SLICE) {
      replica.pace(0);
      // Reclaimed ids count toward the slice, or it would be as long as the purge's backlog.
      List<Header> slice =
          HeaderPage.scan(replica.rows(), _ -> true, totals.scrubFrom, OBJECTS_A_SLICE);
      for (Header listed : slice) {
        // Moves on first: a body that cannot be repaired must not hide those behind it.
        totals.scrubFrom = listed.id() + 1;
        Header current = contents.headers().get(listed.id());
        if (current != null && !replica.reclaimed().contains(current.id())) {
          bodies.read(List.of(current));
        }
      }
      if (slice.size() < OBJECTS_A_SLICE) {
        totals.scrubFrom = 0;
      }
    }
  }
}
