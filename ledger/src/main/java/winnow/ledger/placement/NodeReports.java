package winnow.ledger.placement;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.Heartbeat.Progress;
import winnow.runtime.Disk;
import winnow.runtime.Loop;

/**
 * What the leader has heard from each node in its term. A node not yet heard is silent since then.
 */
public final class NodeReports {
  /** A node that is silent this long is down. */
  public static final long DOWN_MS = 2_000;

  /** A copy that is at most this far behind the log's clock is caught up. */
  private static final long CAUGHT_UP_MS = 3_000;

  /** A node's newest heartbeat. Each node keeps one of these for the whole term. */
  private static final class Heard {
    final Int2ObjectMap<Progress> replicas = new Int2ObjectOpenHashMap<>(4);

    /** The highest sequence that has come from each of the node's starts. */
    final Long2LongMap sequences = new Long2LongOpenHashMap(1);

    Heartbeat heartbeat;
    long atMs;

    /** When any of its starts last said something new. */
    long spokeAtMs;

    Heard(Heartbeat first) {
      heartbeat = first;
      sequences.defaultReturnValue(-1);
    }
  }

  private final Loop loop;
  private final long startMs;
  private final Map<String, Heard> nodes = new LinkedHashMap<>();
  private Map<String, Long> downBeforeMs = Map.of();

  /**
   * The nodes of {@link #indexed}, in its order. The leader goes through every copy many times a
   * second, and looking each up by name took most of that time.
   */
  private @Nullable Heard[] byPosition = {};

  private @Nullable Topology indexed;

  public NodeReports(Loop loop) {
    this.loop = loop;
    startMs = loop.millis();
  }

  /**
   * Ignores a heartbeat that was overtaken. A restart voids all that the node said before, and the
   * start that is heard second is taken for the later one. That may be wrong, so the other still
   * counts as a sign of life, and is believed again once the second has fallen silent.
   */
  public void hear(Heartbeat heartbeat) {
    String name = heartbeat.member().name();
    Heard last = nodes.get(name);
    if (last == null) {
      last = new Heard(heartbeat);
      nodes.put(name, last);
      indexed = null;
    }
    long before = last.sequences.get(heartbeat.incarnation());
    if (heartbeat.sequence() <= before) {
      return;
    }
    last.sequences.put(heartbeat.incarnation(), heartbeat.sequence());
    last.spokeAtMs = loop.millis();
    if (before >= 0 && heartbeat.incarnation() != last.heartbeat.incarnation() && isUp(name)) {
      return;
    }
    last.heartbeat = heartbeat;
    last.atMs = loop.millis();
    last.replicas.clear();
    for (Progress progress : heartbeat.replicas()) {
      last.replicas.put(progress.partition(), progress);
    }
  }

  /**
   * Whether the topology gives this name to another role, or a node at another address has it and
   * has not yet been silent for long.
   */
  public boolean isNameTaken(Member claimant, Topology topology) {
    Heard heard = nodes.get(claimant.name());
    if (heard != null && heard.heartbeat.member().equals(claimant)) {
      return false;
    }
    boolean heardInThisRole = heard != null && heard.heartbeat.member().role() == claimant.role();
    if (!heardInThisRole
        && topology.nodes().stream().anyMatch(node -> claimant.usurps(node.member()))) {
      return true;
    }
    Stream<Member> holder =
        heard != null
            ? Stream.of(heard.heartbeat.member())
            : topology.nodes().stream().filter(Topology.Node::up).map(Topology.Node::member);
    return silentMs(claimant.name()) < DOWN_MS
        && holder.anyMatch(
            other ->
                other.name().equals(claimant.name())
                    && !other.address().equals(claimant.address()));
  }

  public long silentMs(String name) {
    Heard heard = nodes.get(name);
    return loop.millis() - (heard == null ? startMs : heard.spokeAtMs);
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
    return heard != null && loop.millis() - heard.atMs < DOWN_MS;
  }

  /** Whether it is up, and has not been told to stop. */
  public boolean staysUp(String name) {
    return isUp(name) && Objects.requireNonNull(last(name)).counter(Heartbeat.STOPPING) == 0;
  }

