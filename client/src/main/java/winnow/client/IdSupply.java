package winnow.client;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import winnow.v1.IdsReply;

/** Hands out ids one at a time, and fetches the next block while half of this one is left. */
final class IdSupply {
  private static final int BLOCK = 4_096;

  private final IntFunction<CompletableFuture<IdsReply>> allocate;
  private final Duration timeout;
  private long next;
  private long end;
  private @Nullable CompletableFuture<IdsReply> coming;

  IdSupply(IntFunction<CompletableFuture<IdsReply>> allocate, Duration timeout) {
    this.allocate = allocate;
    this.timeout = timeout;
  }

  /**
   * A fetch that an earlier caller began fails at that caller's timeout, so this one tries again.
   */
  synchronized CompletableFuture<Long> next() {
    boolean waitsForEarlierFetch = next == end && coming != null && !coming.isDone();
    if (!waitsForEarlierFetch) {
      return take();
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return take().exceptionallyCompose(failure -> takeBy(deadlineNanos, failure));
  }

  private CompletableFuture<Long> takeBy(long deadlineNanos, Throwable earlierFailure) {
    CompletableFuture<Long> id = take();
    CompletableFuture.delayedExecutor(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
        .execute(() -> id.completeExceptionally(earlierFailure));
    return id;
  }

  private synchronized CompletableFuture<Long> take() {
    if (coming != null && coming.isCompletedExceptionally()) {
      coming = null;
    }
    if (coming == null && end - next <= BLOCK / 2) {
      coming = allocate.apply(BLOCK);
    }
    if (next == end) {
      CompletableFuture<IdsReply> awaited = Objects.requireNonNull(coming);
      if (!awaited.isDone() || awaited.isCompletedExceptionally()) {
        return awaited.thenCompose(block -> take());
      }
      IdsReply block = awaited.join();
      next = block.getFirst();
      end = next + block.getCount();
      coming = null;
    }
    return CompletableFuture.completedFuture(next++);
  }
}
