package winnow.ledger.placement;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.ledger.Founding;
import winnow.model.Repairs;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.Topology.Node;
import winnow.model.Topology.UnheardDrain;
import winnow.model.codec.Codec;
import winnow.model.message.Heartbeat;

/** Works out the next topology from the last one and from what the nodes report. */
public final class Planner {

  /** Gateways may come and go under new names. Their disks hold nothing, so they drop out first. */
  private static final int MOST_GONE = 200;

  private final NodeReports roster;
  private final Founding founding;
  private final CrashLoops crashLoops = new CrashLoops();

  /**
   * A topology that a round left as it was, without waiting for any copy, and with room on every
   * disk. It stays right until a node changes or runs short, and a round over thousands of nodes
   * would hold up commits for milliseconds.
   */
  private @Nullable Topology settled;

  private boolean mayChangeUnseen;

  // Of the round that is under way.
  private Repairs repairs = Repairs.STANDARD;
  private long nowMs;

  /** For each store, how often in this term a copy proved too large for it. */
  private final Map<String, Integer> movesCalledOff = new HashMap<>();

  /** For each node, the partitions that got a newcomer in this term while it seemed dead. */
  private final Map<String, Set<Integer>> replacements = new HashMap<>();

  public Planner(NodeReports roster, Founding founding) {
    this.roster = roster;
    this.founding = founding;
  }

  /** Why the node cannot be drained, or nothing if it can. */
  public static String objectionToDraining(Topology topology, String name) {
    Optional<Node> node =
        topology.nodes().stream().filter(each -> each.member().name().equals(name)).findAny();
    if (node.isEmpty()) {
      return "no node is named '" + name + "'; status lists the nodes";
    }
    Role role = node.get().member().role();
    if (role != Role.STORE && role != Role.COLLECTOR) {
      return "a " + role.word() + " holds no partitions; only stores and collectors are drained";
    }
    long others =
        topology.nodes(role).stream()
            .filter(each -> each.up() && !each.draining() && !each.equals(node.get()))
            .count();
    return others >= ReplicaAssignment.COPIES
        ? ""
        : "only "
            + others
            + " other "
            + role.word()
            + "s are up, and three copies need three; add one first";
  }

  /**
   * The next topology, with the version of the last, or null if nothing changes.
   *
   * @param drain names of nodes that start to drain
   */
  public @Nullable Topology next(Topology last, long clockMs, Set<String> drain) {
    crashLoops.observe(roster.up(), clockMs);
    repairs = last.repairs();
    nowMs = clockMs;
    Map<String, Node> nodes = new LinkedHashMap<>();
    for (Node node : last.nodes()) {
      String name = node.member().name();
      // A new leader that has yet to hear from a node goes by what its predecessor knew.
      nodes.put(
          name,
          new Node(
              node.member(),
              node.up() && roster.silentMs(name) < NodeReports.DOWN_MS,
              node.draining() || drain.contains(name)));
    }
    for (Heartbeat heartbeat : roster.up()) {
      Node known = nodes.get(heartbeat.member().name());
      if (known == null
          ? mayJoin(heartbeat, last)
          : known.member().role() == heartbeat.member().role()) {
        nodes.put(
            heartbeat.member().name(),
            new Node(
                heartbeat.member(),
                true,
                heartbeat.draining() || (known != null && known.draining())));
      }
    }
    if (last.equals(settled)
        && roster.up().stream().noneMatch(node -> isShortStore(node) || Room.hangs(node))
        && List.copyOf(nodes.values()).equals(last.nodes())
        && last.nodes().stream()
            .noneMatch(node -> isAsGoodAsDead(node) || (!node.up() && node.draining()))) {
      return null;
    }
    mayChangeUnseen = false;
    List<List<String>> stores = place(last, Role.STORE, founding.stores(), nodes.values(), clockMs);
    List<List<String>> collectors =
        place(last, Role.COLLECTOR, founding.collectors(), nodes.values(), clockMs);

    Set<String> holding =
        Stream.concat(stores.stream(), collectors.stream())
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    List<Node> kept =
        nodes.values().stream()
            .filter(node -> !hasLeft(node) || holding.contains(node.member().name()))
            .toList();
    Map<String, Integer> positions = new HashMap<>();
    kept.forEach(node -> positions.put(node.member().name(), positions.size()));
    movesCalledOff.keySet().retainAll(positions.keySet());
    replacements.keySet().retainAll(positions.keySet());
    Topology next =
        last.withPlacement(kept, positions(stores, positions), positions(collectors, positions))
            .withUnheardDrains(unheardDrains(last, nodes, positions.keySet()))
            .withRepairs(repairs.withGone(gone(nodes.values(), positions.keySet())));
    Codec<Topology> codec = Codec.of(Topology.class);
    if (!Arrays.equals(codec.encodeVersioned(next), codec.encodeVersioned(last))) {
      return next;
    }
    settled = mayChangeUnseen ? null : last;
    return null;
  }

  private static boolean isShortStore(Heartbeat node) {
    return node.member().role() == Role.STORE && node.space() != Heartbeat.Space.AMPLE;
  }

  /** A node that missed its drain must first read of it, so that its heartbeat can tell. */
  private static boolean mayJoin(Heartbeat heartbeat, Topology last) {
    return last.unheardDrains().stream()
        .filter(drain -> drain.isOf(heartbeat.member()))
        .allMatch(drain -> heartbeat.seen().stream().anyMatch(seen -> seen.tid() > drain.after()));
  }

