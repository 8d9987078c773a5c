package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Status;
import winnow.replica.routing.RoutingCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

class ErasureLagStoriesTest {
  private final Story story = new Story();
  private final Node store = story.fleet.node("store-1");
  private final long[] folder = story.folder(16, 300);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatReturnsWithAnOldDiskCountsFromThatDisksAge(boolean opensItsTables) {
    story.world.runFor(30_000);
    store.machine().disk().openFile("erased/.stray").close();
    MemoryDisk.Backup old = store.machine().disk().backUp();
    story.unlink(Story.ROOT, folder[0]);
    story.world.runFor(150_000);

    store.machine().disk().rollBack(old);
    story.world.wires().drop(it -> it.request() instanceof RoutingCalls.Probe);
    if (!opensItsTables) {
      store.machine().setSlowestOffload(86_400_000);
    }
    store.start();

    for (int second = 0; second < 5; second++) {
      story.world.runFor(1_000);
      assertThat(story.status().erasureLagMs()).isBetween(135_000L, 165_000L);
    }
  }

  @Test
  void emptyCopiesThatWaitForTheirTurnHaveNothingToErase() {
    Story wide =
        new Story(1, new Layout(1, 0, 3, 1, 1, 32, Story.GRACE_MS, CollectorTuning.STANDARD));
    wide.folder(200, 300);
    wide.world.runFor(90_000);
    Node emptied = wide.fleet.node("store-1");
    wide.world
        .wires()
        .delay(
            it ->
                it.from().equals("store-1")
                        && it.to().startsWith("store-")
                        && !it.to().equals("store-1")
                    ? 400
                    : 0);
    emptied.wipe();
    emptied.start();

    wide.world.runFor(25_000);

    Status status = wide.status();
    assertThat(status.healthy()).as("it is still being filled").isFalse();
    assertThat(status.erasureLagMs()).isLessThan(10_000);
  }

  @Test
  void electionsDoNotRestartTheLogsWaitForAStoreThatIsDown() {
    store.machine().crash();
    var cut = new AtomicReference<LedgerRecord.Cut>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof LedgerRecord.Cut next) {
            cut.set(next);
          }
        });
    story.unlink(Story.ROOT, folder[0]);
    long recent = 0;
    for (int election = 0; election < 4; election++) {
      story.fleet.quorum().depose(0);
      story.world.runFor(25_000);
      recent = story.oracle.position();
      story.world.runFor(15_000);
    }

    assertThat(cut.get().stores()).isGreaterThan(recent);
    assertThat(HiddenErasureStoriesTest.otherErasureLagMs(story)).isLessThan(15_000);
  }
}
