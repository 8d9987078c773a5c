package winnow.collector.rebuild;

import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.rebuild.GraphSender.Receiver;
import winnow.replica.Cluster;
import winnow.replica.pacing.SlowMachine;
import winnow.runtime.Network;

/** Takes the copies on slow machines out of a build. They later copy a peer. */
final class SlowReceivers {
  private static final Logger LOG = LoggerFactory.getLogger(SlowReceivers.class);

  /** With so many other copies of each partition, the build still outlives a fault. */
  private static final int KEPT = 2;

  private final Network network;
  private final Cluster cluster;
  private Map<String, Boolean> slow = Map.of();

  SlowReceivers(Network network, Cluster cluster) {
    this.network = network;
    this.cluster = cluster;
  }

  /** In a fiber. */
  void dropFrom(List<Receiver> receivers) {
    slow = SlowMachine.askCollectors(network, cluster.topology());
    int[] quick = new int[cluster.topology().partitions()];
    receivers.stream()
        .filter(receiver -> !slow.getOrDefault(receiver.address(), true))
        .forEach(receiver -> quick[receiver.partition()]++);
    if (receivers.removeIf(it -> isSlow(it.address()) && quick[it.partition()] >= KEPT)) {
      LOG.warn("the build goes on without some copies on slow machines");
    }
  }

  boolean isSlow(String address) {
    return slow.getOrDefault(address, false);
  }
}
