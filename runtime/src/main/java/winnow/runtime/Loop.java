package winnow.runtime;

import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One thread of deciding code, with its clock and its randomness.
 *
 * <p>Tasks run one at a time, so state that belongs to a loop needs no lock. A task that throws
 * stops the node. Only {@link #execute} and {@link #spawn} may be called from other threads.
 */
public interface Loop extends Executor {
  /** A task that has not run yet. */
  interface Timer {
    void cancel();
  }

  /** Monotonic, from an arbitrary origin that the loops of one node share. */
  long nanos();

  /** May jump either way. It only keeps TIDs close to the time of day. */
  long wallMicros();

  RandomGenerator random();

  /** Runs the task after those already waiting. */
  @Override
  void execute(Runnable task);

  Timer after(long millis, Runnable task);

  /**
   * Runs blocking work, such as an fsync, on another thread. The work must not touch the loop's
   * state. The promise completes on this loop, and fails with whatever the work throws.
   */
  <T> Promise<T> offload(Supplier<T> work);

  /** On the loop: how long its thread has run, without the time that it waited for a core. */
  default long cpuNanos() {
    return nanos();
  }

  /** On the loop, before a long task: messages may otherwise wait until the loop has no more. */
  default void sendWhatWaits() {}

  /** On the loop: whether other tasks wait to run. */
  default boolean hasTasks() {
    return false;
  }

  /** On the loop's thread: runs the task as {@link #execute} would, but at once. */
  default void runNow(Runnable task) {
    task.run();
  }

  default long millis() {
    return Math.floorDiv(nanos(), 1_000_000);
  }

  /** Starts a fiber: a task that may wait, letting the loop's other tasks run meanwhile. */
  default void spawn(Runnable body) {
    new Fiber(this, body).wake();
  }

  /** Starts a fiber whose result, or {@link Unavailable}, can be awaited. */
  default <T> Promise<T> fork(Supplier<T> body) {
    Promise<T> result = new Promise<>();
    spawn(
        () -> {
          try {
            result.complete(body.get());
          } catch (Unavailable e) {
            result.fail(e);
          }
        });
    return result;
  }

  /** Like {@link #offload}, for work that has no result. */
  default Promise<Boolean> startOffloaded(Runnable work) {
    return offload(
        () -> {
          work.run();
          return true;
        });
  }

  /** In a fiber: waits for blocking work that has no result. */
  default void awaitOffloaded(Runnable work) {
    startOffloaded(work).await();
  }

  /** In a fiber: waits. */
  default void sleep(long millis) {
    Fiber fiber = Fiber.current();
    after(millis, fiber::wake);
    Fiber.park();
  }

  /** In a fiber: lets the tasks that are waiting run first. Long computations call it often. */
  default void giveWay() {
    Fiber.current().wake();
    Fiber.park();
    sendWhatWaits();
  }

  /** How late a timer may ring on purpose, if the loop has nothing else to do. */
  default long timerSlackMs() {
    return 0;
  }

  /**
   * Runs the body in a fiber for ever, with a pause between turns. A turn may end in Unavailable.
   */
  default void repeat(long pauseMillis, Runnable body) {
    spawn(
        () -> {
          while (true) {
            try {
              body.run();
            } catch (Unavailable e) {
              // The next turn is the retry.
            }
            pauseBetweenTurns(pauseMillis);
          }
        });
  }

  /** In a fiber: the pause of {@link #repeat}, which a loop may shorten. */
  default void pauseBetweenTurns(long millis) {
    sleep(millis);
  }
}
