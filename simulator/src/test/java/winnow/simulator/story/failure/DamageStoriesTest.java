package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.runtime.Keys;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.Kinds;
import winnow.store.objects.HeaderPage;

/** Damage that nobody has read yet, while the other copies are replaced. */
class DamageStoriesTest {
  private static final int BODY_BYTES = 100;

  /** Before then, an emptied store replays the log instead of copying a peer. */
  private static final long LOG_IS_CUT_MS = 60_000;

  /** The scrub takes minutes to get this far. */
  private static final int DAMAGED = 2_900;

  @Test
  void damageInOneStoreDoesNotSpreadWhenTheOthersAreReplacedInTurn() {
    for (int seed = 0; seed < 8; seed++) {
      Story story = story(seed);
      long[] folder = story.folder(3_000, BODY_BYTES);
      story.world.runFor(LOG_IS_CUT_MS);
      damage(story.fleet.node("store-1"));

      replace(story, "store-2");
      replace(story, "store-3");

      Promise<?> read =
          story.client.loop().fork(() -> story.client.insist(() -> story.client.read(folder, 0)));
      assertThat(story.world.runUntil(read::isDone, 20_000)).as("every body is read").isTrue();
    }
  }

  @Test
  void aDamagedTableThatNoPeerCanReplaceDoesNotCountAsHealthy() {
    Story story = story(1);
    long child = story.child(Story.ROOT);
    story.settle();
    story.world.runFor(LOG_IS_CUT_MS);
    List<Node> stores = story.fleet.nodes(Role.STORE);
    for (Node store : stores) {
      store.machine().disk().openFile("partitions/0/1/damaged").close();
      store.machine().crash();
      store
          .machine()
          .disk()
          .damageRows("partitions/0/1/rows", Keys.of(Kinds.HEADERS, HeaderPage.numberOf(child)));
    }
    stores.forEach(Node::start);
    story.world.runFor(30_000);

    assertThat(story.present(Story.ROOT)).hasSize(1);
    assertThat(story.status().healthy()).isFalse();
  }

  @Test
  void aNewCopyRepairsWhatArrivedDamagedBeforeItCounts() {
    for (int seed = 0; seed < 4; seed++) {
      Story story = story(seed);
      long[] folder = story.folder(3_000, BODY_BYTES);
      story.world.runFor(LOG_IS_CUT_MS);
      damage(story.fleet.node("store-1"));

      replace(story, "store-2");
      story.fleet.node("store-1").machine().crash();
      story.fleet.node("store-3").machine().crash();

      Promise<?> read =
          story.client.loop().fork(() -> story.client.insist(() -> story.client.read(folder, 0)));
      assertThat(story.world.runUntil(read::isDone, 20_000)).as("every body is read").isTrue();
    }
  }

  @Test
  void aBodyThatIsLostEverywhereIsReportedAndHoldsUpNoCopy() {
    Story story = story(1);
    long[] folder = story.folder(3_000, BODY_BYTES);
    story.world.runFor(LOG_IS_CUT_MS);
    story.fleet.nodes(Role.STORE).forEach(DamageStoriesTest::damage);

    replace(story, "store-2");

    List<String> blockers = story.status().blockers();
    assertThat(blockers).singleElement().asString().contains("damaged in every copy");
    assertThat(Arrays.stream(folder)).anyMatch(id -> blockers.getFirst().endsWith(": " + id));
  }

  private static Story story(int seed) {
    return new Story(seed, new Layout(3, 0, 3, 1, 2, 1, Story.GRACE_MS, CollectorTuning.STANDARD));
  }

  private static void damage(Node store) {
    var disk = store.machine().disk();
    disk.damage(disk.files("partitions").getFirst(), DAMAGED * BODY_BYTES);
  }

  private static void replace(Story story, String name) {
    Node store = story.fleet.node(name);
    store.wipe();
    story.world.runFor(3_000);
    store.start();
    story.rest.await("health", () -> story.client.status().healthy());
    assertThat(store.counter("replicas_copied")).isPositive();
  }
}
