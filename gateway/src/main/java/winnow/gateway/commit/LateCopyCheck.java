package winnow.gateway.commit;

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
 * still had the version that it replaces. All methods run in a fiber.
 */
record LateCopyCheck(Cluster cluster, NewestPosition newestPosition, SnapshotReads reads) {
  private static final int MOST_WRITES_READ = 1_000;
  private static final int MOST_SNAPSHOTS_READ = 32;
  private static final long REMEMBERED_MICROS = 540_000_000;

  /** Call it before a refusal or a conflict is reported. It throws if that would not be certain. */
  void requireNew(Api.Transaction transaction, RequestKey key) {
    long date = RequestIds.dateOf(transaction);
    boolean certain =
        date == 0
            ? vouchByContent(transaction, key)
            : cluster.topology().clusterVersion() >= 5 || vouch(key, date);
    if (!certain) {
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

  /** The same for a request, or a part of one, that has no date. */
  boolean vouchByContent(Api.Transaction transaction, RequestKey key) {
    long named =
        LongStream.concat(
                transaction.writes().stream().mapToLong(Api.Put::version),
                transaction.checks().stream().mapToLong(Api.Check::version))
            .max()
            .orElse(0);
    long past = named > newestPosition.known() ? Math.min(named, endOfLog()) : named;
    // With no write, a request cannot conflict with its own commit.
    return vouch(key, Math.max(past, cluster.topology().founded()))
        || vouch(
            key, transaction.writes().isEmpty() ? endOfLog() : lastUnwritten(transaction.writes()));
  }

  private long endOfLog() {
    return newestPosition.locate(new long[0]).newest().position();
  }

  /** A recent TID at which one of the writes was not yet made, or 0 if no snapshot shows one. */
  private long lastUnwritten(List<Api.Put> writes) {
    long[] ids = writes.stream().limit(MOST_WRITES_READ).mapToLong(Api.Put::id).toArray();
    long found = walkBack(writes, ids, 0);
    if (found != 0) {
      return found;
    }
    // Busy objects have too many versions to walk. The margin is for the window's moving on.
    LedgerCalls.Newest end = newestPosition.locate(new long[0]).newest();
    long readable = end.oldestSnapshot() + (end.position() - end.oldestSnapshot()) / 10;
    return walkBack(writes, ids, Math.max(readable, end.position() - REMEMBERED_MICROS));
  }

  private long walkBack(List<Api.Put> writes, long[] ids, long from) {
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
      long lastWritten = 0;
      for (int i = 0; i < ids.length; i++) {
        StoreCalls.Stored object = snapshot.objects().get(i);
        if (object.state() != StoreCalls.State.RECLAIMED
            && object.version() <= writes.get(i).version()) {
          return at == 0 ? snapshot.tid() : at;
        }
        lastWritten = Math.max(lastWritten, object.version());
      }
      at = lastWritten - 1;
    }
    return 0;
  }
}
