package winnow.platform;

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
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * A real loop's tasks and timers, whatever thread runs them. Every fiber's wake-up is a task, so a
 * task from the loop's own thread costs only an append to a plain queue.
 */
abstract sealed class QueuedLoop implements Loop permits ThreadLoop, SocketLoop {
  /** More blocking work than this waits its turn, so a slow disk cannot breed threads. */
  private static final int MOST_OFFLOADED = 64;

  private static final long LONGEST_WAIT_MS = TimeUnit.DAYS.toMillis(36_500);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final TimerGrid GRID = TimerGrid.OF_THIS_JVM;
  private static final long ORIGIN = System.nanoTime();

  private final Executor blocking;
  // Seeded from the system: nodes that start in the same instant must not draw the same numbers.
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final NavigableSet<Alarm> alarms = new TreeSet<>();

  /** Those of the alarms that cannot wait for the grid. */
  private final NavigableSet<Alarm> hurried = new TreeSet<>();

  private final Queue<Runnable> toOffload = new ArrayDeque<>();
  final Handoffs handoffs = new Handoffs();
  volatile boolean stopped;
  private long alarmsSet;
  private int offloaded;

  /** Tasks that have come from other threads. */
  int arrivals;

  QueuedLoop(Executor blocking) {
    this.blocking = blocking;
  }

  /** Returns once the task at hand has ended. No other will run. */
  abstract void stop();

  abstract boolean isCurrent();

  /** A task has been added, on any thread, so a turn must follow. */
  abstract void wake();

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
    } else {
      inbox.add(task);
    }
    wake();
  }

  @Override
  public Timer after(long millis, Runnable task) {
    requireCurrent();
    long due = nanos() + TimeUnit.MILLISECONDS.toNanos(Math.clamp(millis, 0, LONGEST_WAIT_MS));
    Alarm alarm = new Alarm(due, alarmsSet++, task);
    alarms.add(alarm);
    if (GRID.mustHurry(millis)) {
      hurried.add(alarm);
    }
    return () -> remove(alarm);
  }

  @Override
  public long timerSlackMs() {
    return GRID.spacingMs();
  }

  private void remove(Alarm alarm) {
    alarms.remove(alarm);
    hurried.remove(alarm);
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

  /**
   * Runs the tasks that wait and the timers that are due. Returns whether those have added more.
   */
  final boolean runTurn() {
    emptyInbox();
    // Tasks that these add wait for the next turn, so busy fibers cannot starve the timers.
    for (int left = ready.size(); left > 0 && !stopped; left--) {
      ready.remove().run();
      handoffs.wakeIfOverdue();
    }
    ringAlarms();
    return !ready.isEmpty();
  }

  @Override
  public final boolean hasTasks() {
    return !inbox.isEmpty() || !ready.isEmpty();
  }

  /** When the next timer must ring, or the largest long. */
  final long nextAlarm() {
    long latest = alarms.isEmpty() ? Long.MAX_VALUE : GRID.latest(alarms.first().due);
    return hurried.isEmpty() ? latest : Math.min(latest, hurried.first().due);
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
      Alarm alarm = alarms.removeFirst();
      hurried.remove(alarm);
      alarm.task.run();
    }
  }

  private void requireCurrent() {
    if (!isCurrent()) {
      throw new IllegalStateException(
          "loop " + this + " was used from thread " + Thread.currentThread().getName());
    }
  }

  private record Alarm(long due, long number, Runnable task) implements Comparable<Alarm> {
    @Override
    public int compareTo(Alarm other) {
      return due != other.due ? Long.compare(due, other.due) : Long.compare(number, other.number);
    }
  }
}
