package winnow.gateway.commit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.LongStream;
import winnow.gateway.NewestPosition;
import winnow.gateway.Refusal;
import winnow.gateway.read.SnapshotReads;
import winnow.ledger.CommitCalls;
import winnow.ledger.PrepareCalls;
import winnow.model.HistoryId;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls;
import winnow.model.message.RequestIds;
import winnow.model.message.StoreCalls;
import winnow.replica.Cluster;

/**
 * Tells a new request from a late copy of one that has committed and been forgotten. Such a copy
 * conflicts with its own work, and must not be told that nothing was stored.
 *
 * <p>The leader can tell them apart by a date. For a request that has none, this class works one
 * out. A request did not commit before a version that it names, nor while an object that it writes
 * still had the version that it replaces.
 *
 * <p>That speaks for one content. After a conflict the id may have committed with fewer writes, so
 * the id is dated only by a moment at which the request had no conflict. All methods run in a
 * fiber.
 */
record LateCopyCheck(Cluster cluster, NewestPosition newestPosition, SnapshotReads reads) {
  private static final int MOST_IDS_READ = 1_000;
  private static final int MOST_SNAPSHOTS_READ = 32;
  private static final long REMEMBERED_MICROS = 540_000_000;

  /** For asking about a date without vouching for any request id. */
  private static final RequestKey NO_REQUEST = new RequestKey(0, -1, 0);

  /** Call it before a refusal or a conflict is reported. It throws if that would not be certain. */
  void requireNew(Api.Transaction transaction, RequestKey key) {
    if (RequestIds.dateOf(transaction) == 0 && !vouchByContent(transaction, key)) {
      throw Refusal.repeated(CommitCalls.Ground.TOO_OLD);
    }
  }

  /**
   * Tells the leader that the request's id did not commit before this TID. Returns whether that
   * leaves it no doubt.
   */
  boolean vouch(RequestKey key, long date) {
    return date != 0
        && !(cluster.askLedger(PrepareCalls.Renew.vouching(key, date))
            instanceof CommitCalls.RefusedBefore);
  }

  /** Returns whether a request, or a part of one, that has no date has certainly not committed. */
  boolean vouchByContent(Api.Transaction transaction, RequestKey key) {
    long named =
        LongStream.concat(
                transaction.writes().stream().mapToLong(Api.Put::version),
                transaction.checks().stream().mapToLong(Api.Check::version))
            .max()
            .orElse(0);
    long past = named > newestPosition.known() ? Math.min(named, endOfLog()) : named;
    List<Api.Check> replaced =
        Lists.transform(transaction.writes(), put -> new Api.Check(put.id(), put.version()));
    // An edit takes any version, until its object is reclaimed.
    List<Api.Check> edited =
        Lists.transform(transaction.edits(), edit -> new Api.Check(edit.id(), Long.MAX_VALUE));
    // With no write, a request cannot conflict with its own commit.
    return vouch(key, Math.max(past, cluster.topology().founded()))
        || vouch(key, lastWithoutConflict(Iterables.concat(replaced, edited, transaction.checks())))
        || replaced.isEmpty()
        || vouch(NO_REQUEST, lastUnchanged(Lists.partition(replaced, MOST_IDS_READ).getFirst(), 1));
  }

  /** The ledger may have barred an id in doubt only for want of its date, as at a lease's end. */
  CommitCalls.Verdict withDate(CommitCalls.Verdict verdict, RequestKey key, long date) {
    return date != 0
            && verdict instanceof CommitCalls.RefusedBefore doubt
            && doubt.ground() == CommitCalls.Ground.TOO_OLD
            && cluster.askLedger(PrepareCalls.Renew.vouching(key, date))
                instanceof CommitCalls.Aborted aborted
        ? aborted
        : verdict;
  }

  private long endOfLog() {
    return newestPosition.locate(new long[0]).newest().position();
  }

  /** A recent TID at which none of these versions was replaced, or 0 if no snapshot shows one. */
  private long lastWithoutConflict(Iterable<Api.Check> versions) {
    long last = endOfLog();
    for (List<Api.Check> some : Iterables.partition(versions, MOST_IDS_READ)) {
      last = last == 0 ? 0 : Math.min(last, lastUnchanged(some, some.size()));
    }
    return last;
  }

  /** The same for a TID at which at least {@code wanted} of them were not replaced. */
  private long lastUnchanged(List<Api.Check> versions, int wanted) {
    long found = walkBack(versions, wanted, 0);
    if (found != 0) {
      return found;
    }
    // Busy objects have too many versions to walk. The margin is for the window's moving on.
    LedgerCalls.Newest end = newestPosition.locate(new long[0]).newest();
    long readable = end.oldestSnapshot() + (end.position() - end.oldestSnapshot()) / 10;
    return walkBack(versions, wanted, Math.max(readable, end.position() - REMEMBERED_MICROS));
  }

  private long walkBack(List<Api.Check> versions, int wanted, long from) {
    long[] ids = versions.stream().mapToLong(Api.Check::id).toArray();
    long at = from;
    for (int left = MOST_SNAPSHOTS_READ; left > 0 && at >= 0; left--) {
      Api.Snapshot snapshot;
      try {
        snapshot =
            reads.readWithin(ids, at, HistoryId.NONE, Api.MAX_READ_BYTES, false).orElseThrow();
      } catch (Refusal refusal) {
        if (refusal.code() == Refusal.Code.SNAPSHOT_TOO_OLD) {
          return 0;
        }
        throw refusal;
      }
      LongList replacedAt = new LongArrayList();
      for (int i = 0; i < ids.length; i++) {
        StoreCalls.Stored object = snapshot.objects().get(i);
        if (object.state() == StoreCalls.State.RECLAIMED
            || object.version() > versions.get(i).version()) {
          replacedAt.add(object.version());
        }
      }
      int mostReplaced = ids.length - wanted;
      if (replacedAt.size() <= mostReplaced) {
        return at == 0 ? snapshot.tid() : at;
      }
      replacedAt.sort(null);
      at = replacedAt.getLong(mostReplaced) - 1;
    }
    return 0;
  }
}
