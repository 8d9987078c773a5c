package winnow.store;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.runtime.ServedCall;

/**
 * The way by which a store comes to decode references or read bodies: it measures them from their
 * headers, waits until the node has room, and only then builds them.
 */
public final class Metering {
  /** An answer is held as it was read, in the encoder's growing buffer, and as it is sent. */
  public static final int COPIES = 4;

  /**
   * Work whose headers have been looked up. It is run with no wait in between, or not at all.
   *
   * @param bytes of the bodies and references that it builds, counted as the limits do
   */
  public record Job<T>(long bytes, Supplier<T> work) {
    /** For a result that is known from the headers alone. */
    public static <T> Job<T> of(T result) {
      return new Job<>(0, () -> result);
    }
  }

  private record Attempt<T>(@Nullable T result, long neededBytes) {}

  private final Replica replica;
  private final long smallBytes;

  /** A job of up to {@code smallBytes} does not wait. */
  Metering(Replica replica, long smallBytes) {
    this.replica = replica;
    this.smallBytes = smallBytes;
  }

  /** In a fiber. Anything may change or be freed during a wait, so it then looks up again. */
  public <T> T run(MemoryUse use, Supplier<Job<T>> lookUp) {
    return run(use, smallBytes, lookUp);
  }

  /** In a fiber: the same, for a job that is usually this large, which saves a look-up. */
  public <T> T run(MemoryUse use, long expectedBytes, Supplier<Job<T>> lookUp) {
    Attempt<T> attempt = attempt(use, expectedBytes, lookUp);
    // An object that keeps growing must not keep its reader waiting.
    for (long slack = 0; attempt.result() == null; slack = attempt.neededBytes() / 4) {
      attempt = attempt(use, attempt.neededBytes() + slack, lookUp);
    }
    return attempt.result();
  }

  private <T> Attempt<T> attempt(MemoryUse use, long bytes, Supplier<Job<T>> lookUp) {
    ServedCall.requireCaller();
    return bytes <= smallBytes
        ? runIfWithin(smallBytes, lookUp.get())
        : replica.withMemory(use, COPIES * bytes, () -> runIfWithin(bytes, lookUp.get()));
  }

  private static <T> Attempt<T> runIfWithin(long bytes, Job<T> job) {
    return new Attempt<>(job.bytes() <= bytes ? job.work().get() : null, job.bytes());
  }
}
