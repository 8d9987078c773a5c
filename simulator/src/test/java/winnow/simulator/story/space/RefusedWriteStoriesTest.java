package winnow.simulator.story.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Arrays;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.store.Kinds;
import winnow.world.MemoryDisk;

/**
 * Each story is run once for each write that a node makes in it, and that write finds no space.
 * With two failures in a row, the second strikes whatever deals with the first.
 */
class RefusedWriteStoriesTest {
  private int stores = 3;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anEmptyStoreCopiesAPartition(int inARow) {
    refuseEachWrite(
        Role.STORE,
        inARow,
        (story, store) -> {
          story.world.runFor(120_000);
          store.machine().kill();
          store.machine().disk().delete("partitions");
          store.start();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStoreThatIsBehindTheLogCatchesUp(int inARow) {
    refuseEachWrite(
        Role.STORE,
        inARow,
        (story, store) -> {
          store.machine().kill();
          story.folder(8, 10_000);
          story.world.runFor(120_000);
          store.start();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStoreReplacesADamagedTable(int inARow) {
    refuseEachWrite(
        Role.STORE,
        inARow,
        (_, store) -> {
          store.machine().kill();
          store.machine().disk().damageRows("partitions/0/1/rows", Kinds.HEADERS);
          store.start();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDrainedStoreDeletesItsPartition(int inARow) {
    stores = 4;
    refuseEachWrite(
        Role.STORE, inARow, (story, store) -> story.order(new Order.Drain(store.name())));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCollectorBuildsItsIndex(int inARow) {
    refuseEachWrite(Role.COLLECTOR, inARow, (story, _) -> story.order(new Order.Rebuild()));
  }

  private void refuseEachWrite(Role role, int inARow, BiConsumer<Story, Node> begin) {
    for (int write = 0; ; write++) {
      var layout = new Layout(1, 0, stores, 2, 1, 1, Story.GRACE_MS, CollectorTuning.STANDARD);
      Story story = new Story(1, layout);
      long[] folder = story.folder(8, 10_000);
      story.world.runFor(10_000);
      Node node =
          story.fleet.nodes(role).stream()
              .filter(it -> !it.machine().disk().list("partitions").isEmpty())
              .toList()
              .getLast();
      MemoryDisk disk = node.machine().disk();
      begin.accept(story, node);

      disk.refuseWrites(write, inARow);
      assertThatCode(() -> goOn(story, folder)).as("write %d", write).doesNotThrowAnyException();
      boolean struck = disk.writesToRefuse() < inARow;
      disk.relent();
      story.world.runFor(5_000);

      assertThat(node.machine().isUp()).as("up after write %d", write).isTrue();
      story.rest.await("health", () -> story.client.status().healthy());
      assertThat(story.present(folder)).hasSize(folder.length);
      story.settle();
      if (!struck) {
        assertThat(write).isPositive();
        return;
      }
    }
  }

  private static void goOn(Story story, long[] folder) {
    story.commit(draft -> Arrays.stream(folder).forEach(draft::write));
    story.world.runFor(15_000);
  }
}
