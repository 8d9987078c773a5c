package winnow.gateway;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Supplier;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Lets a gateway's edits of one object go one at a time, in order of arrival. Of those that ran
 * together, all but one would have to start again. Only speed depends on it. A node's loops share
 * it.
 */
public final class EditQueues {
  private record Waiter(Loop loop, Promise<Boolean> turn) {}

  private final Map<Long, SequencedSet<Waiter>> queues = new HashMap<>();

  /** In a fiber. */
  <T> T inTurn(Loop loop, long id, long patienceMs, Supplier<T> work) {
    Waiter waiter = new Waiter(loop, new Promise<>());
    try {
      if (!joinAsFirst(id, waiter) && !waiter.turn().doneWithin(patienceMs)) {
        throw new Unavailable("too many edits wait for object " + id);
      }
      return work.get();
    } finally {
      leave(id, waiter);
    }
  }

  private synchronized boolean joinAsFirst(long id, Waiter waiter) {
    SequencedSet<Waiter> queue = queues.computeIfAbsent(id, _ -> new LinkedHashSet<>());
    queue.add(waiter);
    return queue.size() == 1;
  }

  private synchronized void leave(long id, Waiter waiter) {
    queues.computeIfPresent(
        id,
        (_, queue) -> {
          queue.remove(waiter);
          if (queue.isEmpty()) {
            return null;
          }
          Waiter first = queue.getFirst();
          first.loop().execute(() -> first.turn().complete(true));
          return queue;
        });
  }
}
