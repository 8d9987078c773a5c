package winnow.testkit.chaos.fault;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A network namespace for each node, joined by one more that routes between them. The router drops
 * a cut link's packets in silence, as a broken network does. It needs root, and iproute2.
 */
public final class Namespaces implements AutoCloseable {
  /** Each link takes four of the subnet's addresses, and the first is the clients'. */
  private static final int MOST_NODES = 63;

  /** A token bucket drops every packet that is larger than its burst. */
  static final String SMALL_PACKETS = "rate 10gbit burst 1300 limit 1mb";

  static final String THIN = "rate 1mbit burst 16kb latency 50ms";

  private final long owner = ProcessHandle.current().pid();
  private final String router = namespace("router");

  /** In the range that is reserved for network benchmarks. */
  private final String subnet = "198.18.%d.".formatted(owner % 256);

  private final Map<String, String> addresses = new LinkedHashMap<>();
  private final List<String> cuts = new ArrayList<>();
  private final Thread disposal = new Thread(this::dispose);

  public Namespaces() {
    ip("netns add %s", router);
    Runtime.getRuntime().addShutdownHook(disposal);
    Command.run(
        "ip", "netns", "exec", router, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward");
    String outside = "winnow" + owner;
    ip("link add %s type veth peer name link0 netns %s", outside, router);
    ip("-n %s address add %s1/30 dev link0", router, subnet);
    ip("-n %s link set link0 up", router);
    ip("address add %s2/30 dev %s", subnet, outside);
    ip("link set %s up", outside);
    ip("route add %s0/24 via %s1", subnet, subnet);
  }

  /** A command that execs the node's own. */
  List<String> wrapper(String node) {
    return List.of("ip", "netns", "exec", namespace(node));
  }

  /** Drops what one node sends to another. */
  void cut(String from, String to) {
    String rule = "from %s to %s blackhole".formatted(address(from), address(to));
    ip("-n %s rule add %s", router, rule);
    cuts.add(rule);
  }

  void heal() {
    cuts.forEach(rule -> ip("-n %s rule del %s", router, rule));
    cuts.clear();
  }

  /** Puts what a node sends through a token bucket with these settings, for a while. */
  void whileNarrowed(String node, String bucket, Runnable meanwhile) {
    ip("netns exec %s tc qdisc add dev eth0 root tbf %s", namespace(node), bucket);
    meanwhile.run();
    ip("netns exec %s tc qdisc del dev eth0 root", namespace(node));
  }

  @Override
  public void close() {
    if (Runtime.getRuntime().removeShutdownHook(disposal)) {
      dispose();
    }
  }

  String address(String node) {
    return addresses.computeIfAbsent(node, _ -> connect(node, addresses.size() + 1));
  }

  private String connect(String node, int link) {
    if (link > MOST_NODES) {
      throw new IllegalArgumentException("links can be cut among at most " + MOST_NODES + " nodes");
    }
    String inside = namespace(node);
    String gateway = subnet + (4 * link + 1);
    String address = subnet + (4 * link + 2);
    ip("netns add %s", inside);
    ip("-n %s link add link%d type veth peer name eth0 netns %s", router, link, inside);
    ip("-n %s address add %s/30 dev link%d", router, gateway, link);
    ip("-n %s link set link%d up", router, link);
    ip("-n %s address add %s/30 dev eth0", inside, address);
    ip("-n %s link set eth0 up", inside);
    ip("-n %s link set lo up", inside);
    ip("-n %s route add %s0/24 via %s", inside, subnet, gateway);
    return address;
  }

  private void dispose() {
    addresses.keySet().forEach(node -> ip("netns del %s", namespace(node)));
    ip("netns del %s", router);
  }

  private String namespace(String node) {
    return "winnow-%d-%s".formatted(owner, node);
  }

  @FormatMethod
  private static void ip(String format, Object... values) {
    Command.run(("ip " + format.formatted(values)).split(" ", -1));
  }
}
