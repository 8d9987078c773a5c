package winnow.runtime;

import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import winnow.model.message.Request;

/**
 * How hard a caller tries to get an answer from one node.
 *
 * @param timeoutMs for each attempt, by its number from 1
 * @param pauseMs after each failed attempt, by the same number
 */
public record Retries(int attempts, IntToLongFunction timeoutMs, IntToLongFunction pauseMs) {
  /** In a fiber. The request must be harmless to repeat. Throws the last attempt's Unavailable. */
  public <R> R ask(Network network, String address, Request<R> request) {
    for (int attempt = 1; ; attempt++) {
      try {
        return network.call(address, request, timeoutMs.applyAsLong(attempt)).await();
      } catch (Unavailable e) {
        if (attempt >= attempts) {
          throw e;
        }
      }
      long pause = pauseMs.applyAsLong(attempt);
      if (pause > 0) {
        Fiber.current().loop().sleep(pause);
      }
    }
  }

  /** In a fiber of {@code loop}: repeats the call for as long as it throws {@link Unavailable}. */
  public static <R> R untilAnswered(Loop loop, long pauseMs, Supplier<R> call) {
    while (true) {
      try {
        return call.get();
      } catch (Unavailable _) {
        loop.sleep(pauseMs);
      }
    }
  }
}
