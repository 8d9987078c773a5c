package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import winnow.model.IdSet;

/**
 * Candidates for one sweep.
 *
 * @param thorough whether the sweep may take as long as it needs; a quick one's work is bounded
 * @param failures how many sweeps have had to leave them for later
 * @param awaited the commit whose approval they wait for, or 0
 * @param earlyDue for an early sweep, the TID at which they fall due; otherwise 0
 * @param tangled whether they are part of a quick job that came to shared objects which it could
 *     not decide
 * @param whole the commit whose large group hangs from its one candidate, and is to be proposed as
 *     it was marked; or 0, as in every job that follows from it
 * @param sparedFrom the sweep from whose large set they were spared, or 0
 */
record Job(
    IdSet candidates,
    boolean thorough,
    int failures,
    long awaited,
    long earlyDue,
    boolean tangled,
    long whole,
    long sparedFrom) {
  private static final int SPLIT_WAYS = 8;
  private static final long FIRST_RETRY_MS = 100;
  private static final int MOST_DOUBLINGS = 4;

  /** A job waits for between one and two times its {@link #delayMs}. */
  static final long LONGEST_RETRY_MS = 2 * (FIRST_RETRY_MS << MOST_DOUBLINGS);

  static Job due(IdSet candidates) {
    return new Job(candidates, false, 0, 0, 0, false, 0, 0);
  }

  static Job early(IdSet candidates, long due) {
    return new Job(candidates, true, 0, 0, due, false, 0, 0);
  }

  Job whole(long commit) {
    return new Job(
        candidates, thorough || commit != 0, failures, awaited, earlyDue, tangled, commit, 0);
  }

  boolean isEarly() {
    return earlyDue != 0;
  }

  Job thoroughly(IdSet ids) {
    return new Job(ids, true, 0, 0, earlyDue, false, 0, 0);
  }

  Job asTangled() {
    return new Job(candidates, thorough, failures, awaited, earlyDue, true, 0, 0);
  }

  Job later(IdSet ids) {
    return new Job(ids, thorough, failures + 1, 0, earlyDue, tangled, 0, 0);
  }

  Job spared(IdSet ids, long sweep) {
    return new Job(ids, thorough, failures + 1, 0, earlyDue, tangled, 0, sweep);
  }

  /** Smaller jobs, so that whichever candidate is the trouble holds up fewer of the others. */
  List<Job> split(IdSet ids) {
    int each = (int) Math.ceilDiv(ids.size(), SPLIT_WAYS);
    List<Job> parts = new ArrayList<>();
    for (IdSet rest = ids.copy(); !rest.isEmpty(); ) {
      parts.add(only(rest.take(each)));
    }
    return parts;
  }

  Job only(IdSet ids) {
    return new Job(ids, thorough, failures, 0, earlyDue, tangled, 0, 0);
  }

  Job awaiting(long commit, IdSet ids) {
    return new Job(ids, thorough, 0, commit, earlyDue, tangled, 0, 0);
  }

  long delayMs() {
    return failures == 0 ? 0 : FIRST_RETRY_MS << Math.min(failures - 1, MOST_DOUBLINGS);
  }
}
