package winnow.collector.safety;

import com.google.common.math.Quantiles;
import java.util.Collection;

/** How many of its rows a witness has read, and how long that took. */
record WitnessProgress(long read, long rows, long tookMs) {
  /** A node that has read its own shares takes about this part of that time for some more. */
  private static final double RIVAL_PART = 0.75;

  /**
   * Whether a witness of the usual speed that began now would finish first, by {@code marginMs}.
   *
   * @param all the progress in every partition
   */
  boolean canBeOvertaken(Collection<WitnessProgress> all, long marginMs) {
    if (tookMs < marginMs) {
      return false;
    }
    double[] known =
        all.stream().filter(each -> each.read > 0).mapToDouble(WitnessProgress::msARow).toArray();
    if (known.length == 0) {
      return false;
    }
    double usualMs = rows * Quantiles.median().computeInPlace(known);
    double rivalMs = Math.max(0, usualMs - tookMs) + RIVAL_PART * usualMs;
    return (rows - read) * msARow() > rivalMs + marginMs;
  }

  private double msARow() {
    return (double) tookMs / Math.max(1, read);
  }
}
