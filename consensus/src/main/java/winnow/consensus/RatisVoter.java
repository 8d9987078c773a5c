package winnow.consensus;

import java.lang.reflect.Method;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import winnow.consensus.restart.KnownMembers;
import winnow.consensus.restart.LeaderExitWatch;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/** The open log, as the {@link LeaderExitWatch} sees it. */
record RatisVoter(Loop loop, Supplier<OpenLog> log, KnownMembers members, BooleanSupplier proven)
    implements LeaderExitWatch.Voter {
  private static final Method GET_STATE =
      Internals.method(Internals.type("org.apache.ratis.server.impl.RaftServerImpl"), "getState");
  private static final Method SET_LEADER =
      Internals.method(GET_STATE.getReturnType(), "setLeader", RaftPeerId.class, Object.class);

  @Override
  public boolean follows(String member) {
    return idOf(member).equals(log.get().division().getInfo().getLeaderId());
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
    if (proven.getAsBoolean()) {
      RaftPeerId voter = idOf(member);
      var _ = loop.startOffloaded(() -> open.greet(voter));
    }
  }

  @Override
  public void stand() {
    Blocking.await(loop, log.get().candidacy()::stand);
  }

  private RaftPeerId idOf(String member) {
    return RaftPeers.id(
        members.current().seatOf(member).orElseThrow(() -> new Unavailable(member + " has left")));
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
