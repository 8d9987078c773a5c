package winnow.collector.rebuild;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.model.message.Request;
import winnow.replica.RefillCalls;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Retries;

/**
 * How a build calls the index copies. It is the one job in which every store talks to every
 * collector, often for the first time, and a copy that misses one call is useless. So calls go a
 * few at a time, and outlast a dial that fails.
 */
record Fanout(Loop loop, Network network, int callsAtOnce) {
  private static final Retries RETRIES = new Retries(6, _ -> 10_000, attempt -> attempt * 500L);

  /** In a fiber: works through the items in order, a few at a time. */
  <T> void forEach(List<T> items, Consumer<T> work) {
    forEach(items, callsAtOnce, work);
  }

  /** In a fiber: works on all the items together. */
  <T> void forAllAtOnce(List<T> items, Consumer<T> work) {
    forEach(items, items.size(), work);
  }

  /** In a fiber. The request must be harmless to repeat. */
  <R> R ask(String address, Request<R> request) {
    return RETRIES.ask(network, address, request);
  }

  /** In a fiber: asks for as long as the copy answers that it is busy. */
  void askUntilDone(String address, Request<RefillCalls.Progress> request) {
    for (boolean done = false; !done; ) {
      done = ask(address, request).done();
    }
  }

  private <T> void forEach(List<T> items, int atOnce, Consumer<T> work) {
    Iterator<T> next = items.iterator();
    Promise.awaitAll(
        Stream.generate(() -> loop.fork(() -> drain(next, work)))
            .limit(Math.min(atOnce, items.size()))
            .toList());
  }

  private static <T> boolean drain(Iterator<T> items, Consumer<T> work) {
    while (items.hasNext()) {
      work.accept(items.next());
    }
    return true;
  }
}
