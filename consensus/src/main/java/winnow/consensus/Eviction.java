package winnow.consensus;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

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
  private static final Field TRIMMER = Internals.field(SegmentedRaftLog.class, "cacheEviction");

  private Eviction() {}

  /**
   * Ratis closes a log by waiting for its trimming thread, under the lock that this thread may be
   * waiting for (RATIS-2719). This one has another thread trim, so it can always be interrupted.
   */
  static void install(RaftLog log) {
    try {
      AwaitToRun ratiss = (AwaitToRun) TRIMMER.get(log);
      TRIMMER.set(log, new AwaitToRun("raft-eviction", () -> awaitCatchUp(log)).start());
      ratiss.close();
    } catch (IllegalAccessException e) {
      throw new LinkageError("this version of Ratis trims its cache otherwise", e);
    }
  }

  private static void awaitCatchUp(RaftLog log) {
    try {
      Thread.startVirtualThread(() -> catchUp(log)).join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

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
