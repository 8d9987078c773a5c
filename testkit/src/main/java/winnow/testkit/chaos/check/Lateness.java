package winnow.testkit.chaos.check;

import java.util.BitSet;
import java.util.List;
import winnow.testkit.Time;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.StatusReply;

/**
 * How long orphans outlast their window. Only seconds in which the database committed or was
 * healthy count, and of those only the ones in which the status claimed that there was nothing to
 * tell.
 */
final class Lateness {
  /** A status with less lag than this, and no blocker, claims that the collector keeps up. */
  private static final long NO_LAG_MS = 5000;

  /** So long may the status show no lag while an orphan is overdue. */
  private static final int SILENT_SECONDS = 30;

  private final BitSet working = new BitSet();
  private final BitSet promised = new BitSet();
  private final BitSet silent = new BitSet();
  private final List<Entry.Call> statuses;
  private final History history;
  private final Verdict verdict;
  private long longest;

  /** {@code committing} has the seconds in which a commit was acknowledged. */
  Lateness(BitSet committing, List<Entry.Call> statuses, History history, Verdict verdict) {
    this.statuses = statuses;
    this.history = history;
    this.verdict = verdict;
    working.or(committing);
    for (Entry.Call call : statuses) {
      var status = (StatusReply) call.reply();
      int second = second(call.received());
      working.set(second, working.get(second) || status.getHealthy());
      promised.set(second, status.getPromiseKept());
      silent.set(
          second,
          status.getBlockersCount() == 0
              && status.getGraceMs() * 1000 == history.window
              && Math.max(status.getReclaimLagMs(), status.getAnalysisLagMs()) < NO_LAG_MS);
    }
    promised.and(working);
    silent.and(working);
  }

  void stillThere(Life orphan, long time) {
    long due = history.timeline.latestAfter(orphan.protectedAt - 1) + history.window;
    if (time <= due) {
      return;
    }
    longest = Math.max(longest, time - due);
    boolean overdue =
        working.get(second(due), second(time)).cardinality() > Time.PROMISE.toSeconds();
    int untold = silent.get(second(due), second(time)).cardinality();
    verdict.test(
        Promise.TIMELY,
        !(overdue && promised.get(second(time))) && untold <= SILENT_SECONDS,
        () ->
            "object %d was due at %s and still there at %s; for %d s of that the status showed no lag"
                .formatted(orphan.id, Verdict.time(due), Verdict.time(time), untold));
  }

  void finish() {
    requireCounts();
    verdict.figure(
        "latest sight of an orphan: %s after its window".formatted(Verdict.time(longest)));
  }

  /** Judges orphans that no client looked at: the count must include all that are overdue. */
  private void requireCounts() {
    long[] orphanedAt =
        history.lives().stream()
            .filter(life -> life.protectedAt != Life.NEVER)
            .mapToLong(life -> second(history.timeline.latestAfter(life.protectedAt - 1)))
            .sorted()
            .toArray();
    int[] seconds = working.stream().toArray();
    int allowed = (int) Time.PROMISE.toSeconds() + second(history.window) + 1;
    for (Entry.Call call : statuses) {
      var status = (StatusReply) call.reply();
      int worked = working.get(0, second(call.sent())).cardinality();
      if (status.getPromiseKept() && worked >= allowed) {
        int overdue = Timeline.countThrough(orphanedAt, seconds[worked - allowed] - 1);
        verdict.test(
            Promise.TIMELY,
            status.getObjectsReclaimed() >= overdue,
            () ->
                "at %s %d objects were 10 minutes past their window, and %d reclaimed; the status said: %s"
                    .formatted(
                        Verdict.time(call.received()),
                        overdue,
                        status.getObjectsReclaimed(),
                        status.getSummary()));
      }
    }
  }

  static int second(long micros) {
    return (int) (micros / Entry.SECOND);
  }
}
