package winnow.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Loop;

/** Virtual time, and the choice of which loop runs next. */
final class Scheduler {
  static final long MICRO = 1_000;
  static final long MILLI = 1_000_000;

  /** Tasks take time, so a fiber that only gives way cannot stop the clock. */
  private static final long TASK_NANOS = MICRO;

  static final class Event implements Loop.Timer, Comparable<Event> {
    private final long at;
    private final long order;
    private @Nullable Runnable task;

    private Event(long at, long order, Runnable task) {
      this.at = at;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final RandomGenerator random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<SeededLoop> ready = new ArrayList<>();
  private long now;
  private long scheduled;
  private long steps;
  private long fingerprint;

  Scheduler(RandomGenerator random) {
    this.random = random;
  }

  long now() {
    return now;
  }

  long steps() {
    return steps;
  }

  long fingerprint() {
    return fingerprint;
  }

  Event after(long nanos, Runnable task) {
    Event event = new Event(now + Math.max(0, nanos), scheduled++, task);
    events.add(event);
    return event;
  }

  /** Gives the loop one turn. */
  void offer(SeededLoop loop) {
    ready.add(loop);
  }

  boolean run(BooleanSupplier done, long limitNanos) {
    long end = now + limitNanos;
    while (!done.getAsBoolean()) {
      Event next = events.peek();
      if (now > end) {
        return false;
      } else if (!ready.isEmpty() && (next == null || next.at > now)) {
        runAnyLoop();
      } else if (next == null || next.at > end) {
        now = end;
        return false;
      } else {
        fire(events.remove());
      }
    }
    return true;
  }

  private void fire(Event event) {
    if (event.task != null) {
      now = Math.max(now, event.at);
      event.task.run();
    }
  }

  private void runAnyLoop() {
    Collections.swap(ready, random.nextInt(ready.size()), ready.size() - 1);
    now += TASK_NANOS;
    steps++;
    fingerprint = 31 * fingerprint + now;
    ready.removeLast().takeTurn();
  }
}
