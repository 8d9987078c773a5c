package winnow.testkit.editorial;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.graph.Session;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.OrphanWatch;
import winnow.testkit.measure.Phase;

/**
 * The editorial load. It is an open loop: commits fall due at a fixed rate whether or not earlier
 * ones were answered, each free editor takes the next, and latency counts from when it was due.
 */
public final class Editors implements AutoCloseable {
  private record Schedule(Pace pace, long start, AtomicLong turns) {
    long due(long turn) {
      return start + (long) (turn * 1e9 / pace.rate());
    }
  }

  private final Editor.Office office;
  private final CompletableFuture<Void> working;
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final long started = System.nanoTime();
  private volatile Schedule schedule;
  private volatile boolean stopped;

  /** A failure that is thrown again by {@link #close} would hide itself. */
  private volatile boolean thrown;

  public Editors(Session session, Library library, int count, Pace pace, RandomGenerator seeds) {
    office =
        new Editor.Office(
            session, library, new DelayQueue<>(), new Meter(), new OrphanWatch(session));
    var editors =
        seeds
            .longs(count)
            .mapToObj(seed -> new Editor(office, new SplittableRandom(seed)))
            .toList();
    Parallel.each(count, count, i -> editors.get(i).prepare());
    schedule = new Schedule(pace, System.nanoTime(), new AtomicLong());
    working =
        Parallel.start(
            () ->
                Parallel.each(
                    count + 1,
                    count + 1,
                    i -> repeat(i < count ? () -> work(editors.get(i)) : office.watch()::poll)));
  }

  /** Goes on at another pace. Commits that are overdue and not begun are dropped. */
  public void change(Pace pace) {
    schedule = new Schedule(pace, System.nanoTime(), new AtomicLong());
  }

  /** How long they have been at work. */
  public Duration age() {
    return Time.since(started);
  }

  public Meter meter() {
    return office.meter();
  }

  /** How long after their window's end the orphans went whose window ended in this phase. */
  public Histogram reclaimDelays(Phase phase) {
    Time.await(
        Time.PROMISE,
        () -> "orphans are still not reclaimed",
        () -> {
          throwIfFailed();
          return office.watch().isSettled(phase.end());
        });
    return office.watch().delays(phase.start(), phase.end());
  }

  /** Lets the editors work, but throws as soon as one of them fails. */
  public void runFor(Duration duration) {
    failure
        .handle((_, _) -> true)
        .completeOnTimeout(true, duration.toNanos(), TimeUnit.NANOSECONDS)
        .join();
    throwIfFailed();
  }

  public void throwIfFailed() {
    if (failure.isDone()) {
      thrown = true;
      Parallel.join(failure);
    }
  }

  /** Waits for the turns that are under way. Documents that are still detached stay so. */
  @Override
  public void close() {
    stopped = true;
    Parallel.join(working);
    office.orphans().forEach(orphan -> office.library().bury(orphan.document()));
    office.orphans().clear();
    if (!thrown) {
      throwIfFailed();
    }
  }

  private void repeat(Runnable step) {
    try {
      while (!stopped) {
        step.run();
      }
    } catch (RuntimeException e) {
      failure.completeExceptionally(e);
      stopped = true;
    }
  }

  private void work(Editor editor) {
    Schedule current = schedule;
    long due = current.due(current.turns().getAndIncrement());
    Time.sleepUntil(due);
    if (!stopped && current.equals(schedule)) {
      editor.takeTurn(due, current.pace());
      editor.prepare();
    }
  }
}
