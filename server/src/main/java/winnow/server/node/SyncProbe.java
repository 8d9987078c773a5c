package winnow.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.LongConsumer;
import winnow.platform.Folders;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** Times a small durable write every second, so that the status can name a node that is slow. */
final class SyncProbe {
  private static final long PAUSE_MS = 1_000;

  private final long[] recentMs = new long[5];
  private int probes;

  private SyncProbe() {}

  /** Reports the median of the last few writes, or how long one has hung if that is longer. */
  static void start(Loop loop, Path file, LongConsumer reportMs) {
    SyncProbe probe = new SyncProbe();
    loop.repeat(PAUSE_MS, () -> probe.measure(loop, file, reportMs));
  }

  private void measure(Loop loop, Path file, LongConsumer reportMs) {
    long start = loop.millis();
    Promise<Boolean> written = loop.startOffloaded(() -> write(file));
    while (!written.doneWithin(3 * PAUSE_MS)) {
      reportMs.accept(loop.millis() - start);
    }
    recentMs[probes++ % recentMs.length] = loop.millis() - start;
    reportMs.accept(Arrays.stream(recentMs).sorted().toArray()[recentMs.length / 2]);
  }

  private static void write(Path file) {
    try {
      Folders.sync(
          Files.write(file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    } catch (IOException e) {
      // Only the time matters here. The node's own writes deal with a disk that is full or fails.
    }
  }
}
