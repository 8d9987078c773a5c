package winnow.client;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import winnow.v1.IdsReply;

/** Hands out ids one at a time, and fetches the next block while half of this one is left. */
final class IdSupply {
  private static final int BLOCK = 4_096;

  private final IntFunction<CompletableFuture<IdsReply>> allocate;
  private long next;
  private long end;
  private @Nullable CompletableFuture<IdsReply> coming;

  IdSupply(IntFunction<CompletableFuture<IdsReply>> allocate) {
    this.allocate = allocate;
  }

  synchronized CompletableFuture<Long> next() {
    if (coming != null && coming.isCompletedExceptionally()) {
      coming = null;
    }
    if (coming == null && end - next <= BLOCK / 2) {
      coming = allocate.apply(BLOCK);
    }
    if (next == end) {
      CompletableFuture<IdsReply> awaited = Objects.requireNonNull(coming);
      if (!awaited.isDone() || awaited.isCompletedExceptionally()) {
        return awaited.thenCompose(block -> next());
      }
      IdsReply block = awaited.join();
      next = block.getFirst();
      end = next + block.getCount();
      coming = null;
    }
    return CompletableFuture.completedFuture(next++);
  }
}
