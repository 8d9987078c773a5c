package winnow.suite;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Says when another fork on real time may start. The usual ones are few enough for the heaviest
 * tests, but most tests only wait for a small cluster. So spare places are given out, one at a
 * time, while the cores are idle. See journal/tests-side-by-side.md.
 */
final class Places {
  /** Leaves room for the moments at which several tests start nodes together. */
  private static final double MOST_LOAD = 0.6;

  private final Semaphore usual;
  private final Semaphore spare;
  private final Duration watch;
  private final DoubleSupplier load;

  /**
   * @param watch how long the cores must have been idle
   * @param load the busy share of all cores since its last call, or below 0 if that is not known
   */
  Places(int usual, int most, Duration watch, DoubleSupplier load) {
    this.usual = new Semaphore(usual);
    this.spare = new Semaphore(most - usual);
    this.watch = watch;
    this.load = load;
  }

  /** Waits for a place, and returns what gives it back. Only one thread may call it. */
  Runnable take() throws InterruptedException {
    // This figure is from before the last fork started.
    var _ = load.getAsDouble();
    while (!usual.tryAcquire(watch.toMillis(), TimeUnit.MILLISECONDS)) {
      double busy = load.getAsDouble();
      if (busy >= 0 && busy < MOST_LOAD && spare.tryAcquire()) {
        return spare::release;
      }
    }
    return usual::release;
  }
}
