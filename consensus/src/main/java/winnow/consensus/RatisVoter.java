package winnow.consensus;

import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import winnow.consensus.restart.LeaderExitWatch;
import winnow.runtime.Loop;

/** The open log, as the {@link LeaderExitWatch} sees it. */
record RatisVoter(Loop loop, Supplier<OpenLog> log, RatisConsensus.Settings settings)
    implements LeaderExitWatch.Voter {
  private static final Method GET_STATE =
      Internals.method(Internals.type("org.apache.ratis.server.impl.RaftServerImpl"), "getState");
  private static final Method SET_LEADER =
      Internals.method(GET_STATE.getReturnType(), "setLeader", RaftPeerId.class, Object.class);

  @Override
  public boolean follows(String member) {
    return settings.peerId(member).equals(log.get().division().getInfo().getLeaderId());
  }

  @Override
  public void forget(String leader) {
    RaftServer.Division division = log.get().division();
    loop.awaitOffloaded(
        () -> {
          synchronized (division) {
            if (follows(leader)) {
              clearLeader(division);
            }
          }
        });
  }

  @Override
  public void greet(String member) {
    OpenLog open = log.get();
    var _ = loop.startOffloaded(() -> open.greet(settings.peerId(member)));
  }

  @Override
  public void stand() {
    Blocking.await(loop, log.get()::stand);
  }

  /** As Ratis does when it begins a pre-vote. It has no public way to do this. */
  private static void clearLeader(RaftServer.Division division) {
    try {
      SET_LEADER.invoke(GET_STATE.invoke(division), null, "the leader's process has ended");
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis keeps its leader elsewhere", e);
    }
  }
}
