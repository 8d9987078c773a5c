package winnow.simulator.story.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Api;
import winnow.replica.routing.RoutingCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** Steps that could take more than they are charged for. */
class UnboundedCostStoriesTest {
  private final Story story =
      new Story(1, new Layout(3, 0, 3, 1, 1, 1, 600_000, CollectorTuning.STANDARD));

  @Test
  void theRoomThatANewCopyClaimsCoversItsReferences() {
    wideList(100_000);
    Node store = story.fleet.nodes(Role.STORE).getFirst();
    store.saveBeforeStopping();

    assertThat(story.forge(store.name(), new RoutingCalls.Probe(0)).bytes()).isGreaterThan(100_000);
  }

  @Test
  @ExpectedToFail(
      value = "Only the whole list tells where an id is",
      withExceptions = AssertionError.class)
  void droppingFromAWideListLoadsNoList() {
    long list = wideList(100_000);
    var edit = new Api.Edit(list, new long[0], new long[] {story.child(list)});
    List<Api.Put> writes = story.transaction(1, draft -> draft.create(story.newId())).writes();
    story.tryOnce(new Api.Transaction("drop", writes, List.of(edit), List.of(), new byte[] {1}));
    assertThat(story.counted("store_lists_loaded")).isZero();
  }

  @Test
  void addingANewObjectToAWideListLoadsNoList() {
    var edit = new Api.Edit(wideList(100_000), story.newIds(1), new long[0]);
    List<Api.Put> writes = story.transaction(1, draft -> draft.create(edit.add())).writes();
    story.tryOnce(new Api.Transaction("add", writes, List.of(edit), List.of(), new byte[] {1}));
    assertThat(story.present(edit.id())).hasSize(1);

    assertThat(story.counted("store_lists_loaded")).isZero();
  }

  /** The two lists do not fit in a store's memory together. */
  @Test
  void aStoreThatIsBehindReadsEachListOnceForAllItsEdits() {
    long[] documents = LongStream.generate(() -> story.child(Story.ROOT)).limit(6).toArray();
    long[] lists = {wideList(600_000, documents), wideList(600_000, documents)};
    Node store = story.fleet.nodes(Role.STORE).getLast();
    store.saveBeforeStopping();
    store.machine().crash();
    for (long document : documents) {
      for (long list : lists) {
        story.ask(() -> story.client.commit(drop(list, document)));
      }
    }

    store.machine().setHeapBytes(256 << 20);
    store.start();
    story.rest.await("health", () -> story.client.status().healthy());

    assertThat(store.counter("store_lists_loaded")).isEqualTo(lists.length);
  }

  @Test
  void editsThatWaitForTheStoresHoldUpNoOtherCommitAtTheGateway() {
    long list = wideList(1_000);
    Node gateway = story.fleet.nodes(Role.GATEWAY).getFirst();
    gateway.machine().setHeapBytes(64 << 20);
    story.restart(List.of(gateway));
    story.child(Story.ROOT);
    story.world.wires().drop(it -> RequestNames.is("TryEdits", it.request()));
    for (int i = 1; i <= 400; i++) {
      Api.Transaction edit = drop(list, i);
      var _ = story.client.loop().fork(() -> story.client.commit(edit));
    }
    story.world.runFor(100);
    long beganMs = story.client.loop().millis();

    story.child(Story.ROOT);

    assertThat(story.client.loop().millis() - beganMs).isLessThan(1_000);
  }

  private static Api.Transaction drop(long list, long id) {
    var edit = new Api.Edit(list, new long[0], new long[] {id});
    String name = list + "-" + id;
    return new Api.Transaction(name, List.of(), List.of(edit), List.of(), name.getBytes(UTF_8));
  }

  @Test
  void preparingATransactionDoesNotLogItsPartsAgain() {
    int partBytes = 100_000;
    Api.Transaction whole = story.transaction(partBytes, draft -> draft.create(story.newIds(8)));
    long[] parts =
        whole.writes().stream()
            .map(put -> new Api.Transaction(whole.requestId(), List.of(put), List.of()))
            .mapToLong(part -> story.ask(() -> story.client.stage(part, 60_000)))
            .toArray();
    LongSummaryStatistics logged = new LongSummaryStatistics();
    story.oracle.watch(
        entry ->
            logged.accept(entry.record() instanceof LedgerRecord.Prepared it ? it.bytes() : 0));

    var rest = new Api.Transaction(whole.requestId(), List.of(), List.of());
    story.ask(() -> story.client.prepare(whole, rest, parts, new Api.Lease(60_000, true)));

    assertThat(logged.getMax()).isLessThan(2L * partBytes);
  }

  private long wideList(int width, long... more) {
    long id = story.child(Story.ROOT);
    story.commit(
        draft -> {
          draft.write(id).addAll(Collections.nCopies(width, Story.ROOT));
          LongStream.of(more).forEach(draft.write(id)::add);
        });
    return id;
  }
}
