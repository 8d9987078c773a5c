package winnow.collector.index;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import winnow.collector.analyser.Share;
import winnow.collector.index.dead.ReleaseParking;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.replica.Replica;

/**
 * Applies the collectors' own records that may leave an object without support: new ranks, suspects
 * and releases. Such objects are queued.
 */
final class SuspectApplier {
  private final Replica replica;
  private final RowTable rows;
  private final RowLinks links;
  private final Marks marks;
  private final CandidateQueue queue;
  private final DueTimes dueTimes;
  private final ReleaseParking parking;
  private final LongSupplier horizons;

  SuspectApplier(Index index, Replica replica, RowTable rows, RowLinks links) {
    this.replica = replica;
    this.rows = rows;
    this.links = links;
    marks = index.marks();
    queue = index.queue();
    dueTimes = index.dueTimes();
    parking = index.parking();
    horizons = index::horizon;
  }

  /**
   * A sweep's lines may come late. What has been linked again meanwhile is the judge's. What has
   * been used may have lost or gained its support's reference, so it gets only the rank that those
   * below it need.
   */
  void rerank(long tid, Share.Reranks reranks) {
    IdSet unsupported = new IdSet();
    for (CollectorRecord.Lowered line : reranks.lines()) {
      Row row = queue.mayTake(line.id()) ? rows.get(line.id()) : null;
      if (row != null && marks.of(row).commit() > reranks.horizon()) {
        // A pass ranks nothing that it leaves detached, and the sweep has relied on this line.
        unsupported.add(line.id());
      }
      if (row == null
          || row.rank().isBelow(line.rank())
          || !marks.of(row).isSetBy(reranks.horizon())) {
        continue;
      }
      if (marks.drafts().revive(line.id())) {
        // The judge may have checked its rank already. Until the verdict it stays a candidate.
        // Copies may know of different supports, and must all queue the same.
        unsupported.add(line.id());
      } else if (row.used() <= reranks.horizon() && links.isReferrer(line.support(), row)) {
        rows.put(row.with(row.hints().supportedBy(line.support(), true), line.rank()));
      } else if (line.rank().isBelow(row.rank())) {
        rows.put(row.with(row.hints().withoutSupport(), line.rank()));
        unsupported.add(line.id());
      }
    }
    suspect(tid, unsupported, marks.drafts()::revive);
  }

  /** Those that are marked lose their supports, so that their sweeps look afresh. */
  void suspect(long tid, IdSet ids, LongPredicate keepsSupport) {
    long horizon = horizons.getAsLong();
    NavigableMap<Long, IdSet> byDue = new TreeMap<>();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    ids.forEach(
        id -> {
          Row row = queue.mayTake(id) ? rows.get(id) : null;
          if (row == null) {
            return;
          }
          long due = Math.max(row.used(), marks.of(row).commit());
          dues.accept(Math.max(due, row.due()));
          boolean alreadyWaiting = due > horizon && due == row.lost();
          Hints hints =
              marks.of(row).isNone() || (row.isSupported() && keepsSupport.test(id))
                  ? row.hints()
                  : row.hints().withoutSupport();
          rows.put(row.withLost(row.used()).with(hints, row.rank()));
          if (!alreadyWaiting) {
            byDue.computeIfAbsent(due, _ -> new IdSet()).add(id);
          }
        });
    queue.addAll(tid, byDue, dueMs(dues));
  }

  void release(long tid, List<CollectorRecord.Released> references, long due) {
    long floor = replica.time().floor();
    LongSummaryStatistics dues = new LongSummaryStatistics();
    IdSet queued = new IdSet();
    for (CollectorRecord.Released released : parking.park(tid, references, due)) {
      Row row = rows.get(released.survivor());
      if (row != null) {
        boolean isMarked = !marks.of(row).isNone();
        Row left = links.withoutReferrers(row, released.referrers().toArray());
        left = isMarked ? left.releasedAt(due == 0 ? floor : due) : left;
        rows.put(left);
        if (isMarked && queue.mayTake(row.id()) && !left.isSupported()) {
          queued.add(row.id());
          dues.accept(Math.max(left.due(), marks.of(row).commit()));
        }
      }
    }
    if (!references.isEmpty()) {
      queue.addReleased(tid, queued, dueMs(dues));
      replica.counters().get("survivors_queued").add(queued.size());
    }
  }

  /** When the earliest of these TIDs fell due; the present if none has. */
  private long dueMs(LongSummaryStatistics dues) {
    return dueTimes.dueMs(dues.getMin(), replica.time().clockMs());
  }
}