  private List<UnheardDrain> unheardDrains(
      Topology last, Map<String, Node> nodes, Set<String> kept) {
    List<UnheardDrain> drains = new ArrayList<>(last.unheardDrains());
    nodes.forEach(
        (name, node) -> {
          drains.removeIf(drain -> drain.isOf(node.member()));
          Heartbeat heard = roster.last(name);
          if (node.draining() && !kept.contains(name) && (heard == null || !heard.draining())) {
            drains.add(new UnheardDrain(name, node.member().role(), last.version()));
          }
        });
    return drains;
  }

  private List<Repairs.Gone> gone(Collection<Node> nodes, Set<String> kept) {
    Stream<Repairs.Gone> leaving =
        nodes.stream()
            .filter(node -> !isDrained(node))
            .map(Node::member)
            .map(node -> new Repairs.Gone(node, nowMs - roster.absentMs(node.name())));
    return Stream.concat(repairs.gone().stream(), leaving)
        .filter(node -> !kept.contains(node.member().name()))
        .sorted(
            Comparator.comparing(Repairs.Gone::mayHoldBodies)
                .thenComparingLong(Repairs.Gone::sinceMs)
                .reversed())
        .limit(MOST_GONE)
        .toList();
  }

  private List<List<String>> place(
      Topology last, Role role, int founders, Collection<Node> nodes, long clockMs) {
    Map<String, ReplicaAssignment.Holder> holders = new TreeMap<>();
    long[] copyBytes = copyBytes(last, role, roster);
    long largest = LongStream.of(copyBytes).max().orElse(0);
    for (Node node : nodes) {
      if (node.member().role() == role) {
        Room room = room(node);
        mayChangeUnseen |= !room.welcomes(largest) || room.fearedLevelWith(largest) < Room.PLENTY;
        holders.put(
            node.member().name(),
            new ReplicaAssignment.Holder(
                node.member(),
                node.up(),
                unwanted(node),
                room,
                replacements.computeIfAbsent(node.member().name(), _ -> new HashSet<>())));
      }
    }
    List<List<ReplicaAssignment.Holder>> partitions = new ArrayList<>();
    for (int partition = 0; partition < last.partitions(); partition++) {
      partitions.add(
          last.copies(role, partition).stream()
              .map(node -> holders.get(node.member().name()))
              .collect(Collectors.toCollection(ArrayList::new)));
    }
    ReplicaAssignment spread =
        new ReplicaAssignment(
            holders.values(),
            partitions,
            copyBytes,
            (name, partition) -> {
              // A copy that stops serving calls for no change until its node is down or full.
              boolean serves = roster.serves(name, partition);
              mayChangeUnseen |= !serves;
              return serves;
            },
            (name, partition) -> {
              mayChangeUnseen = true;
              return roster.caughtUp(name, partition, clockMs);
            });
    if (!partitions.getFirst().isEmpty()) {
      if (role == Role.COLLECTOR) {
        spread.replaceLost();
      }
      spread.improve(role);
      holders.values().stream()
          .filter(holder -> holder.calledOff)
          .forEach(holder -> movesCalledOff.merge(holder.name, 1, Integer::sum));
    } else if (holders.values().stream().filter(holder -> holder.up && !holder.unwanted).count()
        >= Math.max(1, founders)) {
      spread.found();
    }
    return partitions.stream()
        .map(copies -> copies.stream().map(holder -> holder.name).toList())
        .toList();
  }

  /** What a new copy of each partition would take. The average stands for one not yet reported. */
  static long[] copyBytes(Topology topology, Role role, NodeReports roster) {
    List<OptionalLong> reported =
        IntStream.range(0, topology.partitions())
            .mapToObj(
                partition ->
                    roster.serving(topology, role, partition).stream()
                        .mapToLong(copy -> copy.upkeep().bytes())
                        .max())
            .toList();
    long average = (long) reported.stream().flatMapToLong(OptionalLong::stream).average().orElse(0);
    return reported.stream().mapToLong(bytes -> bytes.orElse(average)).toArray();
  }

  private Room room(Node node) {
    String name = node.member().name();
    Heartbeat heard = roster.last(name);
    if (heard == null) {
      return node.up() && node.member().role() == Role.STORE ? Room.UNHEARD_STORE : Room.UNKNOWN;
    }
    return Room.of(heard, movesCalledOff.getOrDefault(name, 0));
  }

  /**
   * A node that crashes during its drain has not left: if it were forgotten, it would be refilled.
   */
  private boolean hasLeft(Node node) {
    return !node.up()
        && (isDrained(node)
            || repairs.givesUp(node.member(), roster.absentMs(node.member().name()), nowMs));
  }

  /** A node that died before it gave up its copies still has them, whatever was ordered. */
  private boolean isDrained(Node node) {
    Heartbeat last = roster.last(node.member().name());
    return node.draining() && last != null && last.replicas().isEmpty();
  }

  private boolean unwanted(Node node) {
    return node.draining() || isAsGoodAsDead(node);
  }

  private boolean isAsGoodAsDead(Node node) {
    String name = node.member().name();
    Heartbeat last = roster.last(name);
    long diskHungMs = last == null ? 0 : last.counter(Heartbeat.DISK_SYNC_MS);
    long uselessMs = Longs.max(roster.absentMs(name), diskHungMs, crashLoops.lastedMs(name));
    return repairs.givesUp(node.member(), uselessMs, nowMs);
  }

  private static List<int[]> positions(
      List<List<String>> placement, Map<String, Integer> positions) {
    return placement.stream()
        .map(
            copies ->
                copies.stream()
                    .mapToInt(name -> Objects.requireNonNull(positions.get(name)))
                    .toArray())
        .toList();
  }
}
