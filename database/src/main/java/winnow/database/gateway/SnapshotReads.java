package winnow.database.gateway;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import winnow.model.Role;
import winnow.model.log.Write;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Reads objects from one snapshot, across partitions. */
final class SnapshotReads {
  private final Loop loop;
  private final Cluster cluster;
  private final NewestPosition newestPosition;

  SnapshotReads(Loop loop, Cluster cluster, NewestPosition newestPosition) {
    this.loop = loop;
    this.cluster = cluster;
    this.newestPosition = newestPosition;
  }

  Api.Snapshot read(long[] ids, long at) {
    Limits.checkRead(ids, at);
    Newest newest = newestPosition.ask();
    if (at > newest.position()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "at " + at + " is in the future: the newest TID is " + newest.lastCommit());
    }
    if (at != 0) {
      if (at < newest.oldestSnapshot()) {
        throw tooOld(at, newest.oldestSnapshot());
      }
      return read(ids, at, newest.position());
    }
    try {
      return read(ids, newest.lastCommit(), newest.position());
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.SNAPSHOT_TOO_OLD) {
        throw new Unavailable("the read took longer than the grace window");
      }
      throw refusal;
    }
  }

  private Api.Snapshot read(long[] ids, long at, long need) {
    int partitions = cluster.topology().partitions();
    // Partitions that need more than an even share of the limit are asked again, one at a time.
    long share = Api.MAX_READ_BYTES / Math.clamp(ids.length, 1, partitions);
    Budget budget = new Budget();
    return new Api.Snapshot(
        at,
        Scatter.ask(
            loop,
            partitions,
            ids,
            (partition, own, _) -> {
              LongFunction<StoreCalls.ReadResult> ask =
                  maxBytes ->
                      cluster.askCopy(
                          Role.STORE, new StoreCalls.Read(partition, need, at, own, maxBytes));
              StoreCalls.ReadResult result = ask.apply(share);
              if (result instanceof StoreCalls.TooLarge) {
                return budget.inTurn(() -> budget.spend(ask.apply(budget.left), at));
              }
              return budget.spend(result, at);
            }));
  }

  /** Bounds the bytes that one read brings into the gateway. */
  private static final class Budget {
    private long left = Api.MAX_READ_BYTES;
    private Promise<Boolean> lastTurn = Promise.of(true);

    List<Stored> spend(StoreCalls.ReadResult result, long at) {
      if (result instanceof StoreCalls.TooOld old) {
        throw tooOld(at, old.oldestSnapshot());
      }
      if (result instanceof StoreCalls.Found found) {
        for (Stored object : found.objects()) {
          left -= Write.bytes(object.refs(), object.body().length);
        }
        if (left >= 0) {
          return found.objects();
        }
      }
      left = 0;
      throw new Refusal(
          Refusal.Code.TOO_LARGE,
          "these objects are over "
              + (Api.MAX_READ_BYTES >> 20)
              + " MiB together; read fewer at a time, with the same \"at\"");
    }

    List<Stored> inTurn(Supplier<List<Stored>> read) {
      Promise<Boolean> previous = lastTurn;
      Promise<Boolean> mine = new Promise<>();
      lastTurn = mine;
      previous.await();
      try {
        return read.get();
      } finally {
        mine.complete(true);
      }
    }
  }

  private static Refusal tooOld(long at, long oldest) {
    return new Refusal(
        Refusal.Code.SNAPSHOT_TOO_OLD,
        "snapshot " + at + " has left the grace window: the oldest readable is " + oldest);
  }
}
