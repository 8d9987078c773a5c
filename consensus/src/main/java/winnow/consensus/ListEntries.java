package winnow.consensus;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import winnow.consensus.restart.OpenChange;
import winnow.model.LedgerMembers;

/** Which entries with a list of members a leader may not send to one follower. Thread-safe. */
record ListEntries(
    RaftServer.Division server, LeaderState leader, FollowerInfo follower, Retention retention) {
  /**
   * A member must not get the list that ends its removal, which Ratis sends it after an election.
   * If that made its log the longest, it would neither stand nor vote for anyone.
   */
  boolean removesFollower(LogEntryProto entry) {
    return entry.hasConfigurationEntry()
        && !leader.isFollowerBootstrapping(follower)
        && lacksFollower(
            isNewestList(entry) ? listIn(entry) : RaftPeers.listIn(server.getRaftConf()));
  }

  /** See {@link OpenChange#awaited}. */
  boolean mustWait(LogEntryProto entry) {
    return isNewestList(entry)
        && new OpenChange(listIn(entry), seat())
            .awaited().stream()
                .anyMatch(it -> !hasSaved(RaftPeers.id(it.seat()), entry.getIndex()));
  }

  /** Ratis puts a list into its log just before it goes by it. */
  private boolean isNewestList(LogEntryProto entry) {
    return entry.hasConfigurationEntry()
        && entry.getIndex() >= server.getRaftConf().getLogEntryIndex();
  }

  private boolean lacksFollower(LedgerMembers list) {
    return list.isChanged() && list.holders().stream().noneMatch(it -> it.seat() == seat());
  }

  private static LedgerMembers listIn(LogEntryProto entry) {
    return RaftPeers.listIn(entry.getConfigurationEntry());
  }

  private boolean hasSaved(RaftPeerId member, long index) {
    return member.equals(server.getId())
        ? server.getRaftLog().getFlushIndex() >= index
        : retention.followers().stream()
            .anyMatch(other -> other.getId().equals(member) && other.getMatchIndex() >= index);
  }

  private int seat() {
    return RaftPeers.seatOf(follower.getId());
  }
}
