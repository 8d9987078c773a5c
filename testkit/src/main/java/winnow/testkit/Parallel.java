package winnow.testkit;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Blocking work on virtual threads. */
public final class Parallel {
  private Parallel() {}

  /** Runs the tasks numbered below {@code count}, and throws the first failure. */
  public static void each(int count, int atOnce, IntConsumer task) {
    var next = new AtomicInteger();
    Runnable worker =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
              task.accept(i);
            }
          } finally {
            next.set(count);
          }
        };
    var workers = Stream.generate(() -> start(worker)).limit(atOnce).toList();
    join(CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new)));
  }

  public static CompletableFuture<Void> start(Runnable work) {
    return CompletableFuture.runAsync(work, Thread::startVirtualThread);
  }

  /** Waits for the work, and throws what it threw. */
  public static <T> T join(CompletableFuture<T> work) {
    try {
      return work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
