package winnow.testkit.measure;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import winnow.platform.disk.Ballast;
import winnow.testkit.TestCluster;

/** What the nodes take, in bytes. Those on other machines report it themselves. */
public final class Footprint {
  /** What one node takes. */
  record Use(String node, String role, long bytes) {}

  private Footprint() {}

  /** Allocated blocks, summed over each role's nodes. */
  public static Map<String, Long> disk(TestCluster cluster) {
    return byRole(diskByNode(cluster), Long::sum);
  }

  /** The resident memory of each role's largest node. */
  public static Map<String, Long> memory(TestCluster cluster) {
    return byRole(reported(cluster, "resident_bytes"), Math::max);
  }

  public static String inMegabytes(Map<String, Long> bytes) {
    return bytes.entrySet().stream()
            .map(role -> role.getKey() + " " + Math.round(role.getValue() / 1e6))
            .collect(Collectors.joining(", "))
        + " MB";
  }

  static List<Use> diskByNode(TestCluster cluster) {
    return cluster.isLocal()
        ? cluster.nodes().stream()
            .map(node -> new Use(node.name(), node.role(), Ballast.bytesBeside(node.folder())))
            .toList()
        : reported(cluster, "disk_used_bytes");
  }

  private static List<Use> reported(TestCluster cluster, String counter) {
    return cluster.client().status().getNodesList().stream()
        .map(node -> new Use(node.getName(), node.getRole(), node.getCountersOrDefault(counter, 0)))
        .toList();
  }

  static Map<String, Long> byRole(Collection<Use> uses, BinaryOperator<Long> merge) {
    return uses.stream().collect(Collectors.toMap(Use::role, Use::bytes, merge, TreeMap::new));
  }
}
