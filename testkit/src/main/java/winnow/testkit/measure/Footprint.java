package winnow.testkit.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import winnow.testkit.TestCluster;

/** What a local cluster's nodes take, in bytes, by role. */
public final class Footprint {
  private Footprint() {}

  /** Allocated blocks, summed over each role's nodes. */
  public static Map<String, Long> disk(TestCluster cluster) {
    var bytes = new TreeMap<String, Long>();
    for (TestCluster.Node node : cluster.nodes()) {
      bytes.merge(node.role(), kibibytes("du", "-sk", node.folder().toString()), Long::sum);
    }
    return bytes;
  }

  /** The resident memory of each role's largest node. */
  public static Map<String, Long> memory(TestCluster cluster) {
    var bytes = new TreeMap<String, Long>();
    for (TestCluster.Node node : cluster.cpu().keySet()) {
      bytes.merge(node.role(), kibibytes("ps", "-o", "rss=", "-p", "" + node.pid()), Math::max);
    }
    return bytes;
  }

  public static String inMegabytes(Map<String, Long> bytes) {
    return bytes.entrySet().stream()
            .map(role -> role.getKey() + " " + Math.round(role.getValue() / 1e6))
            .collect(Collectors.joining(", "))
        + " MB";
  }

  /** The exit code is ignored: du fails whenever a file is deleted under it, and still counts. */
  private static long kibibytes(String... command) {
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
      try (var output = new java.util.Scanner(process.getInputStream(), StandardCharsets.UTF_8)) {
        return output.nextLong() * 1_024;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run " + command[0] + ": " + e, e);
    }
  }
}
