package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import winnow.model.IdSet;

/**
 * Candidates for one sweep.
 *
 * @param thorough whether the sweep may take as long as it needs; a quick one's work is bounded
 * @param failures how many sweeps have had to leave them for later
 * @param awaited the commit whose approval they have had to wait for, or 0
 * @param earlyDue for an early sweep, the TID at which they fall due; otherwise 0
 * @param tangled whether they are part of a quick job that came to shared objects which it could
 *     not decide
 * @param reachable whether a count has shown them reachable, so that they need only lower ranks
 */
record Job(
    IdSet candidates,
    boolean thorough,
    int failures,
    long awaited,
    long earlyDue,
    boolean tangled,
    boolean reachable) {
  private static final int SPLIT_WAYS = 8;
  private static final long FIRST_RETRY_MS = 100;
  private static final int MOST_DOUBLINGS = 4;

  static Job due(IdSet candidates) {
    return new Job(candidates, false, 0, 0, 0, false, false);
  }

  static Job early(IdSet candidates, long due) {
    return new Job(candidates, true, 0, 0, due, false, false);
  }

  boolean isEarly() {
    return earlyDue != 0;
  }

  Job thoroughly(IdSet ids) {
    return new Job(ids, true, 0, awaited, earlyDue, false, false);
  }

  Job asReachable(IdSet ids) {
    return new Job(ids, true, 0, awaited, earlyDue, false, true);
  }

  Job asTangled() {
    return new Job(candidates, thorough, failures, awaited, earlyDue, true, reachable);
  }

  Job later(IdSet ids) {
    return new Job(ids, thorough, failures + 1, awaited, earlyDue, tangled, reachable);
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

  /** The same, for candidates in groups that must stay together. */
  List<Job> split(List<IdSet> groups) {
    return groups.stream()
        .gather(Gatherers.windowFixed(Math.ceilDiv(groups.size(), SPLIT_WAYS)))
        .map(
            part -> {
              IdSet ids = new IdSet();
              part.forEach(ids::addAll);
              return only(ids);
            })
        .toList();
  }

  Job only(IdSet ids) {
    return new Job(ids, thorough, failures, awaited, earlyDue, tangled, reachable);
  }

  Job awaiting(long commit, IdSet ids) {
    return new Job(ids, thorough, 0, commit, earlyDue, tangled, reachable);
  }

  long delayMs() {
    return failures == 0 ? 0 : FIRST_RETRY_MS << Math.min(failures - 1, MOST_DOUBLINGS);
  }
}
