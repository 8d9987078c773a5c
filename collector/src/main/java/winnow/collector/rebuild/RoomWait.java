package winnow.collector.rebuild;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.replica.RefillCalls;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Puts off the next attempt at a build while it would run out of disk room as the last did, since
 * each reads all the stores. The shortage may have been a passing one, so the wait has an end,
 * which is later each time.
 */
final class RoomWait {
  private static final Logger LOG = LoggerFactory.getLogger(RoomWait.class);
  private static final long FIRST_WAIT_MS = 60_000;
  private static final long LONGEST_WAIT_MS = 1_800_000;
  private static final long ASK_MS = 2_000;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private long waitMs = FIRST_WAIT_MS;

  RoomWait(Loop loop, Network network, Cluster cluster) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
  }

  /**
   * In a fiber, once an attempt has failed. An operator's order to rebuild ends the wait too.
   * Returns whether room is still lacking.
   */
  boolean after(long marker) {
    long endMs = loop.millis() + waitMs;
    OptionalInt cramped =
        IntStream.range(0, cluster.topology().partitions()).filter(this::lacksRoom).findFirst();
    if (cramped.isEmpty()) {
      return false;
    }
    int partition = cramped.getAsInt();
    LOG.warn("the build waits up to {} s for room for partition {}", waitMs / 1_000, partition);
    waitMs = Math.min(2 * waitMs, LONGEST_WAIT_MS);
    while (loop.millis() < endMs && isStillWanted(marker) && lacksRoom(partition)) {
      loop.sleep(ASK_MS);
    }
    return loop.millis() >= endMs;
  }

  /** A build has succeeded. */
  void reset() {
    waitMs = FIRST_WAIT_MS;
  }

  private boolean lacksRoom(int partition) {
    List<String> holders =
        cluster.topology().copies(Role.COLLECTOR, partition).stream()
            .filter(Topology.Node::up)
            .map(node -> node.member().address())
            .toList();
    Map<String, RefillCalls.Room> answers =
        network.canvass(holders, new RefillCalls.AskRoom(partition), ASK_MS);
    return !answers.isEmpty() && answers.values().stream().allMatch(RefillCalls.Room::lacking);
  }

  private boolean isStillWanted(long marker) {
    try {
      return cluster.askLedger(new LedgerCalls.GetNewest()).rebuildMarker() == marker;
    } catch (Unavailable e) {
      return true;
    }
  }
}
