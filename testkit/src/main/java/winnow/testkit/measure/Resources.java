package winnow.testkit.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import winnow.testkit.TestCluster;
import winnow.testkit.Violation;

/** What a node's process holds at one moment. The heap is what a full collection leaves. */
public record Resources(long heapBytes, long threads, long descriptors) {
  private static final Pattern TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)$");

  /** The JVM writes these over dead space that is not worth compacting. */
  private static final Pattern FILLER =
      Pattern.compile("(?m)^ *\\d+: +\\d+ +(\\d+) +\\S*jdk\\.internal\\.vm\\.Filler");

  /** Stops the node for as long as it takes to walk its heap. */
  public static Resources of(TestCluster.Node node) {
    Path process = Path.of("/proc", Long.toString(node.pid()));
    try {
      long threads = entries(process.resolve("task"));
      long descriptors = entries(process.resolve("fd"));
      return new Resources(liveHeap(node), threads, descriptors);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot measure " + node.name() + "; has it stopped? " + e, e);
    }
  }

  private static long entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.count();
    }
  }

  private static long liveHeap(TestCluster.Node node) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process histogram =
        new ProcessBuilder(jcmd, Long.toString(node.pid()), "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String output = new String(histogram.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Matcher total = TOTAL.matcher(output);
    if (!total.find()) {
      throw new Violation("jcmd did not measure the heap of " + node.name() + ": " + output);
    }
    return Long.parseLong(total.group(1))
        - FILLER.matcher(output).results().mapToLong(row -> Long.parseLong(row.group(1))).sum();
  }
}
