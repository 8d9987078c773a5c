package winnow.server.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Threads for converting bulky messages, which would stall a loop that others share. */
public final class Bulk implements AutoCloseable {
  /** Its queue is bounded by the {@link Budget}. */
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8),
          Thread.ofPlatform().name("api-bulk-", 0).daemon().factory());

  /** Does the work now if it concerns few bytes, and otherwise on another thread. */
  public <T> CompletableFuture<T> convert(long bytes, Supplier<T> work) {
    return begin(bytes, () -> CompletableFuture.completedFuture(work.get()));
  }

  /** The same, for work that goes on after its conversion. */
  <T> CompletableFuture<T> begin(long bytes, Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.completedFuture(work)
        .thenComposeAsync(Supplier::get, bytes > Budget.BULKY_BYTES ? threads : Runnable::run);
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
