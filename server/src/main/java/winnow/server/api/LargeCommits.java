package winnow.server.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import winnow.database.ledger.CommitMemory;
import winnow.v1.CommitRequest;
import winnow.v1.Write;

/**
 * Bounds the large commits that a gateway works on. The {@link Budget} counts bytes as they were
 * sent, and a reference that came as one byte takes eight in each copy.
 */
final class LargeCommits {
  /** Lighter commits are bounded by the number of calls. */
  private static final long COUNTED_BYTES = 16 << 10;

  private final long heapBytes;
  private final CommitMemory memory = new CommitMemory();

  LargeCommits(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Does the commit's work if there is memory for it, and otherwise throws a {@link Rejection}. */
  <T> CompletableFuture<T> admit(CommitRequest request, Supplier<CompletableFuture<T>> work) {
    long bytes = 0;
    for (Write write : request.getWritesList()) {
      bytes += write.getData().size() + (long) Long.BYTES * write.getRefsCount();
    }
    CommitMemory.Size size = new CommitMemory.Size(bytes, 0, request.getWritesCount());
    long weight = size.weight();
    if (weight < COUNTED_BYTES) {
      return work.get();
    }
    String excess = CommitMemory.excess(() -> size, "this gateway", heapBytes);
    if (!excess.isEmpty()) {
      throw Rejection.tooLarge(excess);
    }
    take(weight);
    return CompletableFuture.completedFuture(work)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> giveBack(weight));
  }

  private synchronized void take(long weight) {
    if (!memory.take(weight, heapBytes)) {
      throw Rejection.unavailable("the gateway has no memory for more large commits");
    }
  }

  private synchronized void giveBack(long weight) {
    memory.giveBack(weight);
  }
}
