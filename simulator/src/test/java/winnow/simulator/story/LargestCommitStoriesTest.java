package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.database.backup.Courier;
import winnow.database.backup.Loading;
import winnow.database.store.BulkCalls.Item;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.Write;
import winnow.simulator.cluster.Node;
import winnow.simulator.workload.Exporter;
import winnow.world.MemoryDisk;

class LargestCommitStoriesTest {
  private static final long FIRST_HASH = 1_000_000;

  private final Story story = Story.beforeAnImport();

  /**
   * A thousandth of the largest commit, and of the heap that a {@code memory-mib} of 1024 gives.
   */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/largest-commit-in-one-partition.md",
      withExceptions = AssertionError.class)
  void theLargestCommitInOnePartitionIsSavedInPartsThatFitACollectorsHeap() {
    long heapBytes = 665 << 10;
    long[] hashed =
        new Random(1)
            .longs(FIRST_HASH, 1L << 61)
            .filter(id -> Ids.partition(id, Story.PARTITIONS) == 0)
            .limit(8_000)
            .sorted()
            .toArray();
    List<Item> items = new ArrayList<>();
    items.add(new Item(Story.ROOT, new long[] {1, 2}, new byte[0]));
    items.add(new Item(1, Arrays.copyOfRange(hashed, 0, 4_000), new byte[0]));
    items.add(new Item(2, Arrays.copyOfRange(hashed, 4_000, 8_000), new byte[0]));
    Arrays.stream(hashed).forEach(id -> items.add(new Item(id, new long[0], new byte[0])));
    load(items);
    story.world.runFor(30_000);
    Node collector = story.fleet.nodes(Role.COLLECTOR).getFirst();
    collector.machine().setHeapBytes(heapBytes);
    MemoryDisk disk = collector.machine().disk();
    long[] before = {disk.allocatedBytes("")};
    long[] largestSave = {0};

    story.commit(
        0,
        draft -> {
          draft.write(1).clear();
          Arrays.stream(hashed, 4_000, 8_000).forEach(id -> draft.link(1, id));
        });
    long endMs = story.world.millis() + 10_000;
    story.world.runUntil(
        () -> {
          largestSave[0] = Math.max(largestSave[0], disk.allocatedBytes("") - before[0]);
          before[0] = disk.allocatedBytes("");
          return story.world.millis() > endMs;
        });

    assertThat(largestSave[0]).as("bytes in one save").isLessThan(heapBytes / 4);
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
    Courier courier = Exporter.visitor(story.fleet);
    story.world.run(
        courier.loop(),
        () -> {
          Loading loading = Loading.begin(courier, 1, 0);
          items.stream()
              .collect(Collectors.groupingBy(item -> Ids.partition(item.id(), Story.PARTITIONS)))
              .forEach((partition, own) -> loading.send(courier, partition, own));
          loading.finish(courier, items.size(), 1L << 61, new IdSet(), "imported");
        });
  }
}
