package winnow.consensus;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ConfigurationManager;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.jspecify.annotations.Nullable;
import winnow.consensus.restart.OpenChange;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;

/**
 * Lets a member that is being removed stand for election. Ratis closes a candidate that the new
 * list lacks, though that one's log may be the longest, and nobody else can then win. So Ratis is
 * shown {@link OpenChange#asCandidate}, until its log gets another list. Thread-safe.
 */
final class CandidateList {
  private static final Method GET_STATE =
      Internals.method(Internals.type("org.apache.ratis.server.impl.RaftServerImpl"), "getState");
  private static final Field MANAGER =
      Internals.field(GET_STATE.getReturnType(), "configurationManager");
  private static final Method SET_CURRENT =
      Internals.method(
          ConfigurationManager.class,
          "setCurrentConf",
          Internals.type("org.apache.ratis.server.impl.RaftConfigurationImpl"));

  private record Shown(RaftConfiguration configuration, LedgerMembers logged) {}

  private volatile @Nullable Shown shown;

  /** The newest list in the log, whatever Ratis is shown. */
  LedgerMembers logged(RaftServer.Division division) {
    RaftConfiguration current = division.getRaftConf();
    Shown last = shown;
    return last != null && last.configuration().equals(current)
        ? last.logged()
        : RaftPeers.listIn(current);
  }

  /** Call whenever a follower's log may have got another list, and before it asks for a vote. */
  void update(RaftServer.Division division) {
    if (division.getRaftConf().getPreviousPeers().isEmpty()) {
      return;
    }
    synchronized (division) {
      RaftConfiguration current = division.getRaftConf();
      LedgerMembers list = RaftPeers.listIn(current);
      LedgerMembers own = new OpenChange(list, RaftPeers.seatOf(division.getId())).asCandidate();
      if (!own.equals(list) && !division.getInfo().isLeader()) {
        RaftConfiguration turned = inPlaceOf(current, own);
        shown = new Shown(turned, list);
        show(division, turned);
      }
    }
  }

  /**
   * Call before the first change. It puts the old list into the log, where a founder that has moved
   * would have its first address, and could not stand.
   */
  static void showPresentAddresses(RaftServer.Division division, LedgerMembers founders) {
    synchronized (division) {
      RaftConfiguration current = division.getRaftConf();
      if (!founders.isChanged() && !RaftPeers.listIn(current).isChanged()) {
        show(division, inPlaceOf(current, founders));
      }
    }
  }

  private static RaftConfiguration inPlaceOf(RaftConfiguration current, LedgerMembers list) {
    return LogProtoUtils.toRaftConfiguration(
        RaftPeers.entryAt(new Place(0, current.getLogEntryIndex()), list));
  }

  private static void show(RaftServer.Division division, RaftConfiguration configuration) {
    try {
      Object manager = MANAGER.get(GET_STATE.invoke(division));
      synchronized (manager) {
        SET_CURRENT.invoke(manager, configuration);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis keeps its configuration elsewhere", e);
    }
  }
}
