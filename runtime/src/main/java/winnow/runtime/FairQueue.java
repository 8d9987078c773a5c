package winnow.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Calls that wait for something. The kind of call that has had the least of it goes next, so a
 * flood of one kind does not starve the others.
 *
 * <p>Within a kind, calls that hold memory go first, so that they give it back. Then the oldest
 * goes next, unless half of its time has passed. Those go last, and newest first: in a queue that
 * never empties, every call would otherwise begin just as its caller gives up. Abandoned calls come
 * out as soon as they are noticed, to be dropped.
 */
final class FairQueue<T> {
  record Entry<T>(ServedCall call, T item, long number) {}

  private static final Comparator<Entry<?>> OLDEST_FIRST =
      Comparator.<Entry<?>>comparingLong(it -> it.call().arrivedNanos)
          .thenComparingLong(Entry::number);

  private final Map<CallAdmission.Kind, Line> lines = new LinkedHashMap<>();
  private long added;
  private int size;

  /** What the kind that went last had spent by then. A kind saves up nothing while it is idle. */
  private long level;

  void add(ServedCall call, T item) {
    Line line = lines.computeIfAbsent(call.kind, _ -> new Line());
    line.spent = Math.max(line.spent, level);
    Entry<T> entry = new Entry<>(call, item, added++);
    if (call.workBytes > 0) {
      line.holding.add(entry);
    } else {
      line.timely.add(entry);
    }
    size++;
  }

  int size() {
    return size;
  }

  /** How many of this call's kind wait. */
  int countLike(ServedCall call) {
    Line line = lines.get(call.kind);
    return line == null ? 0 : line.holding.size() + line.timely.size() + line.late.size();
  }

  boolean isEmpty() {
    return size == 0;
  }

  @Nullable Entry<T> peek() {
    Entry<T> next = null;
    long leastSpent = Long.MAX_VALUE;
    for (Line line : lines.values()) {
      Entry<T> first = line.peek();
      if (first != null && first.call().isAbandoned()) {
        return first;
      }
      if (first != null && line.spent < leastSpent) {
        next = first;
        leastSpent = line.spent;
      }
    }
    return next;
  }

  /** The entry must be what {@link #peek} has just returned. */
  void remove(Entry<T> entry) {
    Line line = lineOf(entry.call());
    if (entry.equals(line.holding.peek())) {
      line.holding.remove();
    } else if (entry.equals(line.timely.peek())) {
      line.timely.remove();
    } else if (entry.equals(line.late.peekFirst())) {
      line.late.removeFirst();
    } else {
      line.late.removeLast();
    }
    if (!entry.call().isAbandoned()) {
      level = line.spent;
    }
    size--;
  }

  /** There must be one. */
  Entry<T> take() {
    Entry<T> next = Objects.requireNonNull(peek());
    remove(next);
    return next;
  }

  /** Notes what a call that has waited here has got. */
  void spend(ServedCall call, long amount) {
    lineOf(call).spent += amount;
  }

  private Line lineOf(ServedCall call) {
    return Objects.requireNonNull(lines.get(call.kind));
  }

  private final class Line {
    final ArrayDeque<Entry<T>> holding = new ArrayDeque<>();
    final PriorityQueue<Entry<T>> timely = new PriorityQueue<>(OLDEST_FIRST);
    final ArrayDeque<Entry<T>> late = new ArrayDeque<>();
    long spent;

    @Nullable Entry<T> peek() {
      while (!timely.isEmpty() && timely.element().call().isLate()) {
        late.add(timely.remove());
      }
      if (!late.isEmpty() && late.getFirst().call().isAbandoned()) {
        return late.getFirst();
      }
      if (!holding.isEmpty()) {
        return holding.peek();
      }
      return timely.isEmpty() ? late.peekLast() : timely.peek();
    }
  }
}
