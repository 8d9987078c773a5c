package winnow.server.local;

import java.time.Duration;
import winnow.platform.SetupFailure;
import winnow.platform.net.Address;
import winnow.server.node.NodeSettings;

/** The ports that a local cluster needs. */
final class Ports {
  /** A process that was killed just now keeps its ports until its memory has been released. */
  private static final Duration RELEASE = Duration.ofSeconds(2);

  private Ports() {}

  static void requireFree(NodeSettings node) {
    for (Address address : node.listensOn()) {
      // Any other address may be inside a network namespace, where only the node can try it.
      if (address.isLoopback() && !Processes.within(RELEASE, () -> address.obstacle().isEmpty())) {
        throw new SetupFailure(
            "%s %s. Stop what uses the port, or give a new cluster another --port."
                .formatted(node.name(), address.obstacle().orElse("cannot listen on " + address)));
      }
    }
  }
}
