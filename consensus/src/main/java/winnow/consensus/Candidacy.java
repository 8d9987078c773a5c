package winnow.consensus;

import java.lang.reflect.Method;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import winnow.runtime.Unavailable;

/**
 * Decides when Ratis may stand for election. The gate cannot do that alone: with a log from when it
 * was the only member, Ratis would win without sending a message. Thread-safe, and may block.
 */
final class Candidacy {
  private static final Class<?> SERVER =
      Internals.type("org.apache.ratis.server.impl.RaftServerImpl");
  private static final Method START_AS_PEER =
      Internals.method(SERVER, "startAsPeer", RaftPeerRole.class);
  private static final Method CHANGE_TO_CANDIDATE =
      Internals.method(SERVER, "changeToCandidate", boolean.class);
  private static final Method GET_ROLE = Internals.method(SERVER, "getRole");
  private static final Method PAUSE =
      Internals.method(GET_ROLE.getReturnType(), "setLeaderElectionPause", boolean.class);
  private static final Method START_ELECTION =
      Internals.method(GET_ROLE.getReturnType(), "startLeaderElection", SERVER, boolean.class);

  private final RaftServer.Division division;
  private volatile boolean allowed;

  /** Call before the server starts. It is not allowed at first. */
  Candidacy(RaftServer.Division division) {
    this.division = division;
    call(PAUSE, call(GET_ROLE, division), true);
  }

  /** A server that its log does not list yet would otherwise take no term, and give no vote. */
  void beginAsFollower() {
    synchronized (division) {
      if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
        call(START_AS_PEER, division, RaftPeerRole.FOLLOWER);
      }
    }
  }

  boolean isAllowed() {
    return allowed;
  }

  /** Ratis still becomes a candidate while it is not allowed, and then waits. */
  boolean allow(boolean now) {
    synchronized (division) {
      Object role = call(GET_ROLE, division);
      allowed = now;
      call(PAUSE, role, !now);
      if (now && division.getInfo().isAlive() && division.getInfo().isCandidate()) {
        call(START_ELECTION, role, division, false);
      }
    }
    return now;
  }

  /** Does what a follower does when its leader has been silent, with the pre-vote. */
  boolean stand() {
    synchronized (division) {
      boolean stands = division.getInfo().isAlive() && division.getInfo().isFollower();
      if (stands) {
        call(CHANGE_TO_CANDIDATE, division, false);
      }
      return stands;
    }
  }

  private static Object call(Method method, Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new Unavailable("this member cannot stand for election: " + e);
    }
  }
}
