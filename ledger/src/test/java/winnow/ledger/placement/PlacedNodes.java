package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.ledger.Founding;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;
import winnow.world.World;

/**
 * A planner, and nodes of one role that do as it says. A copy takes a few rounds, and needs a peer
 * that serves. Every round checks that no copy or rack is given up too soon.
 */
final class PlacedNodes {
  static final long RESERVE_BYTES = 5_000;
  private static final int MOST_ROUNDS = 3_000;
  private static final int QUIET_ROUNDS = 40;

  /** Its name begins with its rack's, which is one letter. */
  static final class Machine {
    final Member member;
    final Set<Integer> whole = new TreeSet<>();
    boolean up = true;
    boolean canCopy = true;
    long diskBytes = 1L << 40;

    Machine(String name, Role role) {
      member = new Member(name, role, role + name, name.substring(0, 1));
    }
  }

  final World world;
  final Map<String, Machine> machines = new TreeMap<>();
  final long[] copyBytes;

  /** What a copy takes beyond this, as in its table, its holders do not report. */
  long mostReportedBytes = Long.MAX_VALUE;

  private final Role role;
  private final int founders;
  private NodeReports roster;
  private Planner planner;
  private final Set<String> drained = new HashSet<>();
  private Topology topology;

  PlacedNodes(long seed, Role role, int partitions, String... founders) {
    this.role = role;
    this.founders = Math.min(3, founders.length);
    world = new World(seed);
    copyBytes = new long[partitions];
    topology = Topology.unplaced(1, partitions);
    elect();
    add(founders);
    run(1);
    build();
    settle();
  }

  void elect() {
    roster = new NodeReports(world.host("ledger-" + world.millis()).newLoop("test"));
    planner = new Planner(roster, new Founding(topology.partitions(), 1_000, founders, founders));
  }

  void addWithDisk(String name, long bytes) {
    add(name);
    machines.get(name).diskBytes = bytes;
  }

  void add(String... names) {
    List.of(names).forEach(name -> machines.put(name, new Machine(name, role)));
  }

  void stop(String... names) {
    List.of(names).forEach(name -> machines.get(name).up = false);
    run((int) (NodeReports.DOWN_MS / Heartbeat.INTERVAL_MS));
  }

  void start(String... names) {
    List.of(names).forEach(name -> machines.get(name).up = true);
  }

  void drain(String name) {
    drained.add(name);
    round(Set.of(name));
  }

  boolean isDrained(String name) {
    return drained.contains(name);
  }

  void waitUntilTheStoppedAreDead() {
    world.runFor(Heartbeat.DEAD_MS);
  }

  void run(int rounds) {
    IntStream.range(0, rounds).forEach(_ -> round(Set.of()));
  }

  void settle() {
    for (int rounds = 0, quiet = 0; quiet < QUIET_ROUNDS; rounds++) {
      assertThat(rounds).as("placement ends").isLessThan(MOST_ROUNDS);
      quiet = round(Set.of()) ? 0 : quiet + 1;
    }
  }

  IntStream partitions() {
    return IntStream.range(0, topology.partitions());
  }

  List<String> holders(int partition) {
    return topology.copies(role, partition).stream().map(node -> node.member().name()).toList();
  }

  long load(String name) {
    return partitions().filter(partition -> holders(partition).contains(name)).count();
  }

  long freeBytes(Machine machine) {
    return machine.diskBytes - machine.whole.stream().mapToLong(it -> copyBytes[it]).sum();
  }

  List<Member> listed() {
    return topology.nodes().stream().map(Topology.Node::member).toList();
  }

  Shortfalls shortfalls() {
    return Shortfalls.find(topology, roster, 0);
  }

  List<String> storesStillNeeded() {
    return Stream.concat(shortfalls().willTake().stream(), shortfalls().lackRoom().stream())
        .toList();
  }

  static long racks(List<String> names) {
    return names.stream().map(name -> name.charAt(0)).distinct().count();
  }

  private boolean round(Set<String> drain) {
    world.runFor(Heartbeat.INTERVAL_MS);
    List<List<String>> before = partitions().mapToObj(this::holders).toList();
    if (role == Role.COLLECTOR
        && partitions().anyMatch(partition -> !isServed(before.get(partition), partition))
        && before.stream().allMatch(names -> names.stream().anyMatch(this::isUp))) {
      build();
    }
    machines.values().stream().filter(it -> it.up).forEach(it -> copyAndReport(it, before));
    Topology next = planner.next(topology, 0, drain);
    if (next != null) {
      topology = next;
      partitions().forEach(partition -> checkChange(partition, before.get(partition)));
    }
    return next != null;
  }

  private void build() {
    partitions()
        .forEach(
            partition ->
                holders(partition).stream()
                    .filter(this::isUp)
                    .forEach(name -> machines.get(name).whole.add(partition)));
  }

  private void copyAndReport(Machine machine, List<List<String>> placement) {
    for (int partition = 0; partition < placement.size(); partition++) {
      List<String> holders = placement.get(partition);
      if (!holders.contains(machine.member.name())) {
        machine.whole.remove(partition);
      } else if (machine.canCopy
          && isServed(holders, partition)
          && world.random().nextInt(3) == 0) {
        machine.whole.add(partition);
      }
    }
    if (!roster.isNameTaken(machine.member, topology)) {
      List<Heartbeat.Progress> copies = machine.whole.stream().map(this::progress).toList();
      long free = freeBytes(machine);
      roster.hear(
          new Heartbeat(
              machine.member,
              1,
              world.millis(),
              false,
              space(free),
              free,
              copies,
              List.of(new Heartbeat.Counter(Heartbeat.DISK_RESERVE_BYTES, RESERVE_BYTES))));
    }
  }

  private Heartbeat.Progress progress(int partition) {
    long bytes = Math.min(copyBytes[partition], mostReportedBytes);
    Upkeep upkeep = new Upkeep(Upkeep.UNKNOWN, false, 0, new long[0], bytes);
    return new Heartbeat.Progress(partition, true, 0, 0, 0, 0, 0, upkeep);
  }

  private static Heartbeat.Space space(long free) {
    if (free < RESERVE_BYTES) {
      return Heartbeat.Space.FULL;
    }
    return free < 2 * RESERVE_BYTES ? Heartbeat.Space.LOW : Heartbeat.Space.AMPLE;
  }

  private void checkChange(int partition, List<String> before) {
    List<String> after = holders(partition);
    if (!after.containsAll(before)) {
      assertThat(after)
          .as("whole copies of %d once %s became %s", partition, before, after)
          .filteredOn(name -> machines.get(name).whole.contains(partition))
          .hasSizeGreaterThanOrEqualTo(3);
      List<String> wanted =
          before.stream()
              .filter(name -> isUp(name) && machines.get(name).member.role() == role)
              .filter(name -> !isDrained(name))
              .toList();
      assertThat(racks(after))
          .as("racks once %s became %s", before, after)
          .isGreaterThanOrEqualTo(Math.min(3, racks(wanted)));
    }
  }

  private boolean isServed(List<String> holders, int partition) {
    return holders.stream()
        .anyMatch(name -> isUp(name) && machines.get(name).whole.contains(partition));
  }

  private boolean isUp(String name) {
    return machines.get(name).up;
  }
}
