package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Status;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** Relays have records that the ledger has lost, and only one store has not seen them. */
class RelayRecoveryStoriesTest {
  @Test
  void thatStoreDoesNotGetThem() {
    assertRecovers(false);
  }

  @Test
  void norFromRelaysThatWereFrozenWhileTheLedgerWasLost() {
    assertRecovers(true);
  }

  private static void assertRecovers(boolean relaysWereFrozen) {
    for (int seed = 0; seed < 6; seed++) {
      var layout = new Layout(3, 2, 3, 1, 1, 2, Story.GRACE_MS, CollectorTuning.STANDARD);
      Story story = new Story(seed, layout);
      List<Node> frozen = relaysWereFrozen ? story.fleet.nodes(Role.RELAY) : List.of();
      Rewind rewind = new Rewind(story);
      story.folder(10, 100);
      story.world.runFor(2_000);
      story.world.wires().drop(it -> it.from().equals("store-1") || it.to().equals("store-1"));
      rewind.copyLedger();
      story.folder(10, 100);
      story.world.runFor(500);
      frozen.forEach(relay -> relay.machine().pause());
      story.world.runFor(100L * seed); // In some runs, more records wait for them.
      rewind.loseLedger();
      story.world.runFor(3_000);

      story.world.wires().heal();
      story.world.runFor(3_000);
      frozen.forEach(relay -> relay.machine().resume());
      story.world.runFor(3_000);
      rewind.forceRecovery();
      story.world.runFor(60_000);

      Status status = story.forge(new Status.Get());
      assertThat(status.healthy()).as("seed %d: %s", seed, status.blockers()).isTrue();
    }
  }
}
