package winnow.replica.partition;

import java.util.ArrayList;
import java.util.List;
import winnow.runtime.Loop;

/** One timer for the saves, timeouts and reports of all the copies on a lane. */
final class Chores {
  static final long BEAT_MS = 100;

  /** A copy in which nothing has run still gets one beat in so many. */
  private static final int BEATS_AT_REST = 5;

  private final Loop loop;
  private final List<LocalReplica<?>> copies = new ArrayList<>();
  private long beats;

  Chores(Loop loop) {
    this.loop = loop;
    beat();
  }

  /** Until the copy is stopped. */
  void add(LocalReplica<?> copy) {
    copies.add(copy);
  }

  private void beat() {
    loop.after(BEAT_MS - Math.floorMod(loop.millis(), BEAT_MS), this::beat);
    copies.removeIf(LocalReplica::isStopped);
    boolean forAll = ++beats % BEATS_AT_REST == 0;
    for (LocalReplica<?> copy : copies) {
      if (forAll || copy.mayHaveChores()) {
        copy.takeBeat();
      }
    }
  }
}
