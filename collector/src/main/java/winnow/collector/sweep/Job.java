package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import winnow.model.IdSet;

/**
 * Candidates for one sweep.
 *
 * @param queuedAt the newest record that queued one of them
 * @param thorough whether the sweep may take as long as it needs; a quick one's work is bounded
 * @param failures how many sweeps have had to leave them for later
 */
record Job(IdSet candidates, long queuedAt, boolean thorough, int failures) {
  private static final int SPLIT_WAYS = 8;
  private static final long FIRST_RETRY_MS = 100;
  private static final int MOST_DOUBLINGS = 4;

  Job thoroughly(IdSet ids) {
    return new Job(ids, queuedAt, true, 0);
  }

  Job later(IdSet ids) {
    return new Job(ids, queuedAt, thorough, failures + 1);
  }

  /** Smaller jobs, so that whichever candidate is the trouble holds up fewer of the others. */
  List<Job> split(IdSet ids) {
    int each = (int) Math.ceilDiv(ids.size(), SPLIT_WAYS);
    List<Job> parts = new ArrayList<>();
    for (IdSet rest = ids.copy(); !rest.isEmpty(); ) {
      parts.add(new Job(rest.take(each), queuedAt, thorough, failures));
    }
    return parts;
  }

  long delayMs() {
    return failures == 0 ? 0 : FIRST_RETRY_MS << Math.min(failures - 1, MOST_DOUBLINGS);
  }
}
