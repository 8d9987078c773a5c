package winnow.consensus;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import winnow.runtime.Disk;
import winnow.runtime.Loop;

/**
 * The space on the log's disk. Ratis cannot wait for space, so a member that has none closes its
 * log. Thread-safe.
 */
final class LogRoom {
  /** Opening the log may copy its open file twice, which has up to 4 MiB. */
  private static final long OPENING_BYTES = 8 << 20;

  private static final int LOOKS = 20;
  private static final long BETWEEN_LOOKS_MS = 100;

  private final FileStore device;

  LogRoom(Path folder) throws IOException {
    device = Files.getFileStore(Files.createDirectories(folder));
  }

  boolean isExhausted() {
    return isExhaustedAfter(0);
  }

  /** In a fiber. The space must last a while, since whatever filled the disk may still be at it. */
  void awaitEnoughToOpen(Loop loop) {
    for (int looks = 0; looks < LOOKS; loop.sleep(BETWEEN_LOOKS_MS)) {
      looks = isExhaustedAfter(OPENING_BYTES) ? 0 : looks + 1;
    }
  }

  private boolean isExhaustedAfter(long bytes) {
    try {
      return Disk.isExhausted(
          device.getUsableSpace() - bytes, Disk.reserveOf(device.getTotalSpace()));
    } catch (IOException _) {
      // That is another fault, which the log's next write reports.
      return false;
    }
  }
}
