package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

class DrainStoriesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatWasDownThroughoutItsDrainIsFilledOnlyOnceItsFolderIsEmptied(boolean emptied) {
    Story story = new Story(1, 4, 3);
    Node store = story.fleet.nodes(Role.STORE).getLast();
    store.machine().crash();
    story.world.runFor(3_000);
    story.order(new Order.Drain(store.name()));
    story.world.runFor(Heartbeat.DEAD_MS + 5_000);
    assertThat(story.status().nodes()).noneMatch(it -> it.member().name().equals(store.name()));

    if (emptied) {
      store.wipe();
    }
    store.start();
    story.world.runFor(20_000);

    Status.Node listed =
        story.status().nodes().stream()
            .filter(it -> it.member().name().equals(store.name()))
            .findAny()
            .orElseThrow();
    assertThat(listed.draining()).isEqualTo(!emptied);
    assertThat(listed.copies()).isEqualTo(emptied ? 3 : 0);
  }

  /** Only real nodes probe their disks, so the story sets that figure. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainEndsAlthoughOneFreeStoresDiskHangs(boolean chosenFirst) {
    Story story =
        new Story(1, new Layout(3, 0, 3, 3, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
    story.folder(10, 100);
    Node hung = story.fleet.add(Role.STORE);
    story.fleet.add(Role.STORE);
    story.world.runFor(3_000);
    hung.machine().setSlowestOffload(100_000_000);
    if (chosenFirst) {
      story.order(new Order.Drain("store-1"));
      story.world.runFor(3_000);
      assertThat(holders(story)).contains(hung.name());
    }

    story.world.host(hung.name()).counters().get(Heartbeat.DISK_SYNC_MS).add(30_000);
    story.world.runFor(3_000);
    story.order(new Order.Drain("store-1"));
    story.world.runFor(30_000);

    assertThat(holders(story)).containsExactlyInAnyOrder("store-2", "store-3", "store-5");
  }

  @Test
  void aHolderWhoseDiskHasHungForAsLongAsTheDeadAreAwaitedIsReplaced() {
    Story story = new Story(1, 4, 3);
    story.world.runFor(10_000);
    String hung = holders(story).getFirst();

    story.world.machine(hung).setSlowestOffload(100_000_000);
    story.world.host(hung).counters().get(Heartbeat.DISK_SYNC_MS).add(Heartbeat.DEAD_MS);
    story.world.runFor(30_000);

    assertThat(holders(story)).hasSize(3).doesNotContain(hung);
  }

  @Test
  void aHolderThatKeepsCrashingIsReplacedAlthoughEachStartIsHeard() {
    Story story = new Story(1, 4, 3);
    story.world.runFor(10_000);
    Node looping = story.fleet.node(holders(story).getFirst());
    for (long ms = 0; ms < Heartbeat.DEAD_MS + 30_000; ms += 10_000) {
      looping.machine().crash();
      story.world.runFor(9_000);
      looping.start();
      story.world.runFor(1_000);
    }

    assertThat(holders(story)).hasSize(3).doesNotContain(looping.name());
  }

  @ParameterizedTest
  @CsvSource({"5000,true", "110000,false"})
  void oneThatStartsEveryTwoMinutesIsReplacedIfItRunsOnlyBriefly(long runsMs, boolean replaced) {
    Story story = new Story(1, 4, 3);
    story.world.runFor(10_000);
    Node looping = story.fleet.node(holders(story).getFirst());
    for (int start = 0; start < 5; start++) {
      story.restart(List.of(looping));
      story.world.runFor(runsMs);
      looping.machine().crash();
      story.world.runFor(120_000 - runsMs);
    }

    assertThat(holders(story)).hasSize(3);
    assertThat(holders(story).contains(looping.name())).isNotEqualTo(replaced);
  }

  @Test
  void aRestartAndAnAbsenceOfUnderFiveMinutesAreNoLoop() {
    Story story = new Story(1, 4, 3);
    story.world.runFor(10_000);
    List<String> before = holders(story);
    Node store = story.fleet.node(before.getFirst());
    story.restart(List.of(store));
    story.world.runFor(50_000);
    store.machine().crash();
    story.world.runFor(260_000);

    store.start();
    story.world.runFor(30_000);

    assertThat(holders(story)).containsExactlyInAnyOrderElementsOf(before);
    assertThat(story.counted("replicas_copied")).isEqualTo(store.counter("replicas_copied"));
  }

  private static List<String> holders(Story story) {
    return story.oracle.topology().orElseThrow().copies(Role.STORE, 0).stream()
        .map(node -> node.member().name())
        .toList();
  }
}
