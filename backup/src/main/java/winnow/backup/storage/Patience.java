package winnow.backup.storage;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Repeats one server's calls through an outage, so that hours of work are not lost to it. A server
 * that has never answered gets no patience, since its address may be mistyped. Thread-safe.
 */
public final class Patience {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final double NOTES_A_SECOND = 0.1;

  private final Duration longest;
  private final Consumer<String> notes;
  private final RateLimiter mayNote = RateLimiter.create(NOTES_A_SECOND);
  private volatile boolean hasAnswered;

  /** {@code longest} is for each call. */
  public Patience(Duration longest, Consumer<String> notes) {
    this.longest = longest;
    this.notes = notes;
  }

  <T> T with(Supplier<T> call) {
    long began = System.nanoTime();
    while (true) {
      try {
        T answer = call.get();
        hasAnswered = true;
        return answer;
      } catch (StorageFailure e) {
        Duration waited = Duration.ofNanos(System.nanoTime() - began);
        if (!e.isOutage() || !hasAnswered || waited.compareTo(longest) >= 0) {
          throw e;
        }
        if (mayNote.tryAcquire()) {
          notes.accept("Trying again, because it " + e.getMessage() + ".");
        }
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }
}
