package winnow.collector.rebuild;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.collector.index.WindowReplay;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Cluster;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Counters;
import winnow.runtime.Network;
import winnow.runtime.Retries;

/**
 * Tells whether a build's new copies are still on their way to the end of the log. They replay the
 * window, and then all that was logged during the build, which may take any length of time. A new
 * attempt would only have to replay as much again.
 */
final class CatchUpWatch {
  private static final long ASK_MS = 5_000;

  /** A copy that is nearer to the end of the log has caught up. A TID is about a microsecond. */
  private static final long BEHIND_TIDS = 5_000_000;

  @Dispensable
  @RequestId(value = 0x7be1d05c93a4f268L, cost = Cost.PROMPT)
  record GetReplayed() implements Request<Replayed> {}

  /** How many commits of windows the node has replayed since it started. */
  record Replayed(long shares) {}

  private final Fanout fanout;
  private final Cluster cluster;
  private final List<Integer> partitions;

  /** At the last look: the foremost position of each partition that was behind. */
  private Map<Integer, Long> behind = Map.of();

  private Map<String, Replayed> replayed = Map.of();

  CatchUpWatch(Fanout fanout, Cluster cluster, List<Integer> partitions) {
    this.fanout = fanout;
    this.cluster = cluster;
    this.partitions = partitions;
  }

  /** On every collector. */
  static void serve(Network network, Counters counters) {
    network.serve(
        GetReplayed.class, _ -> new Replayed(counters.get(WindowReplay.SHARES_REPLAYED).sum()));
  }

  /** In a fiber: whether a partition that was behind at the last look has come further since. */
  boolean look() {
    var newest = new LedgerCalls.GetNewest();
    long end =
        Retries.untilAnswered(fanout.loop(), ASK_MS, () -> cluster.askLedger(newest)).position();
    Topology topology = cluster.topology();
    Map<Integer, Long> positions = new HashMap<>();
    fanout.forEach(partitions, it -> positions.put(it, foremost(topology, it)));
    List<String> collectors =
        topology.nodes(Role.COLLECTOR).stream().map(node -> node.member().address()).toList();
    Map<String, Replayed> shares = fanout.network().canvass(collectors, new GetReplayed(), ASK_MS);
    boolean hasMoved =
        behind.entrySet().stream()
                .anyMatch(it -> positions.getOrDefault(it.getKey(), 0L) > it.getValue())
            || (!behind.isEmpty()
                && replayed.entrySet().stream()
                    .anyMatch(
                        it ->
                            !shares
                                .getOrDefault(it.getKey(), it.getValue())
                                .equals(it.getValue())));
    positions.values().removeIf(position -> end - position < BEHIND_TIDS);
    behind = positions;
    replayed = shares;
    return hasMoved;
  }

  private long foremost(Topology topology, int partition) {
    return fanout
        .network()
        .canvass(HintFlood.up(topology, partition), new RoutingCalls.Locate(partition), ASK_MS)
        .values()
        .stream()
        .mapToLong(location -> location.position().tid())
        .max()
        .orElse(0);
  }
}
