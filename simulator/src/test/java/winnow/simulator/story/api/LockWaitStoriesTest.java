package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.gateway.Refusal;
import winnow.ledger.CommitMemory;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/** Requests wait behind a transaction that is stuck. */
class LockWaitStoriesTest {
  private static final int HEAP_BYTES = 120 << 20;

  /** Nearly the largest commit that such a heap takes. */
  private static final int LARGE_BYTES = 2_200_000;

  private final Story story = new Story();
  private final long[] ids = story.folder(4, 16);

  @ParameterizedTest
  @ValueSource(ints = {500_000, LARGE_BYTES})
  void waitersLeaveTheLeaderMemoryForOtherCommits(int bodyBytes) {
    shrinkTheLedgersHeap();
    lock(draft -> draft.write(ids[0]));
    for (int bytes = 0; bytes < HEAP_BYTES / 10; bytes += bodyBytes) {
      Api.Transaction waiter = story.transaction(bodyBytes, draft -> draft.write(ids[0]));
      start(() -> story.client.commit(waiter));
    }
    story.world.runFor(1_000);

    assertThat(story.tryOnce(story.transaction(bodyBytes, draft -> draft.write(ids[1]))))
        .isPositive();
  }

  @Test
  void waitersDoNotKeepAGatewayFromValidatingOtherCommits() {
    story.fleet.nodes(Role.GATEWAY).forEach(node -> node.machine().setHeapBytes(HEAP_BYTES));
    story.restart(story.fleet.nodes(Role.GATEWAY));
    story.world.runFor(3_000);
    Consumer<Draft> edit = draft -> Arrays.stream(ids, 0, 4).forEach(draft::write);
    lock(edit);
    List<Promise<Long>> waiters =
        Stream.generate(() -> story.transaction(16, edit))
            .limit(400)
            .map(waiter -> start(() -> story.client.commit(waiter)))
            .toList();
    story.world.runFor(1_000);

    story.commit(draft -> draft.write(ids[4]));

    assertThat(waiters.stream().filter(Promise::isDone).count())
        .as("the waiters that had to give up first")
        .isZero();
  }

  /** The leader gets only its ids, but its gateway holds the bodies. */
  @Test
  void aStaleTransactionThatIsToKeepItsLocksCountsWithItsBodies() {
    shrinkTheLedgersHeap();
    Api.Transaction stale = story.transaction(LARGE_BYTES, draft -> draft.write(ids[0]));
    story.commit(draft -> draft.write(ids[0]));
    story.world.runFor(500);
    String holder = lock(draft -> draft.write(ids[0]));
    Supplier<Api.Vote> prepare = () -> story.client.prepare(stale, new Api.Lease(10_000, true));

    assertThatThrownBy(() -> story.rest.within("a vote", prepare))
        .hasMessageContaining("no memory for more requests that wait");

    story.ask(() -> story.client.finish(holder));
    assertThat(story.ask(prepare)).isInstanceOf(Api.Conflicts.class);
  }

  @Test
  void aRequestThatIsTooLargeToWaitKeepsItsPlaceWhileItIsRepeated() {
    shrinkTheLedgersHeap();
    String holder = lock(draft -> draft.check(ids[0]).write(ids[1]));
    Api.Transaction large = story.transaction(LARGE_BYTES, draft -> draft.write(ids[0]));
    assertThatThrownBy(() -> story.tryOnce(large)).hasMessageContaining("requests that wait");
    Api.Transaction late = story.transaction(16, draft -> draft.check(ids[0]).write(ids[2]));
    Promise<Api.Vote> checker =
        start(() -> story.client.prepare(late, new Api.Lease(10_000, true)));

    story.ask(() -> story.client.abort(holder));
    story.world.runFor(500);

    assertThat(checker.isDone()).as("whether the late checker has passed").isFalse();
    assertThat(story.tryOnce(large)).isPositive();
    story.world.runFor(500);
    assertThat(checker.isDone()).as("whether the place was given up").isTrue();
  }

  @Test
  void aRequestThatIsTooLargeToWaitIsRefusedInTheEnd() {
    shrinkTheLedgersHeap();
    lock(draft -> draft.write(ids[0]));
    Api.Transaction large = story.transaction(LARGE_BYTES, draft -> draft.write(ids[0]));

    assertThatThrownBy(() -> story.ask(() -> story.client.commit(large)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("stayed locked");
  }

  @Test
  void aPlaceThatNobodyComesBackForLapses() {
    shrinkTheLedgersHeap();
    String holder = lock(draft -> draft.write(ids[0]));
    Api.Transaction large = story.transaction(LARGE_BYTES, draft -> draft.write(ids[0]));
    assertThatThrownBy(() -> story.tryOnce(large)).hasMessageContaining("requests that wait");
    story.ask(() -> story.client.abort(holder));

    assertThat(story.tryOnce(story.transaction(16, draft -> draft.write(ids[0])))).isPositive();
  }

  /** The clients repeat a slow call with its ticket, so a final refusal would outlast the lock. */
  @ParameterizedTest
  @ValueSource(strings = {"relink", "links", "undo"})
  void anOperatorsRescueIsMadeOnceTheLockHasGone(String kind) {
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(ids[0], ids[1]);
    String holder = lock(draft -> draft.write(ids[0]));
    Order.Ticket ticket = story.ask(story.client::newTicket);
    Supplier<?> rescue =
        kind.equals("relink")
            ? story.client.relink(ticket, ids[1], ids[0])
            : story.client.undo(ticket, tid, kind.equals("links"));
    start(rescue);
    story.world.runFor(6_000);

    story.ask(() -> story.client.abort(holder));
    story.ask(rescue);

    assertThat(story.oracle.graph().get(ids[0]).newest().refs()).contains(ids[1]);
  }

  private void shrinkTheLedgersHeap() {
    for (Node member : story.fleet.nodes(Role.LEDGER)) {
      story.world.host(member.name()).counters().get(CommitMemory.HEAP_COUNTER).add(HEAP_BYTES);
    }
    story.world.runFor(1_000);
  }

  private String lock(Consumer<Draft> edit) {
    Api.Transaction transaction = story.transaction(16, edit);
    story.ask(() -> story.client.prepare(transaction, new Api.Lease(120_000, false)));
    return transaction.requestId();
  }

  private <T> Promise<T> start(Supplier<T> call) {
    return story.client.loop().fork(call);
  }
}
