package winnow.gateway;

import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import winnow.runtime.Promise;

/**
 * Bounds what one request brings from the stores into the gateway. Partitions are first asked all
 * at once, each for an even share. Those that need more are asked again, one at a time, for what is
 * left.
 */
public final class Allowance {
  /** The size of an answer that the store withheld or cut short. */
  public static final long EXCEEDED = Long.MAX_VALUE;

  private final long share;
  private final Supplier<Refusal> refusal;
  private long left;
  private Promise<Boolean> lastTurn = Promise.of(true);

  public Allowance(long total, int shares, Supplier<Refusal> refusal) {
    this.share = total / shares;
    this.refusal = refusal;
    left = total;
  }

  /** In a fiber: one partition's answer. Throws the refusal once the total is passed. */
  public <T> T fetch(LongFunction<T> askWithin, ToLongFunction<T> sizeOf) {
    T answer = askWithin.apply(share);
    if (sizeOf.applyAsLong(answer) != EXCEEDED) {
      return spend(answer, sizeOf);
    }
    Promise<Boolean> previous = lastTurn;
    Promise<Boolean> mine = new Promise<>();
    lastTurn = mine;
    previous.await();
    try {
      return spend(askWithin.apply(left), sizeOf);
    } finally {
      mine.complete(true);
    }
  }

  private <T> T spend(T answer, ToLongFunction<T> sizeOf) {
    long size = sizeOf.applyAsLong(answer);
    if (size > left) {
      left = 0;
      throw refusal.get();
    }
    left -= size;
    return answer;
  }
}
