package winnow.consensus;

import java.lang.reflect.Method;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * A leader that is elected during a change keeps a sender for the node that its own list drops.
 * Ratis would then fail to add that node, and refuse every further change in the term.
 */
final class StaleSenders {
  private static final Method GET_ROLE =
      Internals.method(Internals.type("org.apache.ratis.server.impl.RaftServerImpl"), "getRole");
  private static final Method GET_LEADER_STATE =
      Internals.method(GET_ROLE.getReturnType(), "getLeaderState");
  private static final Method GET_SENDERS =
      Internals.method(
          Internals.type("org.apache.ratis.server.impl.LeaderStateImpl"), "getLogAppenders");

  private StaleSenders() {}

  /** Blocks. Call before a change. */
  static void remove(RaftServer.Division division) {
    synchronized (division) {
      if (((Optional<?>) call(GET_LEADER_STATE, call(GET_ROLE, division))).orElse(null)
          instanceof LeaderState leader) {
        // A restart makes no new sender for a node that is not listed.
        ((Stream<?>) call(GET_SENDERS, leader))
            .map(LogAppender.class::cast)
            .filter(sender -> !leader.isFollowerBootstrapping(sender.getFollower()))
            .filter(sender -> division.getRaftConf().getPeer(sender.getFollowerId()) == null)
            .toList()
            .forEach(leader::restart);
      }
    }
  }

  private static Object call(Method method, Object target) {
    try {
      return method.invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis keeps its senders elsewhere", e);
    }
  }
}
