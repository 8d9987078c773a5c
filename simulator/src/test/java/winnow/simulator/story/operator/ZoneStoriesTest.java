package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** Node N of each role is in rack N modulo four, so the fifth store shares the first's. */
class ZoneStoriesTest {
  private final Story story =
      new Story(1, new Layout(3, 0, 5, 3, 2, 8, Story.GRACE_MS, CollectorTuning.STANDARD));

  @Test
  void aClusterThatHasRepairedItselfOnTwoRacksIsHealthyAndSaysWhatItWouldNotSurvive() {
    story.folder(100, 100);
    story.rest.await("health", () -> story.client.status().healthy());
    assertThat(resilience().needed()).isEmpty();
    story.order(new Order.SetRepairAfter(10_000));

    crash("store-3");
    Node last = crash("store-4");
    story.world.runFor(60_000);
    assertThat(story.status().healthy()).isTrue();
    assertThat(resilience().gone())
        .extracting(it -> it.member().name())
        .containsOnly("store-3", "store-4");
    assertThat(resilience().busy()).extracting(Status.Needed::name).containsOnly("rack-1");

    last.start();
    story.world.runFor(60_000);
    assertThat(resilience().busy()).isEmpty();
    assertThat(resilience().gone()).extracting(it -> it.member().name()).containsOnly("store-3");
  }

  @Test
  void withOneMemberDownTheOthersAreNeeded() {
    story.rest.await("health", () -> story.client.status().healthy());

    story.world.runFor(1_000);
    assertThat(story.counted(Heartbeat.READY)).isEqualTo(story.status().nodes().size());

    crash("ledger-3");
    story.world.runFor(10_000);

    assertThat(resilience().needed())
        .extracting(Status.Needed::name)
        .containsExactlyInAnyOrder("ledger-1", "ledger-2", "rack-1", "rack-2");
    assertThatThrownBy(() -> story.order(new Order.ForgetNode("ledger-3")))
        .hasMessageContaining("ledger remove");
  }

  @Test
  void maintenanceHoldsRepairBackThroughAnElectionUntilItEnds() {
    story.folder(100, 100);
    story.order(new Order.SetRepairAfter(10_000));
    story.order(new Order.SetMaintenance("rack-0", 90_000));
    int copies = copiesOf("store-4");

    crash("store-4");
    story.world.runFor(30_000);
    story.restart(List.of(story.fleet.node(story.status().leader())));
    story.world.runFor(30_000);

    assertThat(copiesOf("store-4")).isPositive().isEqualTo(copies);
    assertThatThrownBy(() -> story.order(new Order.ForgetNode("store-4")))
        .hasMessageContaining("still has partitions");
    story.world.runFor(60_000);
    assertThat(copiesOf("store-4")).isZero();
    assertThat(resilience().maintenance()).isEmpty();
  }

  @Test
  void aStoreThatHasGoneStaysListedUntilItIsForgotten() {
    story.folder(100, 100);
    story.order(new Order.SetRepairAfter(10_000));
    crash("store-4");
    story.world.runFor(60_000);

    assertThat(resilience().gone())
        .singleElement()
        .satisfies(it -> assertThat(it.forMs()).isBetween(59_000L, 62_000L));
    assertThat(story.status().blockers()).anyMatch(it -> it.endsWith("forget-node': store-4"));

    story.order(new Order.ForgetNode("store-4"));
    assertThat(story.status().blockers()).isEmpty();
  }

  @Test
  void aRetiredGatewayIsForgottenAtOnceAndEveryCopyStaysWhereItIs() {
    long[] folder = story.folder(100, 100);
    assertThatThrownBy(() -> story.order(new Order.ForgetNode("gateway-2")))
        .hasMessageContaining("is running");
    crash("gateway-2");
    story.world.runFor(5_000);
    List<Integer> copies = copiesOfHolders();

    story.order(new Order.ForgetNode("gateway-2"));

    assertThat(story.status().nodes()).noneMatch(it -> it.member().name().equals("gateway-2"));
    assertThat(copiesOfHolders()).isEqualTo(copies);
    assertThat(story.present(folder)).hasSize(folder.length);
  }

