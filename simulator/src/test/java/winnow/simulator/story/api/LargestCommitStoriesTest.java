package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.Write;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Exporter;
import winnow.store.BulkCalls.Item;
import winnow.transfer.Loading;
import winnow.transfer.TransferClient;
import winnow.world.MemoryDisk;

/** A thousandth of the largest commit, all in one partition. */
class LargestCommitStoriesTest {
  private static final long FIRST_HASH = 1_000_000;

  /** A thousandth of the heap that a {@code memory-mib} of 1024 gives. */
  private static final long HEAP_BYTES = 665 << 10;

  private final Story story = Story.beforeAnImport();
  private final long[] hashed =
      new Random(1)
          .longs(FIRST_HASH, 1L << 61)
          .filter(id -> Ids.partition(id, Story.PARTITIONS) == 0)
          .limit(8_000)
          .sorted()
          .toArray();
  private final Node collector = story.fleet.nodes(Role.COLLECTOR).getFirst();
  private final MemoryDisk disk = collector.machine().disk();

  @BeforeEach
  void importTwoWideObjects() {
    List<Item> items = new ArrayList<>();
    items.add(new Item(Story.ROOT, new long[] {1, 2}, new byte[0]));
    items.add(new Item(1, Arrays.copyOfRange(hashed, 0, 4_000), new byte[0]));
    items.add(new Item(2, Arrays.copyOfRange(hashed, 4_000, 8_000), new byte[0]));
    Arrays.stream(hashed).forEach(id -> items.add(new Item(id, new long[0], new byte[0])));
    load(items);
    story.world.runFor(30_000);
    collector.machine().setHeapBytes(HEAP_BYTES);
  }

  @Test
  void theLargestCommitInOnePartitionIsSavedInPartsThatFitACollectorsHeap() {
    disk.takeLargestWrite();

    replaceTheReferences();
    story.world.runFor(10_000);

    assertThat(disk.takeLargestWrite()).as("bytes in one save").isLessThan(HEAP_BYTES / 4);
  }

  /** The copy is kept, and ends up equal to the graph, with all the candidates queued. */
  @Test
  void aCollectorThatLosesPowerBetweenThePartsFinishesThem() {
    collector.machine().pause();
    replaceTheReferences();
    disk.crashAfter(3);
    collector.machine().resume();
    story.world.runUntil(() -> !collector.machine().isUp());
    assertThat(isInsideACommit()).isTrue();

    collector.start();
    story.world.runFor(3_000);

    assertThat(collector.countersAboveZero()).doesNotContain("safety_alarms");
    story.settle();
    assertThat(story.present(hashed)).hasSize(4_000);
    collector.machine().crash();
    assertThat(isInsideACommit()).isFalse();
  }

  private boolean isInsideACommit() {
    return disk.tables("").stream()
        .anyMatch(
            path -> {
              try (KeyValues table = disk.openKeyValues(path)) {
                return table.get(Keys.of('u')) != null;
              }
            });
  }

  private void replaceTheReferences() {
    story.commit(
        0,
        draft -> {
          draft.write(1).clear();
          Arrays.stream(hashed, 4_000, 8_000).forEach(id -> draft.link(1, id));
        });
  }

  private void load(List<Item> items) {
    story.oracle.expectImport(
        items.stream()
            .map(
                item ->
                    item.id() == Story.ROOT
                        ? Write.replacing(item.id(), new long[0], item.refs(), item.body())
                        : Write.creating(item.id(), item.refs(), item.body()))
            .toList());
    TransferClient transferClient = Exporter.visitor(story.fleet);
    story.world.run(
        transferClient.loop(),
        () -> {
          Loading loading = Loading.begin(transferClient, 1, 0);
          items.stream()
              .collect(Collectors.groupingBy(item -> Ids.partition(item.id(), Story.PARTITIONS)))
              .forEach((partition, own) -> loading.send(transferClient, partition, own));
          loading.finish(transferClient, items.size(), 1L << 61, new IdSet(), "imported");
        });
  }
}
