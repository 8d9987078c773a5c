package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Status;
import winnow.replica.RescueCalls;
import winnow.replica.partition.CopyCalls;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.Wires;

class HealthStoriesTest {
  private static final int STALLED_DISK_MS = 120_000;

  private final Story story = new Story();

  @Test
  void explainSaysThatItNeedsACollector() {
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::retire);
    story.world.runFor(5_000);

    assertThatThrownBy(
            () -> story.world.run(story.client.loop(), () -> story.client.explain(Story.ROOT)))
        .hasMessageContaining("every collector with partition 0 is down");
  }

  @Test
  void theStatusIsNotHealthyOnTheLastWordOfANodeThatHasSinceBeenEmptied() {
    story.folder(20, 100);
    for (Role role : List.of(Role.STORE, Role.LEDGER, Role.COLLECTOR)) {
      story.rest.await("health", () -> story.client.status().healthy());
      String leader = story.fleet.quorum().leader().orElseThrow();
      Node node =
          story.fleet.nodes(role).stream()
              .filter(it -> !it.name().equals(leader))
              .findFirst()
              .orElseThrow();
      story
          .world
          .wires()
          .drop(
              it ->
                  it.from().equals(node.name()) && it.request() instanceof LedgerCalls.Heartbeats);

      node.wipe();
      node.start();

      assertThat(story.status().healthy()).as("healthy, with %s emptied", node.name()).isFalse();
      story.world.wires().heal();
    }
  }

  @Test
  void aDeadStoreIsReplacedAfterFiveMinutesHoweverOftenTheLeaderChanges() {
    Node dead = story.fleet.node("store-1");
    story.fleet.add(Role.STORE);
    story.world.runFor(30_000);
    dead.retire();

    for (int minute = 0; minute < 4; minute++) {
      story.world.runFor(60_000);
      story.fleet.quorum().depose(0);
    }
    story.world.runFor(50_000);
    assertThat(story.status().healthy()).isFalse();
    assertThat(story.status().nodes()).anyMatch(node -> node.member().name().equals(dead.name()));

    story.world.runFor(60_000);
    assertThat(story.status().nodes()).noneMatch(node -> node.member().name().equals(dead.name()));
    assertThat(story.status().healthy()).isTrue();
  }

  @Test
  void thePurgeLagCountsFromWhenTheStoresFellSilentAndNotFromTheDatabasesBirth() {
    story.world.runFor(700_000);
    story.fleet.nodes(Role.STORE).forEach(Node::retire);
    story.world.runFor(30_000);
    assertThat(story.status().purgeLagMs()).isBetween(29_000L, 35_000L);

    story.fleet.quorum().depose(0);
    story.world.runFor(30_000);
    assertThat(story.status().purgeLagMs()).isBetween(57_000L, 65_000L);
  }

  @Test
  void aNewLeaderThatHasYetToHearOfTheSlowestStoreKnowsItsLags() {
    story.unlink(Story.ROOT, story.folder(16, 300)[0]);
    story.world.machine("store-1").setSlowestOffload(STALLED_DISK_MS);
    story.world.runFor(60_000);
    Status before = story.status();
    assertThat(before.purgeLagMs()).isGreaterThan(50_000);
    assertThat(before.erasureLagMs()).isGreaterThan(50_000);

    story
        .world
        .wires()
        .drop(
            message ->
                message.from().equals("store-1")
                    && message.request() instanceof LedgerCalls.Heartbeats);
    story.fleet.quorum().depose(0);
    story.runUntil(record -> record instanceof Notice.NewLeader);
    Status after = story.status();

    assertThat(after.purgeLagMs()).isGreaterThanOrEqualTo(before.purgeLagMs());
    assertThat(after.erasureLagMs()).isGreaterThanOrEqualTo(before.erasureLagMs());
  }

  @Test
  void thePurgeLagIsThatOfTheSlowestCopy() {
    long[] folder = story.folder(100, 10_000);
    story.settle();
    story.world.machine("store-1").setSlowestOffload(STALLED_DISK_MS);
    story.unlink(Story.ROOT, folder[0]);

    story.world.runFor(60_000);
    assertThat(story.status().purgeLagMs()).isBetween(50_000L, 65_000L);

    story.world.machine("store-1").setSlowestOffload(2);
    story.world.runFor(STALLED_DISK_MS + 30_000);
    assertThat(story.status().purgeLagMs()).isZero();
  }

  @Test
  void aStoreThatIsUpAddsItsPurgeLagBeforeItServes() {
    story.world.runFor(700_000);
    story.fleet.node("store-1").machine().crash();
    story.world.runFor(30_000);
    story.world.wires().drop(message -> isPullBy("store-1", message));
    story.fleet.node("store-1").start();
    story.world.runFor(3_000);

    assertThat(story.status().purgeLagMs()).isBetween(30_000L, 45_000L);
  }

  @Test
  void aWipedStoreAddsNoPurgeLag() {
    story.world.runFor(700_000);
    Node wiped = story.fleet.node("store-1");
    story
        .world
        .wires()
        .delay(
            message ->
                message.request() instanceof CopyCalls.ReadRows && message.reply() == null
                    ? 2_000
                    : 0);
    wiped.wipe();
    wiped.start();

    for (int look = 0; look < 300; look++) {
      story.world.runFor(50);
      assertThat(story.status().purgeLagMs()).isLessThan(10_000);
    }
    assertThat(story.status().healthy()).isTrue();
  }

  private static boolean isPullBy(String node, Wires.Message message) {
    return message.from().equals(node) && message.request() instanceof StreamCalls.Pull;
  }

  @Test
  void aStoreThatIsDownAddsAPurgeLagUntilItIsTakenForDead() {
    story.world.runFor(5_000);
    story.fleet.node("store-1").retire();
    story.world.runFor(30_000);
    assertThat(story.status().purgeLagMs()).isBetween(29_000L, 35_000L);

    story.world.runFor(Heartbeat.DEAD_MS - 25_000);
    assertThat(story.status().purgeLagMs()).isZero();
  }

  @Test
  void theErasureLagCountsFilesThatAMemberHasYetToDelete() {
    String leader = story.status().leader();
    Node follower =
        story.fleet.nodes(Role.LEDGER).stream()
            .filter(node -> !node.name().equals(leader))
            .findFirst()
            .orElseThrow();
    follower.machine().setSlowestOffload(86_400_000);
    story.unlink(Story.ROOT, story.child(Story.ROOT));

    story.world.runFor(90_000);

    assertThat(story.status().erasureLagMs()).isBetween(80_000L, 95_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theErasureLagCountsAStoreThatIsBackAndHasYetToOpenItsCopies(boolean election) {
    long[] folder = story.folder(16, 300);
    story.settle();
    Node store = story.fleet.node("store-1");
    store.machine().crash();
    story.unlink(Story.ROOT, folder[0]);
    story.world.runFor(100_000);
    if (election) {
      story.fleet.quorum().depose(0);
    }
    story.world.runFor(Heartbeat.DEAD_MS - 80_000);
    assertThat(story.status().erasureLagMs()).isLessThan(15_000);

    store.machine().setSlowestOffload(86_400_000);
    store.start();
    story.world.runFor(5_000);

    assertThat(story.status().erasureLagMs()).isBetween(315_000L, 330_000L);
  }

  @Test
  void theErasureLagCountsAForgottenStoreThatIsBackWithPartitionsThatHaveMoved() {
    Story four =
        new Story(1, new Layout(3, 0, 4, 1, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
    long[] folder = four.folder(16, 300);
    four.settle();
    four.world.runFor(15_000);
    Node store =
        four.fleet.nodes(Role.STORE).stream()
            .filter(node -> !node.machine().disk().files("partitions").isEmpty())
            .findFirst()
            .orElseThrow();
    store.machine().crash();
    four.unlink(Story.ROOT, folder[0]);
    four.world.runFor(400_000);

    four.world.wires().drop(it -> it.request() instanceof RescueCalls.ListDamaged);
    store.start();
    four.world.runFor(5_000);
    assertThat(four.status().erasureLagMs()).isBetween(400_000L, 425_000L);

    four.world.wires().heal();
    four.world.runFor(60_000);
    assertThat(four.status().erasureLagMs()).isLessThan(15_000);
  }

  @Test
  void aLedgerMemberThatIsUpButBehindIsNotHealthy() {
    story.world.runFor(3_000);
    assertThat(story.status().healthy()).isTrue();
    String leader = story.status().leader();
    Node follower =
        story.fleet.nodes(Role.LEDGER).stream()
            .filter(node -> !node.name().equals(leader))
            .findFirst()
            .orElseThrow();

    story.world.wires().cut(leader, follower.name());
    story.world.runFor(10_000);
    Status status = story.status();
    assertThat(status.nodes()).allMatch(Status.Node::up);
    assertThat(status.healthy()).isFalse();
    assertThat(status.blockers())
        .anyMatch(blocker -> blocker.contains("behind") && blocker.contains(follower.name()));

    story.world.wires().heal();
    story.world.runFor(10_000);
    assertThat(story.status().healthy()).isTrue();
  }

  @Test
  void erasureThatASlowDiskHoldsUpShowsWithItsStore() {
    Story held = new Story();
    held.unlink(Story.ROOT, held.folder(16, 300)[0]);
    held.world.machine("store-1").setSlowestOffload(STALLED_DISK_MS);
    held.world.runFor(90_000);

    assertThat(held.status().erasureLagMs()).isGreaterThan(80_000);
    assertThat(held.status().blockers())
        .anyMatch(it -> it.matches("erasure.*store-1 has work left.*"));

    held.world.machine("store-1").setSlowestOffload(2);
    held.world.runFor(200_000);
    assertThat(held.status().erasureLagMs()).isLessThan(60_000);
  }
}
