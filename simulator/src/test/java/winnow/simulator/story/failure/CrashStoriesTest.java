package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.log.SweepRecord;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** Power cuts at awkward moments. With one copy, no peer can cover for a mistake. */
class CrashStoriesTest {
  static IntStream diskSteps() {
    return IntStream.range(0, 16);
  }

  @ParameterizedTest
  @MethodSource("diskSteps")
  void powerFailsWhileTheIndexIsSaved(int step) {
    Story story = new Story(step, 1, 1);
    Node collector = story.fleet.node("collector-1");
    long[] kept = story.folder(8, 16);
    collector.machine().disk().crashAfter(step);
    long[] dropped = story.folder(8, 16);
    story.unlink(ROOT, dropped[0]);

    story.world.runUntil(() -> !collector.machine().isUp());
    collector.start();
    story.settle();

    assertThat(story.present(kept)).hasSize(9);
    assertThat(story.present(dropped)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("diskSteps")
  void powerFailsBetweenADeleteAndItsSpaceComingBack(int step) {
    Story story = new Story(step, 1, 1);
    Node store = story.fleet.node("store-1");
    long[] kept = story.folder(4, 30_000);
    long[] dropped = story.folder(16, 30_000);
    story.unlink(ROOT, dropped[0]);
    story.runUntil(record -> record instanceof SweepRecord.Execute);

    store.machine().disk().crashAfter(step);
    story.world.runUntil(() -> !store.machine().isUp());
    store.start();
    story.settle();
    story.rest.checkSpace();

    assertThat(story.status().objectsReclaimed()).isEqualTo(17);
    assertThat(story.present(kept)).hasSize(5);
  }

  @Test
  void noTidOrIdRepeatsAfterALogThatEndedInReclaimsIsCut() {
    Story story = new Story();
    long[] folder = story.folder(8, 16);
    story.unlink(ROOT, folder[0]);
    story.settle();
    long end = story.oracle.position();
    story.runUntil(record -> record instanceof LedgerRecord.Cut cut && cut.index() >= end);

    story.fleet.nodes().forEach(node -> node.machine().jumpClock(-86_400_000));
    story.restart(story.fleet.nodes());

    assertThat(story.commit(draft -> draft.write(ROOT))).isGreaterThan(end);
    assertThat(story.ask(() -> story.client.allocate(1)))
        .isGreaterThan(Arrays.stream(folder).max().orElseThrow());
  }

  @Test
  void anAnalyserThatStoodStillWhileTheLogWasCutFindsNoGap() {
    Story story = new Story();
    List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
    long[] folder = story.folder(8, 16);
    collectors.forEach(node -> node.machine().crash());
    long detached = story.unlink(ROOT, folder[0]);
    story.runUntil(record -> record instanceof LedgerRecord.Cut cut && cut.stores() >= detached);
    story.world.runFor(60_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertThat(story.status().reclaimLagMs()).isGreaterThan(50_000);
    assertThat(story.present(folder)).hasSize(9);

    collectors.forEach(Node::start);
    story.settle();

    assertThat(story.present(folder)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"collector-1", "collector-2", "collector-3"})
  void anotherCopyFinishesTheSweepOfACollectorThatDiesForGood(String victim) {
    Story story = new Story();
    long[] folder = story.folder(8, 16);
    story.unlink(ROOT, folder[0]);
    story.runUntil(record -> record instanceof SweepRecord.Condemn);

    story.fleet.node(victim).retire();

    assertThat(story.world.runUntil(story.oracle::isSettled, 60_000)).isTrue();
    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void aDamagedBodyIsNeverServedAndIsRepairedAndReported() {
    Story story = new Story();
    long[] folder = story.folder(8, 1_000);
    story.settle();
    Node store = story.fleet.node("store-1");
    store.machine().kill();
    MemoryDisk disk = store.machine().disk();
    disk.files("").forEach(path -> disk.damage(path, 10));
    store.start();

    story.settle();
    story.world.runFor(1_000);
    story.fleet.node("store-2").retire();
    story.fleet.node("store-3").retire();

    assertThat(story.present(folder)).hasSize(9);
    assertThat(story.status().nodes().stream().flatMap(node -> node.counters().stream()))
        .anyMatch(counter -> counter.name().equals("store_repaired_bodies") && counter.value() > 0);
  }
}
