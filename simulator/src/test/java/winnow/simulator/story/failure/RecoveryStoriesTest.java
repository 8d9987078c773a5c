package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Status;
import winnow.replica.routing.RoutingCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/**
 * The ledger goes back to an older log, by force or by mistake, and nodes turn up in odd places.
 */
class RecoveryStoriesTest {
  private final Story story = new Story();
  private final List<Node> ledgers = story.fleet.nodes(Role.LEDGER);
  private final Node oldStore = story.fleet.node("store-1");

  @Test
  void aForcedRecoveryReplacesTheTopologyAndTheCopiesOfTheLostLog() {
    long lostVersion = loseTheLogsEnd();
    story.fleet.quorum().force(lostVersion + 60_000_000);
    ledgers.forEach(Node::start);
    oldStore.start();
    story.world.runFor(60_000);

    assertThat(topology().epoch()).isGreaterThan(lostVersion);
    assertThat(story.forge(new Status.Get()).healthy()).isTrue();
    assertThat(story.forge(new Status.Get()).pauses()).hasSize(1);
    assertThat(story.fleet.node("store-2").counter("replicas_copied")).isEqualTo(Story.PARTITIONS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatCollectorsDidInTheLostHistoryDoesNotHideTheirLag(boolean forced) {
    long lostVersion = loseTheLogsEnd();
    // They are heard, but learn nothing, and so do nothing in the new history.
    story
        .world
        .wires()
        .drop(
            message ->
                message.from().startsWith("collector")
                    && !(message.request() instanceof LedgerCalls.Heartbeats
                        || message.request() instanceof RoutingCalls.AwaitLeading));
    if (forced) {
      story.fleet.quorum().force(lostVersion + 60_000_000);
    }
    ledgers.forEach(Node::start);
    oldStore.start();
    story.world.runFor(6_000);

    Status status = story.forge(new Status.Get());
    assertThat(status.blockers()).noneMatch(line -> line.contains("collectors that are down"));
    assertThat(status.reclaimLagMs()).as("8 s were lost, and 6 have passed").isGreaterThan(14_000);
  }

  @Test
  void withoutForceTheStoresThatAreAheadStopAndTheStatusNamesThem() {
    loseTheLogsEnd();
    ledgers.forEach(Node::start);
    oldStore.start();
    story.world.runFor(60_000);

    Status status = story.forge(new Status.Get());
    assertThat(status.healthy()).isFalse();
    assertThat(status.blockers())
        .anyMatch(line -> line.contains("the ledger lacks") && line.contains("store-2"));
    assertThat(story.fleet.node("store-2").counter("replicas_copied")).isZero();
  }

  @Test
  void aHeartbeatFromAnotherAddressDoesNotTakeARunningNodesName() {
    Heartbeat twin = heartbeat(new Member("store-1", Role.STORE, "elsewhere", ""));
    for (int i = 0; i < 200; i++) {
      story.forge(LedgerCalls.Heartbeats.of(List.of(twin)));
      story.world.runFor(10);
      assertThat(topology().nodes()).noneMatch(node -> node.member().equals(twin.member()));
    }
  }

  @Test
  void theStatusNamesANodeWhoseDiskIsSlow() {
    story.world.host("store-2").counters().get(Heartbeat.DISK_SYNC_MS).add(450);
    story.world.runFor(1_000);

    assertThat(story.status().blockers()).contains("nodes whose disk is slow: store-2");
  }

  /** Leaves the ledger stopped, without its last seconds. Returns a topology's version of those. */
  private long loseTheLogsEnd() {
    story.folder(10, 100);
    story.world.runFor(2_000);
    oldStore.machine().kill();
    story.world.runFor(200);
    List<Runnable> restores = ledgers.stream().map(Node::backUp).toList();
    story.folder(10, 100);
    story.world.runFor(8_000);
    long lostVersion = topology().version();
    story.fleet.dismissOracle();
    restores.forEach(Runnable::run);
    story.fleet.quorum().loseWhatNoMemberHolds();
    return lostVersion;
  }

  private Topology topology() {
    return story.forge(new RoutingCalls.AwaitTopology(0));
  }

  private Heartbeat heartbeat(Member member) {
    return new Heartbeat(
        member, 7, 1, false, oldStore.machine().disk().space(), 0, List.of(), List.of());
  }
}
