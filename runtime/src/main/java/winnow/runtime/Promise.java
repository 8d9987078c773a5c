package winnow.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A result that comes later. It belongs to one loop, and only its first outcome counts. */
public final class Promise<T> {
  private @Nullable T value;
  private @Nullable RuntimeException failure;
  private @Nullable List<Runnable> listeners;

  public static <T> Promise<T> of(T value) {
    Promise<T> promise = new Promise<>();
    promise.complete(value);
    return promise;
  }

  /** In a fiber: every result, in order. Throws the first failure in that order. */
  public static <T> List<T> awaitAll(Collection<Promise<T>> promises) {
    List<T> results = new ArrayList<>(promises.size());
    for (Promise<T> promise : promises) {
      results.add(promise.await());
    }
    return results;
  }

  public void complete(T result) {
    if (!isDone()) {
      value = result;
      tellListeners();
    }
  }

  public void fail(RuntimeException cause) {
    if (!isDone()) {
      failure = cause;
      tellListeners();
    }
  }

  public boolean isDone() {
    return value != null || failure != null;
  }

  public boolean succeeded() {
    return value != null;
  }

  /** Runs the listener as part of completing, or now if that has happened. It must not wait. */
  public void whenDone(Runnable listener) {
    if (isDone()) {
      listener.run();
      return;
    }
    if (listeners == null) {
      listeners = new ArrayList<>(2);
    }
    listeners.add(listener);
  }

  /**
   * Returns the result or throws the failure. Unless the promise is done, only a fiber may call.
   */
  public T await() {
    if (!isDone()) {
      whenDone(Fiber.current()::wake);
      Fiber.park();
    }
    if (failure != null) {
      throw failure;
    }
    return Objects.requireNonNull(value);
  }

  /** In a fiber: waits at most so long, and returns whether the promise is done. */
  public boolean doneWithin(long millis) {
    if (!isDone()) {
      Promise<Boolean> either = new Promise<>();
      Runnable wake = () -> either.complete(true);
      Loop.Timer timer = Fiber.current().loop().after(millis, wake);
      whenDone(wake);
      either.await();
      timer.cancel();
      if (listeners != null) {
        // A promise that stays open for months may be waited on many times a second.
        listeners.remove(wake);
      }
    }
    return isDone();
  }

  private void tellListeners() {
    List<Runnable> waiting = listeners;
    listeners = null;
    if (waiting != null) {
      waiting.forEach(Runnable::run);
    }
  }
}
