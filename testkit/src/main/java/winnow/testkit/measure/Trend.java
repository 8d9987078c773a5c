package winnow.testkit.measure;

import java.util.Arrays;

/**
 * Where a series of samples began and ended: the lowest of its first third, and of its last. Work
 * in progress raises single samples, but only what is never given back raises the lowest.
 */
public record Trend(long first, long last) {
  /** There must be at least three samples. */
  public static Trend of(long... samples) {
    int third = samples.length / 3;
    return new Trend(
        Arrays.stream(samples, 0, third).min().orElseThrow(),
        Arrays.stream(samples, samples.length - third, samples.length).min().orElseThrow());
  }

  /** Whether it grew by at most {@code slack} plus so many percent. */
  public boolean isFlat(long slack, int percent) {
    return last - first <= slack + first * percent / 100;
  }
}
