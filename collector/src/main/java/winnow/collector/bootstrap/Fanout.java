package winnow.collector.bootstrap;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * How a build calls the index copies. It is the one job in which every store talks to every
 * collector, often for the first time, and a copy that misses one call is useless. So calls go a
 * few at a time, and outlast a dial that fails.
 */
record Fanout(Loop loop, Network network) {
  private static final int AT_ONCE = 64;
  private static final int ATTEMPTS = 6;
  private static final long TIMEOUT_MS = 10_000;
  private static final long RETRY_MS = 500;

  /** In a fiber: works through the items in order, and returns when all are done. */
  <T> void forEach(List<T> items, Consumer<T> work) {
    Iterator<T> next = items.iterator();
    Promise.awaitAll(
        Stream.generate(() -> loop.fork(() -> drain(next, work)))
            .limit(Math.min(AT_ONCE, items.size()))
            .toList());
  }

  /** In a fiber. The request must be harmless to repeat. Throws the last attempt's Unavailable. */
  <R> R ask(String address, Request<R> request) {
    for (int attempt = 1; ; attempt++) {
      try {
        return network.call(address, request, TIMEOUT_MS).await();
      } catch (Unavailable e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        loop.sleep(RETRY_MS * attempt);
      }
    }
  }

  private static <T> boolean drain(Iterator<T> items, Consumer<T> work) {
    while (items.hasNext()) {
      work.accept(items.next());
    }
    return true;
  }
}
