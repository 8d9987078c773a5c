package winnow.platform;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * A loop on a thread of its own. Every fiber's wake-up is a task, so a task from the loop's own
 * thread costs only an append to a plain queue.
 */
final class ThreadLoop implements Loop {
  /** More blocking work than this waits its turn, so a slow disk cannot breed threads. */
  private static final int MOST_OFFLOADED = 64;

  private static final long LONGEST_WAIT_MS = TimeUnit.DAYS.toMillis(36_500);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long ORIGIN = System.nanoTime();

  /**
   * Waking costs more than most tasks, so a loop that gets many naps between turns instead: this
   * long, or twice as long if it gets twice as many.
   */
  private static final long NAP_NANOS = 250_000;

  private final Thread thread;
  private final Executor blocking;
  // Seeded from the system: nodes that start in the same instant must not draw the same numbers.
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final NavigableSet<Alarm> alarms = new TreeSet<>();
  private final Queue<Runnable> toOffload = new ArrayDeque<>();
  private final Handoffs handoffs = new Handoffs();
  private volatile boolean asleep;
  private volatile boolean stopped;
  private long alarmsSet;
  private int offloaded;
  private int arrivals;
  private long lastIdleAt;
  private long usualGapNanos;

  ThreadLoop(Thread.Builder threads, Executor blocking) {
    this.blocking = blocking;
    thread = threads.unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  /** Returns once the task at hand has ended. No other will run. */
  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  @Override
  public long nanos() {
    return System.nanoTime() - ORIGIN;
  }

  @Override
  public long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public void sendWhatWaits() {
    handoffs.wakeAll();
  }

  @Override
  public long wallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (isCurrent()) {
      emptyInbox();
      ready.add(task);
      return;
    }
    inbox.add(task);
    if (asleep) {
      asleep = false;
      LockSupport.unpark(thread);
    }
  }

  @Override
  public Timer after(long millis, Runnable task) {
    requireCurrent();
    long due = nanos() + TimeUnit.MILLISECONDS.toNanos(Math.clamp(millis, 0, LONGEST_WAIT_MS));
    Alarm alarm = new Alarm(due, alarmsSet++, task);
    alarms.add(alarm);
    return () -> alarms.remove(alarm);
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    requireCurrent();
    Promise<T> promise = new Promise<>();
    toOffload.add(
        () -> {
          try {
            T result = work.get();
            finishOffloaded(() -> promise.complete(result));
          } catch (RuntimeException e) {
            finishOffloaded(() -> promise.fail(e));
          }
        });
    offloadNext();
    return promise;
  }

  private void finishOffloaded(Runnable outcome) {
    execute(
        () -> {
          offloaded--;
          offloadNext();
          outcome.run();
        });
  }

  private void offloadNext() {
    if (offloaded < MOST_OFFLOADED && !toOffload.isEmpty()) {
      offloaded++;
      blocking.execute(toOffload.remove());
    }
  }

  private void run() {
    handoffs.adoptThisThread();
    while (!stopped) {
      emptyInbox();
      // Tasks that these add wait for the next turn, so busy fibers cannot starve the timers.
      for (int left = ready.size(); left > 0 && !stopped; left--) {
        ready.remove().run();
        handoffs.wakeIfOverdue();
      }
      ringAlarms();
      if (ready.isEmpty()) {
        sendWhatWaits();
        napIfBusy();
        waitForWork();
      }
    }
    sendWhatWaits();
  }

  private void emptyInbox() {
    for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
      ready.add(task);
      arrivals++;
    }
  }

  private void ringAlarms() {
    long now = nanos();
    while (!alarms.isEmpty() && alarms.first().due < now) {
      alarms.removeFirst().task.run();
    }
  }

  /** Nothing wakes it from a nap. A lone chain of calls slows to below busy, and so gets few. */
  private void napIfBusy() {
    long now = nanos();
    long awake = Math.min(now - lastIdleAt, 16 * NAP_NANOS);
    usualGapNanos += (awake / Math.max(1, arrivals) - usualGapNanos) / 8;
    arrivals = 0;
    lastIdleAt = now;
    if (usualGapNanos < NAP_NANOS && inbox.isEmpty()) {
      LockSupport.parkNanos(this, usualGapNanos < NAP_NANOS / 2 ? 2 * NAP_NANOS : NAP_NANOS);
    }
  }

  /** A producer adds and then reads the flag; this sets the flag and then looks. One sees both. */
  private void waitForWork() {
    asleep = true;
    if (inbox.isEmpty() && !stopped) {
      LockSupport.parkNanos(this, alarms.isEmpty() ? Long.MAX_VALUE : alarms.first().due - nanos());
    }
    asleep = false;
  }

  private boolean isCurrent() {
    return thread.equals(Thread.currentThread());
  }

  private void requireCurrent() {
    if (!isCurrent()) {
      throw new IllegalStateException(
          "loop " + thread.getName() + " was used from thread " + Thread.currentThread().getName());
    }
  }

  private record Alarm(long due, long number, Runnable task) implements Comparable<Alarm> {
    @Override
    public int compareTo(Alarm other) {
      return due != other.due ? Long.compare(due, other.due) : Long.compare(number, other.number);
    }
  }
}
