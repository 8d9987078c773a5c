package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.BuildPart;
import winnow.collector.index.CollectorTuning;
import winnow.ledger.CommitCalls;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.model.view.View;
import winnow.replica.RefillCalls;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** Nodes with little memory take large pieces of work one at a time. */
class MemoryStoriesTest {
  private static final long HEAP_BYTES = 200 << 20;

  @Test
  void aStoreHoldsOneSliceOfABuildAtATime() {
    Story story = story(4);
    long[] ids = story.folder(40, 1);
    shrink(story, Role.STORE);
    Set<Integer> sources = new HashSet<>();
    story
        .world
        .wires()
        .delay(it -> it.request() instanceof RefillCalls.Add && it.reply() != null ? 5_000 : 0);
    story
        .world
        .wires()
        .watch(
            it -> {
              if (it.request() instanceof RefillCalls.Add add) {
                sources.add(add.source());
              }
            });

    story.order(new Order.Rebuild());
    story.world.runUntil(() -> !sources.isEmpty());
    story.world.runFor(2_000);

    assertThat(sources).as("partitions whose slices wait for a collector").hasSize(1);
    story.world.wires().heal();
    story.settle();
    assertThat(story.present(ids)).hasSize(ids.length);
  }

  @Test
  void aSliceOfABuildEndsAtANumberOfReferences() {
    Story story = story(1);
    int width = 4_000;
    story.order(new Order.Hold("keep", 600_000));
    long[] files = story.folder(width, 1);
    List<Long> list = Arrays.stream(files).skip(1).boxed().toList();
    long[] folders = story.newIds(Math.ceilDiv(2 * View.SCAN_REFS, width) + 2);
    story.commit(draft -> Arrays.stream(folders).forEach(id -> draft.write(id).addAll(list)));

    LongSummaryStatistics refs = new LongSummaryStatistics();
    story
        .world
        .wires()
        .watch(
            it -> {
              if (it.request() instanceof RefillCalls.Add add && it.reply() == null) {
                long[] edges = {0};
                BuildPart.decode(add.part()).forEachEdge((_, _) -> edges[0]++);
                refs.accept(edges[0]);
              }
            });

    story.order(new Order.Rebuild());
    story.world.runUntil(() -> refs.getCount() > 0);

    assertThat(refs.getMax()).isLessThan(2L * View.SCAN_REFS + width);
  }

  @Test
  void aGatewayFetchesTheListsThatSmallCommitsReplaceOneAtATime() {
    Story story = story(1);
    story.order(new Order.Hold("keep", 600_000));
    long[] folders = story.newIds(4);
    for (long id : folders) {
      story.commit(draft -> draft.write(id).addAll(Collections.nCopies(200_000, Story.ROOT)));
    }
    shrink(story, Role.GATEWAY);
    LongSummaryStatistics fetched = new LongSummaryStatistics();
    story.world.wires().delay(it -> it.request() instanceof CommitCalls.Propose ? 1_000 : 0);
    story
        .world
        .wires()
        .watch(
            it -> {
              if (it.reply() instanceof StoreCalls.Inspected answer) {
                answer.heads().forEach(head -> fetched.accept(head.refs().length));
              }
            });

    var commits =
        LongStream.of(folders)
            .mapToObj(id -> story.transaction(1, draft -> draft.write(id).clear()))
            .map(
                it ->
                    story
                        .client
                        .loop()
                        .fork(() -> story.client.insist(() -> story.client.commit(it))))
            .toList();
    story.world.runFor(800);

    assertThat(fetched.getSum()).as("references that wait for the ledger").isEqualTo(200_000);
    story.world.runUntil(() -> commits.stream().allMatch(Promise::succeeded));
  }

  /** Each edit of a hundred bytes leaves an old version of about 130 kB. */
  @ParameterizedTest
  @ValueSource(ints = {1, 32})
  void smallEditsOfWideListsInOnePullFitInTheHeap(int lanes) {
    Story story = new Story(1, new Layout(1, 0, 3, 1, 1, lanes, 600_000, CollectorTuning.STANDARD));
    long dropped = story.child(Story.ROOT);
    long kept = story.child(Story.ROOT);
    long[] lists = story.newIds(40);
    for (long id : lists) {
      story.commit(
          draft ->
              Collections.nCopies(10_000, List.of(dropped, kept)).forEach(draft.write(id)::addAll));
    }
    Node store = story.fleet.nodes(Role.STORE).getLast();
    store.saveBeforeStopping();
    store.machine().crash();
    for (long id : lists) {
      var edit = new Api.Edit(id, new long[0], new long[] {dropped});
      var commit =
          new Api.Transaction(
              "edit-" + id, List.of(), List.of(edit), List.of(), Longs.toByteArray(id));
      story.ask(() -> story.client.commit(commit));
    }

    store.machine().setHeapBytes(4 << 20);
    store.machine().setLanes(lanes);
    store.machine().setSlowestOffload(300);
    store.start();
    story.world.runUntil(() -> store.counter("store_lists_loaded") == lists.length);
    store.machine().setSlowestOffload(2);

    story.rest.await("health", () -> story.client.status().healthy());
    assertThat(story.present(lists)).hasSize(lists.length);
  }

  private static Story story(int partitions) {
    return new Story(
        1, new Layout(1, 0, 1, 1, 1, partitions, Story.GRACE_MS, CollectorTuning.STANDARD));
  }

  private static void shrink(Story story, Role role) {
    List<Node> nodes = story.fleet.nodes(role);
    nodes.forEach(node -> node.machine().setHeapBytes(HEAP_BYTES));
    story.restart(nodes);
    story.rest.await("health", () -> story.client.status().healthy());
  }
}
