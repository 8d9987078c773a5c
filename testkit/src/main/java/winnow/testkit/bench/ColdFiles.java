package winnow.testkit.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.testkit.TestCluster;
import winnow.testkit.measure.Report;

/**
 * Keeps the stores' and collectors' own files out of the page cache, as if the data were far larger
 * than memory. It touches no other file, and what the nodes cache themselves stays.
 */
public final class ColdFiles implements AutoCloseable {
  private static final long EVERY_MS = 100;

  /** A loop's thread is named after its role. */
  private static final Pattern LOOP = Pattern.compile("(store|collector)-\\d+\\s*");

  private final TestCluster cluster;
  private final Report report;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> evicting;

  /** Evicts until it is closed, and then reports what the nodes have read from the disk. */
  public ColdFiles(TestCluster cluster, Report report) {
    if (!cluster.isLocal()) {
      throw new IllegalArgumentException("--cold needs a cluster on this machine");
    }
    this.cluster = cluster;
    this.report = report;
    List<Path> folders = nodes().map(TestCluster.Node::folder).toList();
    evicting =
        timer.scheduleWithFixedDelay(
            () -> folders.forEach(ColdFiles::evict), 0, EVERY_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    boolean failed = evicting.isDone();
    timer.close();
    if (failed) {
      throw new IllegalStateException("the files were not kept cold", evicting.exceptionNow());
    }
    long all = 0;
    long onLoops = 0;
    for (TestCluster.Node node : nodes().toList()) {
      Path process = Path.of("/proc/" + node.pid());
      all += bytesRead(process);
      for (String name : Folders.list(process.resolve("task"))) {
        Path thread = process.resolve("task", name);
        onLoops += LOOP.matcher(textOf(thread.resolve("comm"))).matches() ? bytesRead(thread) : 0;
      }
    }
    report.add("read from disk", "%,d MiB, of which %,d on loops", all >> 20, onLoops >> 20);
    report.figure("disk_read_mib", all >> 20);
    report.figure("loops_read_mib", onLoops >> 20);
  }

  private Stream<TestCluster.Node> nodes() {
    return Stream.of("store", "collector").flatMap(role -> cluster.nodes(role).stream());
  }

  private static void evict(Path folder) {
    for (String name : Folders.list(folder)) {
      Path path = folder.resolve(name);
      try {
        if (name.endsWith(".sst") || name.endsWith(".seg")) {
          Libc.dropFromPageCache(path);
        } else if (Files.readAttributes(path, BasicFileAttributes.class).isDirectory()) {
          evict(path);
        }
      } catch (IOException e) {
        if (Folders.exists(path)) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private static long bytesRead(Path task) {
    String label = "read_bytes: ";
    return textOf(task.resolve("io"))
        .lines()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.substring(label.length())))
        .sum();
  }

  /** Empty if the thread has just ended. */
  private static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }
}
