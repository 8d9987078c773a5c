package winnow.consensus;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Removes the log's oldest files without holding up its writes.
 *
 * <p>Ratis deletes them on the thread that writes the log, at about the same moment on every
 * member, and freeing a file's blocks waits for the disk. So the files are held open meanwhile:
 * Ratis only drops their names, and the blocks go when they are closed here.
 */
final class Pruner {
  private static final int FILES_A_STEP = 8;
  private static final long PATIENCE_MS = 1_000;

  private final LogFolder folder;
  private long reached = RaftLog.INVALID_LOG_INDEX;

  Pruner(LogFolder folder) {
    this.folder = folder;
  }

  /** Blocks. {@code purge} has Ratis remove the files that hold nothing after an index. */
  void stepToward(long limit, LongFunction<CompletableFuture<Long>> purge) throws IOException {
    if (limit <= reached) {
      return;
    }
    NavigableMap<Long, Path> files = folder.closedSegments();
    long step =
        files.subMap(reached, false, limit, true).keySet().stream()
            .skip(FILES_A_STEP - 1)
            .findFirst()
            .orElse(limit);
    try (Closer held = Closer.create()) {
      for (Path file : files.headMap(step, true).values()) {
        hold(file, held);
      }
      purge
          .apply(step)
          .handle((_, _) -> true)
          .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
          .join();
    }
    reached = step;
  }

  private static void hold(Path file, Closer held) throws IOException {
    try {
      held.register(FileChannel.open(file));
    } catch (NoSuchFileException e) {
      // An earlier step that was not waited out has removed it.
    }
  }
}
