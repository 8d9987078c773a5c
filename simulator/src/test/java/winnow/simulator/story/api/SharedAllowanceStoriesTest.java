package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.gateway.Database;
import winnow.ledger.CommitMemory;
import winnow.ledger.PartCalls;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Promise;
import winnow.simulator.story.Story;

/** Transactions in parts that together need more than the ledger has for all of them. */
class SharedAllowanceStoriesTest {
  private static final Api.Lease LEASE = new Api.Lease(Api.MAX_LEASE_MS, true);

  /** Far shorter than the lease, whose end would also free the room. */
  private static final long PATIENCE_MS = 100_000;

  /** Their graph takes half of the 1 MiB that the smallest heap allows, and a little more. */
  private static final int OVER_HALF = 26_000;

  private final Story story = new Story(1, 1, 1);

  SharedAllowanceStoriesTest() {
    story.order(new Order.Pause("the new objects are linked nowhere"));
    story.fleet.dismissOracle();
  }

  @Test
  void transactionsWhoseGraphsDoNotFitTogetherCommitOneAfterAnother() {
    shrinkTheRoomForGraphs();
    List<Staged> all = Stream.generate(() -> stage(creating(OVER_HALF), 1_000)).limit(4).toList();

    assertAllCommit(Lists.transform(all, it -> story.client.loop().fork(() -> commit(it))));
  }

  @Test
  void anOlderOneThatHasLostItsLocksGivesWayToo() {
    shrinkTheRoomForGraphs();
    Staged abandoned = stage(creating(OVER_HALF), 1_000);
    Staged next = stage(creating(OVER_HALF), 1_000);
    int[] seen = {0};
    story
        .world
        .wires()
        .delay(it -> it.request() instanceof PartCalls.Validate && ++seen[0] == 51 ? 3_000 : 0);
    story.client.loop().fork(() -> story.client.unjudged(abandoned::prepare));
    story.rest.await("its last part is on its way", () -> seen[0] >= 51);
    story.restart(story.fleet.nodes());
    shrinkTheRoomForGraphs();

    assertAllCommit(List.of(story.client.loop().fork(() -> commit(next))));
    assertAllCommit(List.of(story.client.loop().fork(() -> commit(abandoned))));
  }

  @Test
  void oneThatGivesWayWhileItResolvesAConflictKeepsItsLocks() {
    shrinkTheRoomForGraphs();
    Staged older = stage(creating(OVER_HALF), 1_000);
    long contested = story.newId();
    long version = story.ask(() -> insist(it -> it.commit(creating(new long[] {contested}))));
    Staged younger =
        stage(creating(Longs.concat(story.newIds(OVER_HALF), new long[] {contested})), 1_000);
    assertThat(story.ask(() -> insist(younger::prepare))).isInstanceOf(Api.Conflicts.class);

    assertAllCommit(List.of(story.client.loop().fork(() -> commit(older))));

    assertIsLocked(contested, version);
  }

  @Test
  void aPreparedOneNeverGivesWay() {
    shrinkTheRoomForGraphs();
    Staged older = stage(creating(OVER_HALF), 1_000);
    Staged younger = stage(creating(OVER_HALF), 1_000);
    assertThat(story.ask(() -> insist(younger::prepare))).isInstanceOf(Api.Prepared.class);
    Promise<Long> waiting = story.client.loop().fork(() -> commit(older));
    story.world.runFor(10_000);
    assertThat(waiting.isDone()).isFalse();

    long tid = story.ask(() -> insist(it -> it.finish(younger.requestId())));

    assertAllCommit(List.of(waiting));
    assertThat(story.ask(() -> insist(it -> it.read(younger.ids(), 0))).objects())
        .hasSize(younger.ids().length)
        .allMatch(it -> it.version() == tid);
  }