  /** The newest heartbeat of each node that is up. */
  public List<Heartbeat> up() {
    long now = loop.millis();
    return nodes.values().stream()
        .filter(heard -> now - heard.atMs < DOWN_MS)
        .map(heard -> heard.heartbeat)
        .toList();
  }

  /** Such a node waits for space, and the others go on without it if they can. */
  public static boolean isExhausted(Heartbeat node) {
    return Disk.isExhausted(node.freeBytes(), node.counter(Heartbeat.DISK_RESERVE_BYTES));
  }

  public @Nullable Heartbeat last(String name) {
    Heard heard = nodes.get(name);
    return heard == null ? null : heard.heartbeat;
  }

  /** The highest that any node of the role which is up shows for this counter, or 0. */
  public long highest(Topology topology, Role role, String counter) {
    return topology.nodes(role).stream()
        .map(node -> node.member().name())
        .filter(this::isUp)
        .mapToLong(name -> Objects.requireNonNull(last(name)).counter(counter))
        .max()
        .orElse(0);
  }

  /** The last that the node said of its copy, however long ago. */
  public @Nullable Progress progress(String name, int partition) {
    Heard heard = nodes.get(name);
    return heard == null ? null : heard.replicas.get(partition);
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
    int[] holders = topology.placement(role).get(partition);
    List<Progress> reports = new ArrayList<>(holders.length);
    for (int holder : holders) {
      Progress progress = servingCopy(heardFrom(topology, holder), partition);
      if (progress != null) {
        reports.add(progress);
      }
    }
    return reports;
  }

  /** The first partition of which no copy serves on a node that is up. */
  public OptionalInt firstUnserved(Topology topology, Role role) {
    long now = loop.millis();
    return IntStream.range(0, topology.partitions())
        .filter(partition -> !isServed(topology, role, partition, now))
        .findFirst();
  }

  /**
   * Ascending, for each copy that serves on a node that is up and has space: where its clock would
   * be by now, if it has kept pace since its report.
   */
  public LongList servingClocksMs(Topology topology, Role role, int partition) {
    long now = loop.millis();
    int[] holders = topology.placement(role).get(partition);
    LongList clocks = new LongArrayList(holders.length);
    for (int holder : holders) {
      Heard heard = heardFrom(topology, holder);
      Progress progress = servingCopy(heard, partition);
      if (heard != null
          && progress != null
          && now - heard.atMs < DOWN_MS
          && !isExhausted(heard.heartbeat)) {
        clocks.add(progress.clockMs() + now - heard.atMs);
      }
    }
    clocks.unstableSort(null);
    return clocks;
  }

  /** The clock that the best copy of the worst partition has reported. */
  public long leastAppliedMs(Topology topology, Role role) {
    long leastMs = Long.MAX_VALUE;
    for (int partition = 0; partition < topology.partitions(); partition++) {
      long bestMs = 0;
      for (int holder : topology.placement(role).get(partition)) {
        Progress progress = servingCopy(heardFrom(topology, holder), partition);
        bestMs = Math.max(bestMs, progress == null ? 0 : progress.clockMs());
      }
      leastMs = Math.min(leastMs, bestMs);
    }
    return leastMs;
  }

  private boolean isServed(Topology topology, Role role, int partition, long now) {
    for (int holder : topology.placement(role).get(partition)) {
      Heard heard = heardFrom(topology, holder);
      if (heard != null && now - heard.atMs < DOWN_MS && servingCopy(heard, partition) != null) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Progress servingCopy(@Nullable Heard heard, int partition) {
    Progress progress = heard == null ? null : heard.replicas.get(partition);
    return progress != null && progress.serving() ? progress : null;
  }

  @SuppressWarnings("ReferenceEquality") // An equal topology is only indexed again.
  private @Nullable Heard heardFrom(Topology topology, int position) {
    if (topology != indexed) {
      indexed = topology;
      byPosition = new Heard[topology.nodes().size()];
      for (int i = 0; i < byPosition.length; i++) {
        byPosition[i] = nodes.get(topology.nodes().get(i).member().name());
      }
    }
    return byPosition[position];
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
