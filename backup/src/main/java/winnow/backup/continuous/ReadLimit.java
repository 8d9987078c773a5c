package winnow.backup.continuous;

import com.google.common.util.concurrent.RateLimiter;

/** Bounds the bytes a second that all of a process's scans read from the stores. Thread-safe. */
public final class ReadLimit {
  public static final ReadLimit NONE = new ReadLimit(Double.POSITIVE_INFINITY);

  private final RateLimiter bytes;

  public ReadLimit(double bytesASecond) {
    bytes = RateLimiter.create(bytesASecond);
  }

  /** Waits until so many bytes are allowed. {@code goOn} is run meanwhile, and may throw. */
  void pay(long count, Runnable goOn) {
    // In small amounts, so that no thread waits long behind the others.
    int most = Math.clamp((long) (bytes.getRate() / 100), 1, Integer.MAX_VALUE);
    for (long left = count; left > 0; left -= most) {
      bytes.acquire((int) Math.min(left, most));
      goOn.run();
    }
  }
}
