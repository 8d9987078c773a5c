package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.StoreCalls;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.Kinds;
import winnow.store.objects.HeaderPage;
import winnow.world.MemoryDisk;

/** All three tables of a partition are damaged at once, and there is no fourth store. */
class TableDamageStoriesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void tablesThatAreDamagedInDifferentRowsMendEachOther(int seed) {
    Story story = story(seed);
    long[] folder = story.folder(20, 100);
    damage(story, folder[5], folder[6], folder[7]);

    assertMended(story, folder);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theOnlyCopyOfARowIsNotLeftWaitingForThatRow(int seed) {
    Story story = story(seed);
    long[] folder = story.folder(20, 100);
    damage(story, folder[5], folder[6], folder[6]);

    assertMended(story, folder);
  }

  @Test
  void aRowThatIsDamagedInAllCostsNoTableAndNoOtherRow() {
    Story story = story(1);
    long[] folder = story.folder(20, 100);
    damage(story, folder[5], folder[5], folder[5]);

    for (int i = 0; i < 60; i++) {
      story.world.runFor(5_000);
      assertThat(story.present(folder[6])).hasSize(1);
    }
    assertThat(story.status().healthy()).isFalse();
    for (Node store : story.fleet.nodes(Role.STORE)) {
      assertThat(store.machine().disk().list("partitions/0")).containsExactly("1");
    }
  }

  @Test
  void aCopyThatAWriteToItsDamagedRowHasStoppedIsMendedToo() {
    Story story = story(1);
    long[] folder = story.folder(20, 100);
    damage(story, folder[5], folder[6], folder[7]);
    story.commit(draft -> draft.write(folder[5]));

    assertMended(story, folder);
  }

  @Test
  @ExpectedToFail(
      value = "Damaged tables mend only from two peers",
      withExceptions = AssertionError.class)
  void twoTablesThatAreDamagedInDifferentRowsMendWithoutAThird() {
    Story story = story(1);
    long[] folder = story.folder(20, 100);
    damage(story, folder[5], folder[6]);
    List<Node> stores = story.fleet.nodes(Role.STORE);
    stores.getLast().retire();

    story.world.runFor(120_000);

    assertThat(stores.getFirst().machine().disk().list("partitions/0")).doesNotContain("1");
  }

  @Test
  void twoDamagedTablesMendOnceAStoreIsAdded() {
    Story story = story(1);
    long[] folder = story.folder(20, 100);
    damage(story, folder[5], folder[6]);
    Node third = story.fleet.nodes(Role.STORE).getLast();
    third.wipe();
    third.start();

    story.rest.await("health", () -> story.client.status().healthy());

    story.commit(draft -> Arrays.stream(folder).forEach(draft::write));
    story.settle();
  }

  @Test
  void aReadOfARowThatIsKnownToBeDamagedStopsNoCopy() {
    Story story = story(1);
    long[] folder = story.folder(20, 100);
    damage(story, folder[5], folder[5], folder[5]);
    story.world.runFor(20_000);
    long stops = story.counted("replicas_damaged");

    var read = new StoreCalls.Read(0, 0, Long.MAX_VALUE, new long[] {folder[5]}, 1_000);
    assertThatThrownBy(() -> story.forge("store-1", read)).isInstanceOf(Unavailable.class);

    assertThat(story.counted("replicas_damaged")).isEqualTo(stops);
  }

  private static void assertMended(Story story, long[] folder) {
    story.world.runFor(300_000);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      assertThat(store.machine().disk().list("partitions/0")).hasSize(1).doesNotContain("1");
    }
    story.commit(draft -> Arrays.stream(folder).forEach(draft::write));
    assertThat(story.present(folder)).hasSize(folder.length);
    story.settle();
  }

  /** Damages the row of one id in each store. */
  private static void damage(Story story, long... ids) {
    story.world.runFor(60_000);
    List<Node> stores = story.fleet.nodes(Role.STORE);
    stores.forEach(store -> store.machine().crash());
    for (int i = 0; i < ids.length; i++) {
      MemoryDisk disk = stores.get(i).machine().disk();
      disk.openFile("partitions/0/1/damaged").close();
      disk.damageRows("partitions/0/1/rows", Keys.of(Kinds.HEADERS, HeaderPage.numberOf(ids[i])));
    }
    story.restart(stores);
  }

  private static Story story(int seed) {
    return new Story(seed, new Layout(3, 0, 3, 1, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
  }
}
