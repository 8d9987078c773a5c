package winnow.consensus;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Objects;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Starts a new file of the log when the open one grows old. The log holds bodies and only closed
 * files can be removed, so a quiet cluster would keep deleted data for as long as a file takes to
 * fill. Ratis closes a file only by size or term, and has no public way to ask.
 */
final class SegmentRoller {
  private static final long MAX_AGE_MS = 10_000;

  private static final Method CACHE = Internals.method(SegmentedRaftLog.class, "getRaftLogCache");
  private static final Method OPEN = Internals.method(CACHE.getReturnType(), "getOpenSegment");
  private static final Method HAS_ENTRIES = Internals.method(LogSegment.class, "hasEntries");
  private static final Method ROLL_CACHE =
      Internals.method(CACHE.getReturnType(), "rollOpenSegment", boolean.class);
  private static final Field WRITER = Internals.field(SegmentedRaftLog.class, "fileLogWorker");
  private static final Method ROLL_FILE =
      Internals.method(WRITER.getType(), "rollLogSegment", LogSegment.class);

  private @Nullable Object watched;
  private long watchedSinceMs;

  /** Blocks. Does what Ratis does for an entry that no longer fits, under the same lock. */
  void rollIfOld(RaftLog log, long nowMs) {
    try (var _ = ((SegmentedRaftLog) log).writeLock()) {
      Object cache = CACHE.invoke(log);
      Object open = OPEN.invoke(cache);
      if (!Objects.equals(open, watched)) {
        watched = open;
        watchedSinceMs = nowMs;
      } else if (open != null
          && nowMs - watchedSinceMs >= MAX_AGE_MS
          && log.isOpened()
          && (boolean) HAS_ENTRIES.invoke(open)) {
        ROLL_CACHE.invoke(cache, true);
        ROLL_FILE.invoke(WRITER.get(log), open);
      }
    } catch (ReflectiveOperationException e) {
      // The log may have closed meanwhile.
      if (log.isOpened()) {
        throw new IllegalStateException("Ratis's open file cannot be closed", e);
      }
    }
  }
}
