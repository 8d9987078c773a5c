package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** The log's clock misses the time with no leader. The lags of work that was due do not. */
class LostTimeStoriesTest {
  private final Story story = new Story();
  private final List<Node> members = story.fleet.nodes(Role.LEDGER);

  @Test
  void theReclaimLagCountsTheTimeWithNoLeader() {
    leaveAnOrphanDue();

    stopTheLedgerFor(60_000);
    story.world.runFor(10_000);

    assertThat(story.status().reclaimLagMs()).isBetween(65_001L, 75_000L);
  }

  @Test
  void soDoesTheFirstStatusAfterAFreeze() {
    leaveAnOrphanDue();
    members.forEach(member -> member.machine().pause());
    story.world.runFor(60_000);
    members.forEach(member -> member.machine().resume());

    assertThat(story.status().reclaimLagMs()).isBetween(59_000L, 68_000L);
  }

  @Test
  void soDoThePurgeAndErasureLags() {
    story.unlink(ROOT, story.folder(16, 300)[0]);
    story.world.machine("store-1").setSlowestOffload(86_400_000);
    story.world.runFor(30_000);

    stopTheLedgerFor(60_000);
    story.world.runFor(10_000);

    Status status = story.status();
    assertThat(status.purgeLagMs()).isBetween(90_000L, 105_000L);
    assertThat(status.erasureLagMs()).isBetween(90_000L, 105_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, 86_400_000})
  void aNewLeadersTimeOfDayChangesNoLag(long jumpMs) {
    leaveAnOrphanDue();
    members.forEach(member -> member.machine().jumpClock(jumpMs));

    story.fleet.quorum().depose(0);
    story.world.runFor(20_000);

    assertThat(story.status().reclaimLagMs()).isBetween(19_000L, 25_000L);
  }

  @Test
  void workThatFallsDueAfterwardsHasNotWaitedMeanwhile() {
    story.order(new Order.SetGrace(20_000));
    long detach = story.unlink(ROOT, story.child(ROOT));
    stopTheLedgerFor(600_000);
    story.world.runFor(15_000);
    assertThat(story.status().windowDelayMs()).isBetween(600_000L, 610_000L);

    story.runUntilFloorPasses(detach);

    Status status = story.status();
    assertThat(List.of(status.reclaimLagMs(), status.purgeLagMs(), status.erasureLagMs()))
        .allMatch(lagMs -> lagMs < 20_000);
  }

  @Test
  void noWindowIsLateInADatabaseThatWasNeverUsed() {
    story.order(new Order.SetGrace(600_000));
    stopTheLedgerFor(60_000);
    story.world.runFor(15_000);

    assertThat(story.status().windowDelayMs()).isZero();
  }

  @Test
  void noWindowIsLateIfNoneWasOpenDuringTheStop() {
    story.runUntilFloorPasses(story.unlink(ROOT, story.child(ROOT)));
    story.order(new Order.SetGrace(600_000));
    stopTheLedgerFor(60_000);
    story.world.runFor(15_000);
    assertThat(story.status().windowDelayMs()).isZero();

    story.unlink(ROOT, story.child(ROOT));
    story.world.runFor(1_000);
    assertThat(story.status().windowDelayMs()).isZero();
  }

  @Test
  void aWindowIsLateAlsoBeforeTheOutageHasBeenNoticed() {
    long child = story.child(ROOT);
    story.world.runFor(5_000);
    story.unlink(ROOT, child);
    long dueMs = story.world.millis() + Story.GRACE_MS;
    story.world.runFor(Story.GRACE_MS - 100);
    story.world.wires().drop(it -> it.from().startsWith("gateway") && it.to().startsWith("store"));

    for (int look = 0; look < 20; look++) {
      story.world.runFor(250);
      long lateMs = story.world.millis() - dueMs;
      assertThat(story.status().windowDelayMs()).isGreaterThan(lateMs - 500);
    }
    assertThat(story.oracle.graph().get(child).isReclaimed()).isFalse();
  }

  /** It detaches nothing, but the body that it replaces is erased only when its window ends. */
  @Test
  void theWindowOfAnOverwriteIsLate() {
    story.order(new Order.SetGrace(30_000));
    long[] document = {story.child(ROOT)};
    long old = story.commit(draft -> draft.write(document[0]));
    story.world.runFor(40_000);
    story.commit(draft -> draft.write(document[0]));
    stopTheLedgerFor(600_000);
    story.world.runFor(15_000);

    assertThat(story.ask(() -> story.client.read(document, old)).objects())
        .extracting(StoreCalls.Stored::version)
        .containsExactly(old);
    assertThat(story.status().windowDelayMs()).isBetween(600_000L, 610_000L);
  }

  @Test
  void theFoundingCommitHasNoWindowToBeLate() {
    story.order(new Order.SetGrace(600_000));
    stopTheLedgerFor(60_000);
    story.world.runFor(15_000);
    story.child(ROOT);
    story.world.runFor(1_000);

    assertThat(story.status().windowDelayMs()).isZero();
  }

  @Test
  void aLongWindowThatOpensJustAfterTheStopIsNotLate() {
    story.runUntilFloorPasses(story.child(ROOT));
    story.order(new Order.SetGrace(86_400_000));
    stopTheLedgerFor(60_000);
    story.status(); // As `up` does. It has the stop logged.
    story.child(ROOT);

    for (int look = 0; look < 4; look++) {
      story.world.runFor(8_000);
      assertThat(story.status().windowDelayMs()).isLessThan(10_000);
    }
  }

  @Test
  void aLongWindowThatOpenedJustBeforeTheStopIsLate() {
    story.order(new Order.SetGrace(86_400_000));
    story.unlink(ROOT, story.child(ROOT));
    stopTheLedgerFor(60_000);

    for (int look = 0; look < 4; look++) {
      story.world.runFor(8_000);
      assertThat(story.status().windowDelayMs()).isBetween(60_000L, 75_000L);
    }
  }

  @Test
  void aHoldTakesOnlyItsOwnLengthOffSuchAWait() {
    leaveAnOrphanDue();
    stopTheLedgerFor(60_000);
    story.world.runFor(10_000);

    story.order(new Order.Hold("backup", 30_000));
    story.world.runFor(10_000);
    stopTheLedgerFor(60_000);
    story.world.runFor(10_000);

    assertThat(story.status().reclaimLagMs()).isBetween(65_000L, 75_000L);
  }

  private void leaveAnOrphanDue() {
    long orphan = story.child(ROOT);
    story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().pause());
    story.runUntilFloorPasses(story.unlink(ROOT, orphan));
  }

  private void stopTheLedgerFor(long millis) {
    members.forEach(member -> member.machine().crash());
    story.world.runFor(millis);
    story.restart(members);
  }
}