  @Test
  void soDoTransactionsThatHaveTooManyPartsTogether() {
    List<Api.Transaction> all = Stream.generate(() -> creating(110)).limit(120).toList();

    assertAllCommit(
        Lists.transform(all, it -> story.client.loop().fork(() -> commit(stageNow(it, 1)))));
  }

  @Test
  void twoThatStandAtTheLimitLeaveRoomForOthers() {
    Stream.generate(() -> creating(Api.MAX_PARTS)).limit(2).forEach(it -> stage(it, 1));
    Api.Transaction third = creating(2);

    assertAllCommit(List.of(story.client.loop().fork(() -> commit(stageNow(third, 1)))));
  }

  @Test
  void aNewLeaderLocksWhatThePartsOfAPreparedTransactionChecked() {
    long checked = story.newId();
    long version = story.ask(() -> insist(it -> it.commit(creating(new long[] {checked}))));
    Api.Transaction own = creating(1);
    var check = new Api.Check(checked, version);
    long[] parts = {
      story.ask(() -> stagePart(new Api.Transaction(own.requestId(), List.of(), List.of(check))))
    };
    story.ask(() -> insist(it -> it.prepare(own, parts, LEASE, (_, work) -> work.get())));
    story.world.runFor(30_000);
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertIsLocked(checked, version);
  }

  private void assertIsLocked(long id, long version) {
    var put = new Api.Put(id, version, new long[0], new byte[1]);
    var rival = new Api.Transaction(creating(0).requestId(), List.of(put), List.of());
    assertThatThrownBy(() -> story.ask(() -> insist(it -> it.commit(rival))))
        .hasMessageContaining("locked");
  }

  /** {@code ids} are a few of the objects that it creates. */
  private record Staged(String requestId, long[] parts, long[] ids) {
    Api.Vote prepare(Database database) {
      var own = new Api.Transaction(requestId, List.of(), List.of());
      return database.prepare(own, parts, LEASE, (_, work) -> work.get());
    }
  }

  private void shrinkTheRoomForGraphs() {
    story.world.host("store-1").counters().get(CommitMemory.HEAP_COUNTER).add(86 << 20);
    story.world.runFor(2_000);
  }

  private Api.Transaction creating(int objects) {
    return creating(story.newIds(objects));
  }

  private Api.Transaction creating(long[] ids) {
    return new Api.Transaction(
        story.transaction(0, draft -> draft.write(ROOT)).requestId(),
        Arrays.stream(ids).mapToObj(id -> new Api.Put(id, 0, new long[0], new byte[0])).toList(),
        List.of());
  }

  private Staged stage(Api.Transaction whole, int writesAPart) {
    return story.ask(() -> stageNow(whole, writesAPart));
  }

  private Staged stageNow(Api.Transaction whole, int writesAPart) {
    List<List<Api.Put>> parts = Lists.partition(whole.writes(), writesAPart);
    return new Staged(
        whole.requestId(),
        parts.stream()
            .mapToLong(puts -> stagePart(new Api.Transaction(whole.requestId(), puts, List.of())))
            .toArray(),
        parts.stream().mapToLong(puts -> puts.getFirst().id()).toArray());
  }

  private long stagePart(Api.Transaction part) {
    return insist(it -> it.stage(part, LEASE.ms())).part();
  }

  private long commit(Staged staged) {
    assertThat(insist(staged::prepare)).isInstanceOf(Api.Prepared.class);
    return insist(it -> it.finish(staged.requestId()));
  }

  private <T> T insist(Function<Database, T> call) {
    return story.client.insist(() -> story.client.unjudged(call));
  }

  private void assertAllCommit(List<Promise<Long>> begun) {
    List<Promise<Long>> commits = new ArrayList<>(begun);
    for (long ms = 0; ms < PATIENCE_MS && !commits.stream().allMatch(Promise::isDone); ms += 500) {
      story.world.runFor(500);
    }
    assertThat(commits).allMatch(Promise::succeeded, "has committed");
  }
}
