package winnow.collector.reading;

import com.google.common.base.Ascii;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * The failures of one kind of work in one partition. A few are normal. Those that go on are logged
 * as a warning, at most once a minute, and are offered to the status.
 */
public final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);

  private static final int LASTING_FAILURES = 3;
  private static final long LASTING_MS = 10_000;
  private static final long WARN_EVERY_MS = 60_000;
  private static final int MOST_CHARS = 200;

  /** Failures have ended once none has come for longer than any call waits. */
  private static final long QUIET_MS = IndexClient.BACKGROUND_TIMEOUT_MS + LASTING_MS;

  private final Replica replica;
  private final String work;
  private String cause = "";
  private long failures;
  private long firstMs;
  private long lastMs;
  private long nextWarningMs = Long.MIN_VALUE;

  /**
   * @param work such as "judging"
   */
  public FailureLog(Replica replica, String work) {
    this.replica = replica;
    this.work = work;
  }

  public void add(Unavailable failure) {
    LOG.debug("{} in partition {} failed: {}", work, replica.partition(), failure.getMessage());
    long now = replica.loop().millis();
    if (hasEnded()) {
      failures = 0;
      firstMs = now;
    }
    failures++;
    lastMs = now;
    cause = Ascii.truncate(failure.getMessage(), MOST_CHARS, "...");
    if (lastingCause().isPresent() && now >= nextWarningMs) {
      nextWarningMs = now + WARN_EVERY_MS;
      replica.counters().get("failures_warned_of").increment();
      LOG.warn(
          "{} in index partition {} has met {} failures in {} s, and goes on trying. The last: {}",
          work,
          replica.partition(),
          failures,
          (now - firstMs) / 1_000,
          cause);
    }
  }

  /** The same work, for a loop that only tries again after a failure. */
  public Runnable watching(Runnable turn) {
    return () -> {
      try {
        turn.run();
      } catch (Unavailable e) {
        add(e);
      }
    };
  }

  /** The work has got past what failed. */
  public void clear() {
    failures = 0;
  }

  /** The latest failure, if they have gone on for some time and have not ended. */
  public Optional<String> lastingCause() {
    boolean lasts = isFailing() && lastMs - firstMs >= LASTING_MS;
    return lasts ? Optional.of(cause) : Optional.empty();
  }

  /** Whether failures are repeating, though perhaps not yet for long. */
  public boolean isFailing() {
    return !hasEnded() && failures >= LASTING_FAILURES;
  }

  private boolean hasEnded() {
    return failures == 0 || replica.loop().millis() - lastMs > QUIET_MS;
  }
}
