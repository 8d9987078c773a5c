package winnow.collector.search;

import java.util.ArrayDeque;
import java.util.Queue;
import winnow.model.IdSet;

/**
 * The references along which a flood has yet to enter one partition. They stay packed until their
 * turn, and are then sorted many at a time, so that those to one block are followed together.
 */
final class EdgeQueue {
  private static final int REQUESTS_A_SORT = 8;

  private final int partition;
  private final Queue<Edges> waiting = new ArrayDeque<>();
  private long size;

  /** Each is one request's worth. They go before those that wait. */
  private final Queue<Edges> sorted = new ArrayDeque<>();

  EdgeQueue(int partition) {
    this.partition = partition;
  }

  void add(Edges edges) {
    waiting.add(edges);
    size += edges.count();
  }

  long size() {
    return size;
  }

  /** Removes and returns up to so many, in the order of their referents. */
  Edges take(int most) {
    if (sorted.isEmpty() && !waiting.isEmpty()) {
      var all = new Edges.Unpacked();
      while (!waiting.isEmpty() && all.size() < (long) REQUESTS_A_SORT * most) {
        waiting.remove().addTo(all);
      }
      all.sort();
      for (int from = 0; from < all.size(); from += most) {
        sorted.add(all.pack(partition, from, Math.min(all.size(), from + most)));
      }
    }
    Edges next = sorted.isEmpty() ? new Edges(partition, 0, new byte[0]) : sorted.remove();
    size -= next.count();
    return next;
  }

  /** Removes all, and adds their referents to the set. */
  void drainTo(IdSet referents) {
    while (size > 0) {
      var some = new Edges.Unpacked();
      take(Short.MAX_VALUE).addTo(some);
      some.referents.forEach(referents::add);
    }
  }
}
