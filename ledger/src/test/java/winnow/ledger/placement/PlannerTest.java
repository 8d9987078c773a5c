package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.ledger.Founding;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.world.World;

class PlannerTest {
  private static final int PARTITIONS = 64;

  private final World world = new World(1);
  private final NodeReports roster = new NodeReports(world.host("ledger").newLoop("test"));
  private final Planner planner = new Planner(roster, new Founding(PARTITIONS, 1_000, 8, 3));
  private final Map<String, Member> running = new TreeMap<>();
  private final Map<String, Long> durable = new HashMap<>();
  private Topology topology = Topology.unplaced(1, PARTITIONS);
  private final Set<String> full = new HashSet<>();
  private boolean newCopiesCatchUp = true;
  private Topology lastReady = topology;

  @Test
  void placesNothingUntilTheFoundersHaveJoined() {
    start(0, 7);
    settle();
    assertThat(topology.stores()).allMatch(copies -> copies.length == 0);

    start(7, 8);
    settle();
    assertWellSpread(8);
  }

  @Test
  void addedNodesGetTheirShare() {
    start(0, 8);
    settle();
    start(8, 16);
    settle();
    assertWellSpread(16);
  }

  @Test
  void aFullNodeGetsNoCopyUntilItHasRoom() {
    start(0, 8);
    settle();
    full.add("store-8");
    start(8, 9);
    round(Set.of("store-0"));
    settle();
    assertThat(loads()).doesNotContainKeys("store-0", "store-8");

    full.clear();
    settle();
    assertWellSpread(8);
  }

  @Test
  void noCopyGoesBeforeItsReplacementHasCaughtUp() {
    start(0, 8);
    settle();
    Map<String, Long> before = loads();
    newCopiesCatchUp = false;
    round(Set.of("store-0"));
    settle();

    assertThat(topology.stores()).anyMatch(copies -> copies.length == 4);
    before.forEach((node, load) -> assertThat(loads().get(node)).isBetween(load, load + 2));
  }

  @Test
  void aDrainedNodeIsEmptiedAndForgottenOnceStopped() {
    start(0, 8);
    settle();
    round(Set.of("store-0"));
    settle();
    assertThat(loads()).doesNotContainKey("store-0");

    running.remove("store-0");
    settle();
    assertThat(topology.nodes()).hasSize(7);
  }

  @Test
  void aNodeThatCrashesDuringItsDrainIsNotRefilledWhenItReturns() {
    start(0, 8);
    settle();
    round(Set.of("store-0"));
    running.remove("store-0");
    settle();

    start(0, 1);
    settle();

    assertThat(loads()).doesNotContainKey("store-0");
  }

  @Test
  void aNodeIsReplacedOnlyOnceItHasStayedDead() {
    start(0, 9);
    settle();
    running.remove("store-8");
    settle();
    assertThat(loads()).containsKey("store-8");

    world.runFor(Heartbeat.DEAD_MS);
    settle();
    assertWellSpread(8);
  }

  @Test
  void theCopiesThatWereToReplaceANodeAreCalledOffWhenItReturns() {
    var nodes =
        new PlacedNodes(1, Role.STORE, 32, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3");
    List<List<String>> before = nodes.partitions().mapToObj(nodes::holders).toList();
    nodes.machines.values().forEach(machine -> machine.canCopy = false);
    for (String name : nodes.machines.keySet()) {
      nodes.stop(name);
      nodes.waitUntilTheStoppedAreDead();
      nodes.settle();
      assertThat(nodes.partitions()).anyMatch(partition -> nodes.holders(partition).size() == 4);

      nodes.start(name);
      nodes.settle();

      nodes
          .partitions()
          .forEach(
              it ->
                  assertThat(nodes.holders(it))
                      .containsExactlyInAnyOrderElementsOf(before.get(it)));
    }
  }

  @Test
  void theLogIsCutBelowTwoDurableCopiesAndWaitsAWhileForTheThird() {
    start(0, 8);
    running.keySet().forEach(name -> durable.put(name, 500_000_000L));
    durable.put("store-0", 100_000_000L);
    settle();
    assertThat(cut()).isEqualTo(100_000_000L);

    running.remove("store-0");
    world.runFor(60_000);
    round(Set.of());
    assertThat(cut()).isEqualTo(500_000_000L);

    // Another copy of one of its partitions comes back with an older disk.
    int shared =
        IntStream.range(0, PARTITIONS)
            .filter(partition -> names(topology, partition).contains("store-0"))
            .findFirst()
            .orElseThrow();
    durable.put(
        names(topology, shared).stream().filter(running::containsKey).findFirst().orElseThrow(),
        200_000_000L);
    round(Set.of());
    assertThat(cut()).isEqualTo(200_000_000L);
  }

  @Test
  void whenEveryCopyIsDownTheLogIsKeptForTheSlowestToo() {
    start(0, 8);
    running.keySet().forEach(name -> durable.put(name, 100_000_000L));
    durable.put("store-0", 99_000_000L);
    settle();

    running.clear();
    world.runFor(120_000);

    assertThat(cut()).isEqualTo(99_000_000L);
  }

  private long cut() {
    LedgerRecord.Cut cut =
        new Truncation(topology, roster, position -> -position / 1_000, false, LogPatience.STANDARD)
            .next(new LedgerRecord.Cut(0, 0), false);
    assertThat(cut.index()).as("no collector has reported").isZero();
    return cut.stores();
  }

  private void assertWellSpread(int nodes) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      assertThat(topology.copies(Role.STORE, partition).stream().map(node -> node.member().rack()))
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
    long even = 3L * PARTITIONS / nodes;
    assertThat(loads().values())
        .hasSize(nodes)
        .allMatch(load -> Math.abs(load - even) <= 1, "near " + even);
  }

  private Map<String, Long> loads() {
    return IntStream.range(0, PARTITIONS)
        .boxed()
        .flatMap(partition -> names(topology, partition).stream())
        .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
  }

  private static List<String> names(Topology topology, int partition) {
    return topology.copies(Role.STORE, partition).stream()
        .map(node -> node.member().name())
        .toList();
  }

  private void start(int from, int to) {
    for (int i = from; i < to; i++) {
      running.put("store-" + i, new Member("store-" + i, Role.STORE, "host" + i, "rack" + i % 4));
    }
  }

  private void settle() {
    for (int i = 0; i < 200; i++) {
      round(Set.of());
    }
  }

  private void round(Set<String> drain) {
    world.runFor(Heartbeat.INTERVAL_MS);
    lastReady = newCopiesCatchUp ? topology : lastReady;
    running.forEach(
        (name, member) ->
            roster.hear(
                new Heartbeat(
                    member,
                    1,
                    world.millis(),
                    false,
                    full.contains(name) ? Heartbeat.Space.FULL : Heartbeat.Space.AMPLE,
                    0,
                    IntStream.range(0, PARTITIONS)
                        .filter(partition -> names(lastReady, partition).contains(name))
                        .mapToObj(
                            partition ->
                                new Heartbeat.Progress(
                                    partition, true, 0, durable.getOrDefault(name, 0L), 0, 0))
                        .toList(),
                    List.of())));
    topology = Objects.requireNonNullElse(planner.next(topology, 0, drain), topology);
  }
}
