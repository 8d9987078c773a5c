package winnow.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the steps of costly calls on one loop, after its other work. A step is what a fiber does
 * between two waits.
 *
 * <p>Steps run for about a millisecond in a row, or for as long as a single one takes. Then the
 * loop's other tasks get as much time again, if they want it. So the log and small calls wait for
 * one step at a time, and are sure of half of the loop, however many costly calls wait.
 */
final class LaneTurns {
  private static final long SLICE_NANOS = 1_000_000;

  /** While so many small reads wait among the loop's tasks, further ones count as costly. */
  private static final int MOST_SMALL_READS = 256;

  private final Loop loop;
  private final FairQueue<Runnable> steps = new FairQueue<>();
  private final AtomicInteger smallReads = new AtomicInteger();
  private boolean isTurnDue;
  private long restUntilNanos;

  LaneTurns(Loop loop) {
    this.loop = loop;
    restUntilNanos = loop.nanos();
  }

  Loop loop() {
    return loop;
  }

  /** From any thread. If this is true, {@link #smallReadBegins} must follow. */
  boolean tryAddSmallRead() {
    if (smallReads.incrementAndGet() <= MOST_SMALL_READS) {
      return true;
    }
    smallReads.decrementAndGet();
    return false;
  }

  void smallReadBegins() {
    smallReads.decrementAndGet();
  }

  /** On the loop. */
  void add(ServedCall call, Runnable step) {
    steps.add(call, step);
    if (!isTurnDue) {
      isTurnDue = true;
      loop.execute(this::takeTurn);
    }
  }

  private void takeTurn() {
    if (loop.nanos() >= restUntilNanos || !loop.hasTasks()) {
      runSlice();
    }
    isTurnDue = !steps.isEmpty();
    if (isTurnDue) {
      loop.execute(this::takeTurn);
    }
  }

  /** It runs no more steps than it found, so one that gives way does let the loop's tasks run. */
  private void runSlice() {
    loop.sendWhatWaits();
    long began = loop.nanos();
    long now = began;
    for (int left = steps.size(); left > 0 && now - began < SLICE_NANOS; left--) {
      FairQueue.Entry<Runnable> step = steps.take();
      step.item().run();
      long ended = loop.nanos();
      steps.spend(step.call(), 1 + ended - now);
      now = ended;
    }
    restUntilNanos = now + (now - began);
  }
}
