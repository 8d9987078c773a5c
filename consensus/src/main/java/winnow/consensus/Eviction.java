package winnow.consensus;

import java.lang.reflect.Method;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/**
 * Keeps a leader's cache of the log within its bound. While a follower is down, Ratis drops one
 * segment for each signal, and the signals of segments that close together count as one. So its
 * cache grows with every large entry, and it has no public way to ask for more.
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
