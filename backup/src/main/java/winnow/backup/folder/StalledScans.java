package winnow.backup.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Notices the files of a scan that another process has claimed, and that have stopped growing. */
public final class StalledScans {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Sighting(long bytes, long nanos) {}

  private final Path folder;
  private final Map<String, Sighting> unchanged = new ConcurrentHashMap<>();

  public StalledScans(Path folder) {
    this.folder = folder;
  }

  /** A false alarm only makes two processes read the partition. */
  public boolean hasStalled(String name) {
    Sighting now = new Sighting(sizeOf(FrameWriter.partial(folder, name)), System.nanoTime());
    Sighting first = unchanged.merge(name, now, (old, _) -> old.bytes == now.bytes ? old : now);
    return now.nanos - first.nanos >= PATIENCE.toNanos();
  }

  private static long sizeOf(Path file) {
    try {
      return Files.size(file);
    } catch (NoSuchFileException _) {
      return 0;
    } catch (IOException e) {
      throw new BadFile(file, e);
    }
  }
}
