package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** A restart does no work, so no lag falls because of one. */
class RestartLagStoriesTest {
  private static final int STALLED_MS = 86_400_000;

  private final Story story = new Story();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowStoreKeepsItsLagsWhileItRestarts(boolean withAllOthers) {
    Node slow = leaveAStoreBehind();

    slow.machine().crash();
    if (withAllOthers) {
      story.restart(story.fleet.nodes().stream().filter(node -> node != slow).toList());
    }
    assertStaysAbove(
        85_000, 20_000, status -> Math.min(status.purgeLagMs(), status.erasureLagMs()));
    slow.machine().setSlowestOffload(STALLED_MS);
    slow.start();
    assertStaysAbove(85_000, 5_000, status -> Math.min(status.purgeLagMs(), status.erasureLagMs()));

    assertThat(story.status().purgeLagMs()).isBetween(110_000L, 130_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowStoreThatStaysDownNoLongerCounts(boolean election) {
    leaveAStoreBehind().retire();
    story.world.runFor(30_000);
    if (election) {
      story.fleet.quorum().depose(0);
    }
    story.world.runFor(Heartbeat.DEAD_MS - 35_000);
    assertThat(story.status().purgeLagMs()).isGreaterThan(Heartbeat.DEAD_MS + 80_000);

    story.world.runFor(15_000);
    assertThat(story.status().purgeLagMs()).isZero();
    assertThat(story.status().erasureLagMs()).isLessThan(15_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMembersOldFilesCountUntilItIsHeardAgain(boolean election) {
    String leader = story.status().leader();
    Node slow =
        story.fleet.nodes(Role.LEDGER).stream()
            .filter(node -> !node.name().equals(leader))
            .findFirst()
            .orElseThrow();
    slow.machine().setSlowestOffload(STALLED_MS);
    story.unlink(ROOT, story.child(ROOT));
    story.world.runFor(90_000);

    story
        .world
        .wires()
        .drop(
            it -> it.from().equals(slow.name()) && it.request() instanceof LedgerCalls.Heartbeats);
    if (election) {
      do {
        story.fleet.quorum().depose(0);
      } while (story.fleet.quorum().leader().orElseThrow().equals(slow.name()));
      story.runUntil(record -> record instanceof Notice.NewLeader);
      assertThat(story.status().leader()).isNotEqualTo(slow.name());
    }

    assertStaysAbove(80_000, 20_000, Status::erasureLagMs);
  }

  @Test
  void theAnalysisLagIsThatOfTheCopiesThatAreLeft() {
    Node ahead = story.fleet.node("collector-1");
    story
        .world
        .wires()
        .drop(
            it ->
                it.request() instanceof StreamCalls.Pull
                    && List.of("collector-2", "collector-3").contains(it.from()));
    story.world.runFor(2_000); // The pulls that were under way are answered.
    story.folder(8, 1);
    story.world.runFor(30_000);
    assertThat(story.status().analysisLagMs()).isZero();

    ahead.machine().crash();
    story.world.runFor(3_000);
    assertThat(story.status().analysisLagMs()).isBetween(30_000L, 37_000L);

    story.world.wires().heal();
    story.world.runFor(35_000); // Their last pulls have to time out.
    assertThat(story.status().analysisLagMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"COLLECTOR", "LEDGER", "STORE", "all"})
  void theReclaimLagOutlastsARestart(String who) {
    long[] folder = story.folder(8, 1);
    story.order(new Order.Pause("so that the orphans wait"));
    story.unlink(ROOT, folder[0]);
    story.world.runFor(60_000);

    story.restart(who.equals("all") ? story.fleet.nodes() : story.fleet.nodes(Role.valueOf(who)));

    assertStaysAbove(57_000, 10_000, Status::reclaimLagMs);
    assertThat(story.status().reclaimLagMs()).isBetween(67_000L, 80_000L);
  }

  private Node leaveAStoreBehind() {
    Node slow = story.fleet.node("store-1");
    story.unlink(ROOT, story.folder(16, 300)[0]);
    slow.machine().setSlowestOffload(STALLED_MS);
    story.world.runFor(90_000);
    return slow;
  }

  private void assertStaysAbove(long leastMs, long forMs, ToLongFunction<Status> lag) {
    for (long endMs = story.world.millis() + forMs; story.world.millis() < endMs; ) {
      assertThat(lag.applyAsLong(story.status()))
          .as("the lag at %d ms", story.world.millis())
          .isGreaterThan(leastMs);
      story.world.runFor(250);
    }
  }
}
