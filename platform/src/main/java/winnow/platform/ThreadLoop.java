package winnow.platform;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** A loop on a thread of its own. */
final class ThreadLoop extends QueuedLoop {
  /**
   * Waking costs more than most tasks, so a loop that gets many naps between turns instead: this
   * long, or twice as long if it gets twice as many.
   */
  private static final long NAP_NANOS = 250_000;

  private final Thread thread;
  private volatile boolean asleep;
  private long lastIdleAt;
  private long usualGapNanos;

  ThreadLoop(Thread.Builder threads, Executor blocking) {
    super(blocking);
    thread = threads.unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  @Override
  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  @Override
  boolean isCurrent() {
    return thread.equals(Thread.currentThread());
  }

  @Override
  void wake() {
    if (asleep) {
      asleep = false;
      LockSupport.unpark(thread);
    }
  }

  private void run() {
    handoffs.adoptThisThread();
    while (!stopped) {
      if (!runTurn()) {
        sendWhatWaits();
        napIfBusy();
        waitForWork();
      }
    }
    sendWhatWaits();
  }

  /** Nothing wakes it from a nap. A lone chain of calls slows to below busy, and so gets few. */
  private void napIfBusy() {
    long now = nanos();
    long awake = Math.min(now - lastIdleAt, 16 * NAP_NANOS);
    usualGapNanos += (awake / Math.max(1, arrivals) - usualGapNanos) / 8;
    arrivals = 0;
    lastIdleAt = now;
    if (usualGapNanos < NAP_NANOS && !hasTasks()) {
      LockSupport.parkNanos(this, usualGapNanos < NAP_NANOS / 2 ? 2 * NAP_NANOS : NAP_NANOS);
    }
  }

  /** A producer adds and then reads the flag; this sets the flag and then looks. One sees both. */
  private void waitForWork() {
    asleep = true;
    if (!hasTasks() && !stopped) {
      LockSupport.parkNanos(this, nextAlarm() - nanos());
    }
    asleep = false;
  }

  @Override
  public String toString() {
    return thread.getName();
  }
}
