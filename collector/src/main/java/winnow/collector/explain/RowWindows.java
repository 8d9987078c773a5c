package winnow.collector.explain;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import winnow.collector.explain.Questions.Facts;
import winnow.collector.explain.Questions.Share;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.TrashWalk;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.message.LimitCalls.Allowance;
import winnow.replica.Replica;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Finds, for each row of a preview's page, the TID at which the first of its objects' windows
 * began. In a fiber.
 *
 * <p>That is the row's commit, unless a later use is shown to keep every object of the row. A save
 * of a detached folder does so, but not after a document has been deleted from it: the document is
 * still in the row, and goes sooner. A walk that is cut short shows nothing.
 */
final class RowWindows {
  private static final long PATIENCE_MS = 500;
  private static final int WALKS_AT_ONCE = 16;
  private static final int ROWS_A_WALK = 65_536;
  private static final int MARKS_A_ROUND = 4_096;

  /**
   * What keeps a row.
   *
   * @param keptBy another commit whose orphans await approval and reach the row's first object; or
   *     0
   */
  record Wait(long start, long keptBy) {}

  private final Loop loop;
  private final IndexClient copies;
  private final ExplainReader reader;
  private final Viewpoint view;
  private final long deadlineMs;

  RowWindows(Replica replica, IndexClient copies, ExplainReader reader, Allowance allowance) {
    this.copies = copies;
    this.reader = reader;
    loop = replica.loop();
    view = new Viewpoint(replica.position(), 0, false, replica.time().clockMs()).under(allowance);
    deadlineMs = loop.millis() + PATIENCE_MS;
  }

  /** {@code tops} has the first object of each row. Earlier rows get their turn first. */
  Map<Share, Wait> waits(List<Share> rows, Map<Long, Facts> tops) {
    Map<Share, Wait> waits = new HashMap<>();
    ArrayDeque<Share> left = new ArrayDeque<>(rows);
    Supplier<Boolean> walker =
        () -> {
          while (!left.isEmpty()) {
            Share row = left.remove();
            waits.put(row, waitOf(row, Objects.requireNonNull(tops.get(row.first()))));
          }
          return true;
        };
    int walkers = Math.min(WALKS_AT_ONCE, rows.size());
    Promise.awaitAll(Stream.generate(() -> loop.fork(walker)).limit(walkers).toList());
    return waits;
  }

  private Wait waitOf(Share row, Facts top) {
    if (!isIn(row, top)) {
      return new Wait(row.commit(), 0);
    }
    long used = top.used();
    long keptBy = 0;
    if (top.referrers().length > 0) {
      TrashWalk above = TrashWalk.above(top.id(), copies, view, this::goesOn);
      used = Math.max(used, above.due());
      keptBy = Math.max(0, above.questions().without(IdSet.of(row.commit())).next(0));
    }
    boolean isPutOff = used > row.commit() && (row.objects() == 1 || topReachesAllOf(row));
    return new Wait(isPutOff ? used : row.commit(), keptBy);
  }

  private boolean topReachesAllOf(Share row) {
    IdSet reached = TrashWalk.below(row.first(), copies, view, this::goesOn);
    long missing = row.objects();
    for (long read = 0;
        missing > 0 && missing <= reached.size() && goesOn(read);
        read += MARKS_A_ROUND) {
      missing -=
          reader.load(reached.take(MARKS_A_ROUND)).stream().filter(it -> isIn(row, it)).count();
    }
    return missing <= 0;
  }

  private static boolean isIn(Share row, Facts object) {
    return object.mark().commit() == row.commit() && object.mark().top() == row.top();
  }

  private boolean goesOn(long rowsRead) {
    return rowsRead < ROWS_A_WALK && loop.millis() < deadlineMs;
  }
}
