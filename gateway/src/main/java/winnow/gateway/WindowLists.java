package winnow.gateway;

import java.util.List;
import winnow.ledger.feed.FeedCalls;
import winnow.model.HistoryId;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.replica.Cluster;
import winnow.runtime.Unavailable;

/** Lists what the grace window holds, newest first: its commits, or one object's versions. */
record WindowLists(Cluster cluster, NewestPosition newestPosition) {
  /** In a fiber. */
  Api.CommitList commits(long before, HistoryId history, long limit) {
    RequestChecks.checkList(before, limit);
    long newest = locate(new long[0], before, history).newest().lastCommit();
    var request = new FeedCalls.ListCommits(highest(before, newest), (int) limit);
    return new Api.CommitList(newest, cluster.askLedger(request).commits());
  }

  /** In a fiber. */
  Api.VersionList versions(long id, long before, HistoryId history, long limit) {
    RequestChecks.checkList(before, limit);
    NewestPosition.Located located =
        locate(new long[] {RequestChecks.inRange(id, "id")}, before, history);
    long newest = located.newest().lastCommit();
    StoreCalls.Versions found =
        cluster.askCopy(
            Role.STORE,
            new StoreCalls.ListVersions(
                cluster.topology().partitionOf(id),
                located.settled().applyAsLong(0),
                newest,
                id,
                highest(before, newest) + 1,
                (int) limit));
    if (newest < found.oldestSnapshot()) {
      throw new Unavailable("the call took longer than the grace window");
    }
    // The store may be behind, and list what a read would refuse.
    long oldest = Math.max(found.oldestSnapshot(), located.newest().oldestSnapshot());
    long[] tids =
        found.versions().stream()
            .takeWhile(version -> version.replacedAt() == 0 || version.replacedAt() > oldest)
            .mapToLong(StoreCalls.Version::tid)
            .toArray();
    List<byte[]> metadata = cluster.askLedger(new FeedCalls.GetMetadata(newest, tids)).values();
    return new Api.VersionList(
        newest,
        new StoreCalls.Versions(
            found.state(), oldest, found.versions().subList(0, metadata.size())),
        metadata);
  }

  private NewestPosition.Located locate(long[] ids, long before, HistoryId history) {
    NewestPosition.Located located = newestPosition.locate(ids);
    // A client that wants a TID included sends the number after it.
    if (cluster.topology().lacks(Math.max(0, before - 1), history)
        && cluster.topology().lacks(before, history)) {
      throw Refusal.ofLostHistory(before);
    }
    if (located.lastImport().open()) {
      throw new Unavailable(located.lastImport().describeOpen());
    }
    return located;
  }

  private static long highest(long before, long newest) {
    return before == 0 ? newest : Math.min(before - 1, newest);
  }
}
