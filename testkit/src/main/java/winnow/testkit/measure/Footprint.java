package winnow.testkit.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Scanner;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import winnow.testkit.TestCluster;

/** What the nodes take, in bytes, by role. Those on other machines report it themselves. */
public final class Footprint {
  private Footprint() {}

  /** Allocated blocks, summed over each role's nodes. */
  public static Map<String, Long> disk(TestCluster cluster) {
    if (!cluster.isLocal()) {
      return reported(cluster, "disk_used_bytes", Long::sum);
    }
    var bytes = new TreeMap<String, Long>();
    for (TestCluster.Node node : cluster.nodes()) {
      bytes.merge(node.role(), du(node.folder()), Long::sum);
    }
    return bytes;
  }

  /** The resident memory of each role's largest node. */
  public static Map<String, Long> memory(TestCluster cluster) {
    return reported(cluster, "resident_bytes", Math::max);
  }

  private static Map<String, Long> reported(
      TestCluster cluster, String counter, BinaryOperator<Long> merge) {
    var bytes = new TreeMap<String, Long>();
    for (var node : cluster.client().status().getNodesList()) {
      bytes.merge(node.getRole(), node.getCountersOrDefault(counter, 0), merge);
    }
    return bytes;
  }

  public static String inMegabytes(Map<String, Long> bytes) {
    return bytes.entrySet().stream()
            .map(role -> role.getKey() + " " + Math.round(role.getValue() / 1e6))
            .collect(Collectors.joining(", "))
        + " MB";
  }

  /** du fails whenever a file is deleted under it, and still counts. */
  private static long du(Path folder) {
    try {
      Process process =
          new ProcessBuilder("du", "-sk", folder.toString())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try (var output = new Scanner(process.getInputStream(), StandardCharsets.UTF_8)) {
        return output.hasNextLong() ? output.nextLong() * 1_024 : 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot run du: " + e, e);
    }
  }
}
