package winnow.consensus;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.leader.FollowerInfo;

/**
 * How far a leader may cut its log. It waits a while for a follower that is alive but behind: one
 * that copies the state needs the entries after the copy, or it would have to copy again for ever.
 */
final class Retention {
  private static final long SILENCE_MS = 10_000;
  private static final long LONGEST_WAIT_MS = 60_000;

  private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();
  private long patientUntilMs = Long.MAX_VALUE;

  void follow(FollowerInfo follower) {
    followers.put(follower.getId(), follower);
  }

  Collection<FollowerInfo> followers() {
    return followers.values();
  }

  long limit(long cut, long nowMs) {
    long needed =
        followers.values().stream()
            .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() < SILENCE_MS)
            .mapToLong(FollowerInfo::getMatchIndex)
            .min()
            .orElse(Long.MAX_VALUE);
    if (needed > cut || nowMs >= patientUntilMs) {
      patientUntilMs = Long.MAX_VALUE;
      return cut;
    }
    patientUntilMs = Math.min(patientUntilMs, nowMs + LONGEST_WAIT_MS);
    // The follower's last entry stays, as the one that the next append names.
    return needed - 1;
  }
}
