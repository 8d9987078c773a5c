package winnow.ledger.leader.status;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.ledger.placement.NodeReports;
import winnow.model.Member;
import winnow.model.message.Heartbeat;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/**
 * Asks nodes whether they are still the processes that sent the last heartbeats. A heartbeat counts
 * for two seconds, which is long enough to empty a node and to ask whether the next may follow.
 */
public final class IncarnationCheck {
  /** Those who ask within this time share one round. */
  private static final long GATHER_MS = 10;

  private final Loop loop;
  private final Network network;
  private final NodeReports roster;
  private @Nullable Promise<Map<String, Heartbeat.Incarnation>> next;

  public IncarnationCheck(Loop loop, Network network, NodeReports roster) {
    this.loop = loop;
    this.network = network;
    this.roster = roster;
  }

  /**
   * In a fiber: the names of those whose heartbeats a round that began after the call leaves in
   * doubt.
   */
  public List<String> unconfirmed(Supplier<List<Member>> nodes) {
    if (next == null) {
      next = loop.fork(() -> ask(nodes));
    }
    Map<String, Heartbeat.Incarnation> answers = next.await();
    return nodes.get().stream()
        .filter(node -> !isConfirmed(node, answers.get(node.address())))
        .map(Member::name)
        .toList();
  }

  private Map<String, Heartbeat.Incarnation> ask(Supplier<List<Member>> nodes) {
    loop.sleep(GATHER_MS);
    next = null;
    List<String> addresses = nodes.get().stream().map(Member::address).distinct().toList();
    return network.canvass(addresses, new Heartbeat.GetIncarnation(), NodeReports.DOWN_MS);
  }

  private boolean isConfirmed(Member node, Heartbeat.@Nullable Incarnation answer) {
    Heartbeat last = roster.last(node.name());
    return answer != null
        && last != null
        && answer.value() == last.incarnation()
        && last.counter(Heartbeat.STOPPING) == 0;
  }
}
