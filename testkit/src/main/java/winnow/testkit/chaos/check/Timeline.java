package winnow.testkit.chaos.check;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * When each commit took effect, as far as clients can tell: after every commit up to it was sent,
 * and before any commit from it on was answered. No clock of the cluster is trusted.
 */
final class Timeline {
  private final long[] tids;
  private final long[] earliest;
  private final long[] latest;

  Timeline(List<Outcomes.Request> commits, Verdict verdict) {
    int count = commits.size();
    tids = commits.stream().mapToLong(commit -> commit.tid).toArray();
    earliest = new long[count];
    latest = new long[count];
    for (int i = 0; i < count; i++) {
      Outcomes.Request commit = commits.get(i);
      long sentBefore = i == 0 ? 0 : earliest[i - 1];
      verdict.test(
          Promise.TID_ORDER,
          (i == 0 || tids[i - 1] < commit.tid) && sentBefore <= commit.firstKnown,
          () ->
              "TID %d was answered at %s, but a request with no greater TID was sent at %s"
                  .formatted(
                      commit.tid, Verdict.time(commit.firstKnown), Verdict.time(sentBefore)));
      earliest[i] = Math.max(sentBefore, commit.firstSent);
    }
    for (int i = count - 1; i >= 0; i--) {
      latest[i] =
          Math.min(commits.get(i).firstKnown, i + 1 < count ? latest[i + 1] : Long.MAX_VALUE);
    }
  }

  /** The first commit above this TID cannot have taken effect sooner. NEVER if there is none. */
  long earliestAfter(long tid) {
    int next = countThrough(tids, tid);
    return next < tids.length ? earliest[next] : Life.NEVER;
  }

  /** The last commit up to this TID cannot have taken effect sooner. */
  long earliestAt(long tid) {
    int count = countThrough(tids, tid);
    return count == 0 ? 0 : earliest[count - 1];
  }

  /** The first commit above this TID had taken effect by then. */
  long latestAfter(long tid) {
    int next = countThrough(tids, tid);
    return next < tids.length ? latest[next] : Life.NEVER;
  }

  int commitsThrough(long tid) {
    return countThrough(tids, tid);
  }

  /** The greatest TID that can have committed by then. */
  long newestPossibleAt(long time) {
    int count = countThrough(earliest, time);
    return count == 0 ? 0 : tids[count - 1];
  }

  /** The greatest TID that had certainly committed before then. */
  long newestCertainAt(long time) {
    int count = countThrough(latest, time - 1);
    return count == 0 ? 0 : tids[count - 1];
  }

  /** How many of the ascending values are at most {@code limit}. */
  static int countThrough(long[] ascending, long limit) {
    return -1 - LongArrays.binarySearch(ascending, limit, (value, key) -> value <= key ? -1 : 1);
  }
}