  @Test
  void aGatewayThatReachesNoStoreDoesNotCount() {
    story.rest.await("health", () -> story.client.status().healthy());

    story.fleet.nodes(Role.STORE).forEach(it -> story.world.wires().cut("gateway-2", it.name()));
    story.world.runFor(20_000);

    assertThat(resilience().needed()).extracting(Status.Needed::name).contains("gateway-1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/can-stop-counted-what-was-not-there.md",
      withExceptions = AssertionError.class)
  void theOnlyStoreThatTheGatewaysReachIsNeeded() {
    Story three = new Story();
    three.rest.await("health", () -> three.client.status().healthy());

    for (Node gateway : three.fleet.nodes(Role.GATEWAY)) {
      three.world.wires().cut(gateway.name(), "store-2");
      three.world.wires().cut(gateway.name(), "store-3");
    }
    three.world.runFor(20_000);

    assertThat(three.status().resilience().busy())
        .extracting(Status.Needed::name)
        .contains("store-1");
  }

  @Test
  void aNodeThatHasBeenToldToStopDoesNotCount() {
    story.rest.await("health", () -> story.client.status().healthy());

    for (String name : List.of("gateway-2", "store-1")) {
      story.world.host(name).counters().get(Heartbeat.STOPPING).increment();
    }
    story.world.runFor(1_000);

    assertThat(resilience().needed()).extracting(Status.Needed::name).contains("gateway-1");
    assertThat(story.status().healthy()).isFalse();
  }

  @Test
  void aMemberThatIsNotHeardMayStillMakeTheMajority() {
    story.rest.await("health", () -> story.client.status().healthy());
    String leader = story.status().leader();
    List<String> others =
        story.fleet.nodes(Role.LEDGER).stream()
            .map(Node::name)
            .filter(it -> !it.equals(leader))
            .toList();

    crash(others.getFirst());
    story
        .world
        .wires()
        .drop(
            it ->
                it.from().equals(others.getLast())
                    && it.request() instanceof LedgerCalls.Heartbeats);
    story.world.runFor(10_000);

    assertThat(resilience().busy())
        .extracting(Status.Needed::name)
        .contains(leader, others.getLast());
  }

  @Test
  void aDeadStoreThatIsDrainedStaysInTheStatusUntilItIsForgotten() {
    story.folder(100, 100);
    story.rest.await("health", () -> story.client.status().healthy());
    story.order(new Order.SetRepairAfter(60_000));
    crash("store-2");
    crash("store-3");
    story.world.runFor(5_000);

    story.order(new Order.Drain("store-2"));
    story.order(new Order.Drain("store-3"));
    story.world.runFor(40_000);
    story.order(new Order.ForgetNode("store-2"));
    story.world.runFor(40_000);

    assertThat(resilience().gone()).extracting(it -> it.member().name()).containsOnly("store-3");
  }

  @Test
  void anUpgradeIsNotFinalizedWhileAMemberHasLongBeenSilent() {
    Story upgrading = Story.beforeFinalizing();
    upgrading.fleet.node("ledger-3").machine().crash();
    upgrading.world.runFor(Heartbeat.DEAD_MS + 20_000);

    assertThatThrownBy(upgrading::finalizeUpgrade).hasMessageContaining("ledger-3 is down");
  }

  private Status.Resilience resilience() {
    return story.status().resilience();
  }

  private Node crash(String name) {
    Node node = story.fleet.node(name);
    node.machine().crash();
    return node;
  }

  private List<Integer> copiesOfHolders() {
    return story.status().nodes().stream().map(Status.Node::serving).filter(it -> it > 0).toList();
  }

  private int copiesOf(String name) {
    return story.status().nodes().stream()
        .filter(node -> node.member().name().equals(name))
        .mapToInt(Status.Node::copies)
        .sum();
  }
}
