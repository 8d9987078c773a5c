package winnow.ledger.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.Heartbeat.Progress;
import winnow.runtime.Loop;

/**
 * What the leader has heard from each node in its term. A node not yet heard is silent since then.
 */
public final class NodeReports {
  /** A node that is silent this long is down. */
  public static final long DOWN_MS = 2_000;

  /** A copy that is at most this far behind the log's clock is caught up. */
  private static final long CAUGHT_UP_MS = 3_000;

  private record Heard(
      Heartbeat heartbeat, long atMs, Map<Integer, Progress> replicas, Set<Long> replaced) {}

  private final Loop loop;
  private final long startMs;
  private final Map<String, Heard> nodes = new LinkedHashMap<>();
  private Map<String, Long> downBeforeMs = Map.of();

  public NodeReports(Loop loop) {
    this.loop = loop;
    startMs = loop.millis();
  }

  /** Ignores a heartbeat that was overtaken: a restart voids all that the node said before. */
  public void hear(Heartbeat heartbeat) {
    String name = heartbeat.member().name();
    Heard last = nodes.get(name);
    Set<Long> replaced = last == null ? new HashSet<>() : last.replaced();
    if (last != null && last.heartbeat().incarnation() == heartbeat.incarnation()) {
      if (heartbeat.sequence() <= last.heartbeat().sequence()) {
        return;
      }
    } else if (last != null) {
      if (replaced.contains(heartbeat.incarnation()) && isUp(name)) {
        return;
      }
      replaced.add(last.heartbeat().incarnation());
    }
    Map<Integer, Progress> replicas = new HashMap<>();
    heartbeat.replicas().forEach(progress -> replicas.put(progress.partition(), progress));
    nodes.put(name, new Heard(heartbeat, loop.millis(), replicas, replaced));
  }

  /**
   * Whether the topology gives this name to another role, or a node at another address has it and
   * has not yet been silent for long.
   */
  public boolean isNameTaken(Member claimant, Topology topology) {
    Heard heard = nodes.get(claimant.name());
    boolean heardInThisRole = heard != null && heard.heartbeat().member().role() == claimant.role();
    if (!heardInThisRole
        && topology.nodes().stream().anyMatch(node -> claimant.usurps(node.member()))) {
      return true;
    }
    Stream<Member> holder =
        heard != null
            ? Stream.of(heard.heartbeat().member())
            : topology.nodes().stream().filter(Topology.Node::up).map(Topology.Node::member);
    return silentMs(claimant.name()) < DOWN_MS
        && holder.anyMatch(
            other ->
                other.name().equals(claimant.name())
                    && !other.address().equals(claimant.address()));
  }

  public long silentMs(String name) {
    Heard heard = nodes.get(name);
    return loop.millis() - (heard == null ? startMs : heard.atMs());
  }

  /** Takes over how long nodes had been down when the term began. */
  public void inherit(Map<String, Long> downForMs) {
    downBeforeMs = downForMs;
  }

  /** Like {@link #silentMs}, but it counts earlier terms too. */
  public long absentMs(String name) {
    return silentMs(name) + (nodes.containsKey(name) ? 0 : downBeforeMs.getOrDefault(name, 0L));
  }

  public boolean isUp(String name) {
    Heard heard = nodes.get(name);
    return heard != null && loop.millis() - heard.atMs() < DOWN_MS;
  }

  /** The newest heartbeat of each node that is up. */
  public List<Heartbeat> up() {
    long now = loop.millis();
    return nodes.values().stream()
        .filter(heard -> now - heard.atMs() < DOWN_MS)
        .map(Heard::heartbeat)
        .toList();
  }

  public @Nullable Heartbeat last(String name) {
    Heard heard = nodes.get(name);
    return heard == null ? null : heard.heartbeat();
  }

  /** The last that the node said of its copy, however long ago. */
  public @Nullable Progress progress(String name, int partition) {
    Heard heard = nodes.get(name);
    return heard == null ? null : heard.replicas().get(partition);
  }

  public boolean serves(String name, int partition) {
    Progress progress = progress(name, partition);
    return progress != null && progress.serving() && isUp(name);
  }

  /** Whether the copy serves, but has yet to check and repair its bodies. */
  public boolean isUnchecked(String name, int partition) {
    Progress progress = progress(name, partition);
    return progress != null && serves(name, partition) && progress.upkeep().unchecked();
  }

  /** Whether the copy counts toward the three: it is near the log, saves, and is checked. */
  public boolean caughtUp(String name, int partition, long clockMs) {
    Progress progress = progress(name, partition);
    return progress != null
        && serves(name, partition)
        && !progress.upkeep().unchecked()
        && clockMs - progress.durableMs() <= Progress.MOST_UNSAVED_MS
        && clockMs - progress.clockMs() <= CAUGHT_UP_MS;
  }

  /** The last report of each copy of a partition that was serving then. */
  public List<Progress> serving(Topology topology, Role role, int partition) {
    List<Progress> reports = new ArrayList<>();
    for (Topology.Node node : topology.copies(role, partition)) {
      Progress progress = progress(node.member().name(), partition);
      if (progress != null && progress.serving()) {
        reports.add(progress);
      }
    }
    return reports;
  }

  /** The least, over partitions, of the best copy's figure. One with no report gives 0. */
  public long slowest(Topology topology, Role role, ToLongFunction<Progress> figure) {
    return IntStream.range(0, topology.partitions())
        .mapToLong(
            partition ->
                serving(topology, role, partition).stream().mapToLong(figure).max().orElse(0))
        .min()
        .orElse(0);
  }
}
