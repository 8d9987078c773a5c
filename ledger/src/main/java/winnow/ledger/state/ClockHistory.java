package winnow.ledger.state;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import winnow.model.message.LedgerCalls.Moment;

/**
 * Relates positions in the log to the log's clock, over the database's whole life. A TID cannot do
 * that: once a leader's time of day has been ahead, TIDs stay ahead.
 *
 * <p>Samples begin a second apart, and are thinned as they age, to about a sixteenth of their age.
 */
public final class ClockHistory {
  private static final long SPACING_MS = 1_000;
  private static final int THINNING = 16;

  /** Ascending in both position and clock. */
  private final List<Moment> samples;

  ClockHistory(List<Moment> saved) {
    samples = new ArrayList<>(saved);
  }

  /** The newest known moment at or before this reading of the clock, or the log's start. */
  public Moment at(long clockMs) {
    return samples.reversed().stream()
        .filter(sample -> sample.clockMs() <= clockMs)
        .findFirst()
        .orElse(new Moment(0, 0));
  }

  /** The least time for which the log is known to have been past this position. */
  public long ageMs(long position, long nowMs) {
    int found = Collections.binarySearch(Lists.transform(samples, Moment::position), position);
    int covering = found < 0 ? -found - 1 : found;
    return covering == samples.size() ? 0 : nowMs - samples.get(covering).clockMs();
  }

  /** The newest known reading of the clock at or before this position, or 0. */
  long notBeforeMs(long position) {
    int found = Collections.binarySearch(Lists.transform(samples, Moment::position), position);
    int before = found < 0 ? -found - 2 : found;
    return before < 0 ? 0 : samples.get(before).clockMs();
  }

  /** False for what a release that kept no samples wrote, whose age may be any. */
  public boolean covers(long position) {
    return !samples.isEmpty()
        && (position >= samples.getFirst().position()
            || samples.getFirst().clockMs() <= SPACING_MS);
  }

  void tick(long position, long clockMs) {
    if (!samples.isEmpty() && clockMs - samples.getLast().clockMs() < SPACING_MS) {
      return;
    }
    samples.add(new Moment(position, clockMs));
    for (int i = samples.size() - 2; i > 0; i--) {
      long newer = samples.get(i + 1).clockMs();
      if ((newer - samples.get(i - 1).clockMs()) * THINNING < clockMs - newer) {
        samples.remove(i);
      }
    }
  }

  List<Moment> save() {
    return List.copyOf(samples);
  }
}
