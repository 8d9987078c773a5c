package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Order;
import winnow.model.message.Upkeep;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** While a running node has the body of a reclaimed object, the erasure lag covers its wait. */
class HiddenErasureStoriesTest {
  private static final int STALLED_MS = 86_400_000;
  private static final long HOUR_MS = 3_600_000;

  private final Story story = new Story();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongerWindowHidesNoBodyInAMembersLog(boolean election) {
    Node slow = follower(Role.LEDGER);
    slow.machine().setSlowestOffload(STALLED_MS);
    reclaimADocument();
    story.world.runFor(30_000);

    story.order(new Order.SetGrace(HOUR_MS));
    if (election) {
      electAnotherThan(slow);
    }
    story.world.runFor(10_000);

    assertThat(story.status().erasureLagMs()).isBetween(40_000L, 55_000L);
  }

  @Test
  void aLongerWindowAddsNoLagForBodiesThatAreStillInsideIt() {
    story.order(new Order.SetGrace(HOUR_MS));
    story.world.runFor(10_000);
    follower(Role.LEDGER).machine().setSlowestOffload(STALLED_MS);
    story.unlink(ROOT, story.child(ROOT));

    story.world.runFor(90_000);

    assertThat(story.status().erasureLagMs()).isLessThan(2_000);
  }

  @Test
  void theLagOfAMembersOldLogIsNotRoundedDown() {
    follower(Role.LEDGER).machine().setSlowestOffload(STALLED_MS);
    reclaimADocument();

    for (long waitedMs = 20_000; waitedMs <= 400_000; waitedMs += 20_000) {
      story.world.runFor(20_000);
      assertThat(story.status().erasureLagMs()).isBetween(waitedMs, waitedMs * 9 / 8 + 10_000);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE", "LEDGER"})
  void aNodeThatIsCutOffCountsUntilItIsTakenForDead(Role role) {
    String silent = follower(role).name();
    story.child(ROOT);
    story.world.runFor(5_000);
    List<String> others =
        story.fleet.nodes().stream().map(Node::name).filter(it -> !it.equals(silent)).toList();
    story.world.wires().partition(List.of(silent), others);
    reclaimADocument();

    story.world.runFor(200_000);
    assertThat(story.status().erasureLagMs()).isBetween(200_000L, 230_000L);

    story.world.runFor(Heartbeat.DEAD_MS - 200_000);
    assertThat(story.status().erasureLagMs()).isLessThan(15_000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/erasure-lag-was-too-low.md",
      withExceptions = AssertionError.class)
  void aStoreThatRunsCountsHoweverLongItIsCutOff() {
    String silent = follower(Role.STORE).name();
    long document = story.child(ROOT);
    story.world.runFor(10_000);
    List<String> others =
        story.fleet.nodes().stream().map(Node::name).filter(it -> !it.equals(silent)).toList();
    story.world.wires().partition(List.of(silent), others);
    story.unlink(ROOT, document);

    story.world.runFor(Heartbeat.DEAD_MS + 30_000);

    assertThat(story.status().erasureLagMs()).isGreaterThan(Heartbeat.DEAD_MS);
  }

  @Test
  void aStoreThatWasDrainedAndStoppedAddsNoLag() {
    Story four = new Story(1, 4, 3);
    four.order(new Order.Drain("store-1"));
    four.world.runFor(90_000);
    four.fleet.node("store-1").retire();

    four.world.runFor(60_000);

    assertThat(four.status().erasureLagMs()).isLessThan(15_000);
    assertThat(four.status().purgeLagMs()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE", "LEDGER"})
  void aStalledNodeIsToldApartFromTheVersionsThatAQuestionKeeps(Role role) {
    story.order(new Order.SetSweepLimit(10));
    long folder = story.folder(20, 200)[0];
    story.commit(draft -> draft.write(folder).clear());
    story.world.runFor(700_000);
    story.fleet.quorum().depose(0);
    story.restart(List.of(follower(Role.STORE)));
    for (int look = 0; look < 20; look++) {
      story.world.runFor(500);
      assertThat(otherErasureLagMs(story)).isLessThan(15_000);
    }
    assertThat(story.status().erasureLagMs()).isGreaterThan(600_000);

    Node stalled = follower(role);
    stalled.machine().setSlowestOffload(STALLED_MS);
    if (role == Role.STORE) {
      stalled.machine().crash();
      stalled.start();
    }
    reclaimADocument();
    story.world.runFor(100_000);

    assertThat(otherErasureLagMs(story)).isBetween(100_000L, 125_000L);
  }

  @Test
  void aStoreThatCannotDateItsFilesCountsOnUnderTheNextLeader() {
    story.child(ROOT);
    story.world.runFor(120_000);
    Node stalled = follower(Role.STORE);
    stalled.machine().setSlowestOffload(STALLED_MS);
    stalled.machine().crash();
    stalled.start();
    story.world.runFor(100_000);

    electAnotherThan(stalled);
    story.world.runFor(10_000);
    assertThat(otherErasureLagMs(story)).isBetween(105_000L, 125_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keptVersionsKeepTheirOwnDatesThroughRestartsAndCopies(boolean copied) {
    story.order(new Order.SetSweepLimit(10));
    long first = story.folder(20, 200)[0];
    long second = story.folder(20, 200)[0];
    long older =
        story.commit(
            draft -> {
              draft.write(ROOT);
              draft.write(first).clear();
            });
    story.world.runFor(300_000);
    // Both commits write the root, so one copy keeps a version of each.
    story.commit(
        draft -> {
          draft.write(ROOT);
          draft.write(second).clear();
        });
    long beganMs = story.world.millis() + Story.GRACE_MS;
    story.world.runFor(60_000);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      if (copied) {
        store.wipe();
      }
      story.restart(List.of(store));
      story.world.runFor(20_000);
    }

    story.order(new Order.Approve(older));
    story.world.runFor(30_000);

    long trueMs = story.world.millis() - beganMs;
    assertThat(story.status().erasureLagMs()).isBetween(trueMs - 2_000, trueMs * 5 / 4);
  }

  static long otherErasureLagMs(Story story) {
    return story.status().nodes().stream()
        .flatMap(node -> node.counters().stream())
        .filter(counter -> counter.name().equals(Upkeep.OTHER_ERASURE_LAG_MS))
        .mapToLong(Heartbeat.Counter::value)
        .max()
        .orElseThrow();
  }

  private void reclaimADocument() {
    long document = story.child(ROOT);
    story.unlink(ROOT, document);
    assertThat(story.world.runUntil(() -> story.present(document).isEmpty(), 20_000)).isTrue();
  }

  private Node follower(Role role) {
    String leader = story.status().leader();
    return story.fleet.nodes(role).stream()
        .filter(node -> !node.name().equals(leader))
        .findFirst()
        .orElseThrow();
  }

  private void electAnotherThan(Node slow) {
    do {
      story.fleet.quorum().depose(0);
      story.world.runFor(1_000);
    } while (story.fleet.quorum().leader().orElse(slow.name()).equals(slow.name()));
  }
}
