package winnow.collector.rebuild;

import java.util.List;
import java.util.function.Supplier;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Work that one caller asks for in numbered turns, and that may take far longer than a call. The
 * caller repeats each request until it is answered; the work is done once.
 */
final class DeduplicatedWork<R> {
  private static final long ANSWER_MS = 2_000;

  private final Loop loop;
  private long current;
  private Promise<R> result = new Promise<>();

  DeduplicatedWork(Loop loop) {
    this.loop = loop;
  }

  /** In a fiber. Numbers start at 1. The list is empty while the work goes on. */
  List<R> attend(long number, Supplier<R> work) {
    if (number < current) {
      throw new Unavailable("a later request has come since");
    }
    if (number > current) {
      current = number;
      result = loop.fork(work);
    }
    Promise<R> own = result;
    return own.doneWithin(ANSWER_MS) ? List.of(own.await()) : List.of();
  }
}
