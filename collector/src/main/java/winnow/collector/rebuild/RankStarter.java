package winnow.collector.rebuild;

import winnow.collector.index.RankEra;
import winnow.collector.reading.Records;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.message.LedgerCalls;
import winnow.replica.Replica;

/** Starts the whole index's ranks, once any build of it has queued the garbage that it holds. */
public final class RankStarter {
  private RankStarter() {}

  /** Runs for as long as the copy lives. Only the leader of the root's partition acts. */
  public static void watch(Replica replica, RankEra era) {
    if (replica.partition() == Ids.partition(Ids.ROOT, replica.partitions())) {
      replica.loop().repeat(Records.gatherMs(replica), () -> startIfBuilt(replica, era));
    }
  }

  private static void startIfBuilt(Replica replica, RankEra era) {
    if (!era.hasStarted() && replica.leads()) {
      long position = replica.position();
      LedgerCalls.Newest newest = replica.cluster().askLedger(new LedgerCalls.GetNewest());
      // A deposed leader may not have heard of this copy's build.
      if (!newest.rebuilding() && newest.position() >= era.builtAt()) {
        replica.awaitPosition(replica.cluster().submit(new CollectorRecord.StartRanks(position)));
      }
    }
  }
}
