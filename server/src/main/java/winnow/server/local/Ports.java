package winnow.server.local;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import winnow.platform.SetupFailure;
import winnow.platform.net.Address;
import winnow.server.node.NodeSettings;

/** The ports that a local cluster needs. */
final class Ports {
  /** A process that was killed just now keeps its ports until its memory has been released. */
  private static final Duration RELEASE = Duration.ofSeconds(2);

  /** Browsers refuse some ports below this, and a gateway serves the status page. */
  private static final int FIRST = 10_100;

  /** Linux gives outgoing connections the ports from 32,768 up, and some hosts from here. */
  private static final int OUTGOING = 16_384;

  private Ports() {}

  /** The start of a free range, below those that the kernel gives to outgoing connections. */
  static int freeRange(int length) {
    for (int attempt = 0; attempt < 100; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST, OUTGOING - length);
      if (IntStream.range(first, first + length)
          .allMatch(port -> new Address("127.0.0.1", port).obstacle().isEmpty())) {
        return first;
      }
    }
    throw new SetupFailure("found no " + length + " free ports in a row. Choose them with --port.");
  }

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
