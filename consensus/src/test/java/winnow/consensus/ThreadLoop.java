package winnow.consensus;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** A loop on the real clock that stops, and remembers why, when a task throws. */
final class ThreadLoop implements Loop {
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService workers = Executors.newCachedThreadPool();
  private final RandomGenerator random = new SplittableRandom(1);
  volatile Throwable failure;

  /** Reads the loop's state from another thread. */
  <T> T ask(Supplier<T> question) {
    if (thread.isShutdown()) {
      throw new Unavailable("stopped");
    }
    return CompletableFuture.supplyAsync(question, thread).orTimeout(60, TimeUnit.SECONDS).join();
  }

  void stop() {
    thread.shutdownNow();
    thread.close();
    workers.close();
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        if (failure == null) {
          task.run();
        }
      } catch (Throwable e) {
        failure = e;
      }
    };
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMicros() {
    return System.currentTimeMillis() * 1000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(guarded(task));
  }

  @Override
  public Timer after(long millis, Runnable task) {
    var timer = thread.schedule(guarded(task), millis, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    Promise<T> result = new Promise<>();
    workers.execute(
        () -> {
          try {
            T value = work.get();
            execute(() -> result.complete(value));
          } catch (RuntimeException e) {
            execute(() -> result.fail(e));
          }
        });
    return result;
  }
}
