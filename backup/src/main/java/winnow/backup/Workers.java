package winnow.backup;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;

/** Blocking work on several threads. */
public final class Workers {
  /** How many partitions a transfer reads at once. */
  public static final int READERS = 16;

  private Workers() {}

  /** Runs the numbered tasks. After a failure it starts no more, waits for the rest, and throws. */
  public static void each(int tasks, int atOnce, IntConsumer task) {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    try (ExecutorService pool =
        Executors.newFixedThreadPool(atOnce, Thread.ofVirtual().factory())) {
      for (int i = 0; i < tasks; i++) {
        int number = i;
        pool.execute(
            () -> {
              try {
                if (failure.get() == null) {
                  task.accept(number);
                }
              } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
              }
            });
      }
    }
    switch (failure.get()) {
      case null -> {}
      case Error error -> throw error;
      case Throwable other -> throw (RuntimeException) other;
    }
  }
}
