package winnow.consensus;

import java.lang.reflect.Method;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/**
 * Keeps a member's cache of the log within its bound. Ratis trims it only when a segment closes by
 * size, so never under a light load, where {@link SegmentRoller} closes them all. And on a leader
 * whose follower is down, it drops one segment however many closed together. It has no public way
 * to ask for more.
 */
final class Eviction {
  private static final int MOST_SEGMENTS = 32;
  private static final Method CACHE = Internals.method(SegmentedRaftLog.class, "getRaftLogCache");
  private static final Method IS_FULL = Internals.method(CACHE.getReturnType(), "shouldEvict");
  private static final Method EVICT =
      Internals.method(SegmentedRaftLog.class, "checkAndEvictCache");

  private Eviction() {}

  /** Blocks. */
  static void catchUp(RaftLog log) {
    try {
      for (int i = 0; i < MOST_SEGMENTS && (boolean) IS_FULL.invoke(CACHE.invoke(log)); i++) {
        EVICT.invoke(log);
      }
    } catch (ReflectiveOperationException e) {
      // The log may have closed meanwhile.
      if (log.isOpened()) {
        throw new IllegalStateException("Ratis's cache cannot be trimmed", e);
      }
    }
  }
}
