package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import winnow.gateway.Refusal;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitMemory;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Api;
import winnow.model.message.Status;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/** Transactions that commit in two steps. */
class PrepareStoriesTest {
  private static final long LEASE_MS = 120_000;
  private static final Api.Lease KEEPING_LOCKS = new Api.Lease(10_000, true);

  private final Story story = new Story();

  @Test
  void aPreparedLinkKeepsAnOrphanAndAllBelowItLongPastItsWindow() {
    long[] tree = story.treeWithParentPointers(20, 3);
    story.unlink(ROOT, tree[0]);
    String id = prepare(LEASE_MS, draft -> draft.link(ROOT, tree[19]));

    story.world.runFor(10 * Story.GRACE_MS);

    assertThat(finish(id)).isPositive();
    story.settle();
    assertThat(story.present(tree)).hasSize(20);
  }

  /** It may be found once inside its window, and once when it is due. */
  @Test
  void aLargeOrphanThatIsLinkedIsNotSweptAgainAndAgain() {
    long[] tree = story.treeWithParentPointers(4_200, 50);
    story.unlink(ROOT, tree[0]);
    prepare(40_000, draft -> draft.link(ROOT, tree[19]));

    story.world.runFor(38_000);
    assertThat(story.counted("objects_spared")).isBetween(1L, 2L * tree.length);

    story.world.runFor(10_000);
    assertThat(story.present(tree)).isEmpty();
  }

  @Test
  void aStuckTransactionKeepsOnlyWhatItReachesAndOnlyForItsLease() {
    long[] folder = story.folder(10, 16);
    story.unlink(ROOT, folder[0]);
    String id = prepare(20_000, draft -> draft.link(ROOT, folder[5]));

    story.world.runFor(15_000);
    assertThat(story.present(folder)).containsExactly(folder[5]);
    assertThat(story.status().blockers())
        .anyMatch(it -> it.contains("held their locks") && it.contains(id));

    story.world.runFor(10_000);
    assertThat(story.present(folder)).isEmpty();
    assertThat(finish(id)).isZero();
    story.settle();
  }

  @Test
  void aPreparedTransactionAndItsRenewalOutliveLogCutsRestartsAndStateCopies() {
    long orphan = story.child(ROOT);
    story.unlink(ROOT, orphan);
    Api.Transaction transaction = story.transaction(5_000, draft -> draft.link(ROOT, orphan));
    prepare(transaction, 10_000);
    long preparedBy = story.oracle.position();
    story.world.runFor(3_000);
    prepare(transaction, Api.MAX_LEASE_MS);
    long renewedBy = story.oracle.position();
    story.runUntil(record -> record instanceof LedgerRecord.Cut cut && cut.stores() > renewedBy);
    story.world.runFor(3_000);

    story.replaceEveryLedgerMember();
    story.restart(story.fleet.nodes());
    story.world.runFor(10_000);

    assertThat(finish(transaction.requestId())).isGreaterThan(preparedBy);
    assertThat(story.present(orphan)).hasSize(1);
  }

  @Test
  void renewalsEndAfterFiveMinutes() {
    Api.Transaction transaction = story.transaction(16, draft -> draft.write(ROOT));
    for (int minute = 0; minute < 5; minute++) {
      prepare(transaction, 100_000);
      story.world.runFor(60_500);
    }

    assertThatThrownBy(() -> prepare(transaction, 100_000)).hasMessageContaining("its lease ended");
  }

  @Test
  void theBodiesOfAnAbortedTransactionLeaveTheLedgersTablesAlsoAfterARestart() {
    long before = story.diskBytes(Role.LEDGER);
    Api.Transaction transaction = story.transaction(1 << 20, draft -> draft.write(ROOT));
    prepare(transaction, LEASE_MS);
    story.world.runFor(3_000);
    assertThat(story.diskBytes(Role.LEDGER)).isGreaterThan(before + (3 << 20));

    story.ask(() -> story.client.abort(transaction.requestId()));
    story.world.runFor(3_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(20_000);
    assertThat(story.status().erasureLagMs()).as("the lag of erasure").isGreaterThan(10_000);
    story.world.runFor(20_000);

    assertThat(story.diskBytes(Role.LEDGER))
        .as("the ledger's files")
        .isLessThan(before + (1 << 20));
    assertThat(story.status().erasureLagMs()).isLessThan(5_000);
  }

  /** The second checker could share the first one's lock, and would starve the writer if it did. */
  @Test
  void checkersShareALockButDoNotPassAWriterThatWaits() {
    long[] ids = story.folder(3, 16);
    String first = prepare(LEASE_MS, draft -> draft.check(ids[0]).write(ids[1]));
    String second = prepare(LEASE_MS, draft -> draft.check(ids[0]).write(ids[2]));
    Api.Transaction writing = story.transaction(16, draft -> draft.write(ids[0]));
    Api.Transaction checking = story.transaction(16, draft -> draft.check(ids[0]).write(ids[3]));

    Promise<Long> writer = start(() -> story.client.commit(writing));
    Promise<Api.Vote> late = start(() -> story.client.prepare(checking, KEEPING_LOCKS));

    assertThat(late.isDone()).as("whether the late checker has passed").isFalse();
    assertThat(story.present(ids)).hasSize(4);
    finish(first);
    story.world.runFor(200);
    assertThat(writer.isDone()).isFalse();
    long finished = finish(second);
    story.world.runUntil(late::isDone);
    assertThat(writer.await()).isGreaterThan(finished);
    assertThat(late.await()).isInstanceOf(Api.Conflicts.class);
  }

  @Test
  void aCommitThatHasWaitedTooLongIsRefusedForGood() {
    String holder = prepare(LEASE_MS, draft -> draft.write(ROOT));
    Api.Transaction waiter = story.transaction(16, draft -> draft.write(ROOT));

    assertThatThrownBy(() -> story.ask(() -> story.client.prepare(waiter, KEEPING_LOCKS)))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.ids()).containsExactly(ROOT))
        .hasMessageContaining("stayed locked");
    story.ask(() -> story.client.abort(holder));

    assertThatThrownBy(() -> story.tryOnce(waiter)).hasMessageContaining("refused before");
  }

  @Test
  void locksThatAreKeptAfterAConflictHoldOthersBackUntilTheyLapse() {
    Api.Transaction stale = story.transaction(16, draft -> draft.write(ROOT));
    story.commit(draft -> draft.write(ROOT));
    assertThat(story.ask(() -> story.client.prepare(stale, new Api.Lease(2_000, true))))
        .isInstanceOf(Api.Conflicts.class);
    assertThat(story.status().prepared().oldest())
        .as("those that hold locks")
        .singleElement()
        .matches(Status.Prepared::resolving);
    Api.Transaction other = story.transaction(16, draft -> draft.write(ROOT));

    Promise<Long> commit = start(() -> story.client.commit(other));

    assertThat(commit.isDone()).isFalse();
    story.world.runFor(2_500);
    assertThat(commit.succeeded()).isTrue();
  }

  @Test
  void locksAreKeptAlsoIfTheFirstValidationFoundAnotherFault() {
    long late = story.newId();
    Api.Transaction linking = story.transaction(16, draft -> draft.link(ROOT, late));
    story.world.wires().delay(it -> it.request() instanceof CommitCalls.Recall ? 700 : 0);
    Promise<Api.Vote> vote = start(() -> story.client.prepare(linking, KEEPING_LOCKS));
    story.world.wires().delay(_ -> 0);

    story.commit(draft -> draft.create(late).write(ROOT));

    story.world.runUntil(vote::isDone);
    assertThat(vote.await()).isInstanceOf(Api.Conflicts.class);
    assertThat(story.status().prepared().oldest())
        .as("those that hold locks")
        .singleElement()
        .matches(Status.Prepared::resolving);
  }

  @Test
  void aFinishNeedsNeitherRoomNorStores() {
    String id = prepare(LEASE_MS, draft -> draft.write(ROOT));
    List<Node> stores = story.fleet.nodes(Role.STORE);
    stores.forEach(store -> store.machine().disk().fill(1 << 20));
    story.world.runFor(2_000);
    long more = story.newId();
    assertThatThrownBy(() -> tryToPrepare(16, draft -> draft.create(more)))
        .hasMessageContaining("is full");
    stores.forEach(store -> store.machine().crash());

    assertThat(finish(id)).isPositive();
  }

  /** With a reserve of 1 MiB, 4 MiB have room for one of these commits and not for two. */
  @Test
  void othersLeaveAPreparedTransactionItsRoomOnTheDisks() {
    long[] ids = story.newIds(2);
    for (Node store : story.fleet.nodes(Role.STORE)) {
      store.machine().disk().setTotalBytes(20 << 20);
      store.machine().disk().fill(4 << 20);
    }
    story.world.runFor(2_000);
    String id = tryToPrepare(1_400_000, draft -> draft.create(ids[0]));
    story.world.runFor(30_000);
    Api.Transaction other = story.transaction(1_400_000, draft -> draft.create(ids[1]));

    assertThatThrownBy(() -> story.tryOnce(other), "a commit into reserved room")
        .hasMessageContaining("no room");

    story.ask(() -> story.client.abort(id));
    assertThat(story.tryOnce(other)).isPositive();
  }

  @Test
  void preparedTransactionsTakeABoundedPartOfTheHeapAlsoAfterAnElection() {
    int heapBytes = 120 << 20;
    int bodyBytes = 500_000;
    long[] ids = story.newIds(40);
    for (Node member : story.fleet.nodes(Role.LEDGER)) {
      story.world.host(member.name()).counters().get(CommitMemory.HEAP_COUNTER).add(heapBytes);
    }
    story.world.runFor(1_000);
    List<String> prepared = new ArrayList<>();
    for (long id : ids) {
      try {
        prepared.add(tryToPrepare(bodyBytes, draft -> draft.create(id)));
      } catch (Unavailable refused) {
        assertThat(refused).hasMessageContaining("no memory for more prepared");
      }
    }
    assertThat(prepared.size())
        .as("the prepared transactions")
        .isBetween(10, heapBytes / 10 / bodyBytes);

    story.fleet.quorum().depose(0);
    story.world.runFor(5_000);

    assertThatThrownBy(() -> tryToPrepare(bodyBytes, draft -> draft.create(ids[39])))
        .hasMessageContaining("no memory");
    story.child(ROOT);
    prepared.forEach(this::finish);
    tryToPrepare(bodyBytes, draft -> draft.create(ids[39]));
    assertThat(story.present(Arrays.copyOf(ids, 10))).hasSize(10);
  }

  private String prepare(long leaseMs, Consumer<Draft> edit) {
    Api.Transaction transaction = story.transaction(16, edit);
    prepare(transaction, leaseMs);
    return transaction.requestId();
  }

  private void prepare(Api.Transaction transaction, long leaseMs) {
    story.ask(() -> story.client.prepare(transaction, new Api.Lease(leaseMs, false)));
  }

  private String tryToPrepare(int bodyBytes, Consumer<Draft> edit) {
    Api.Transaction transaction = story.transaction(bodyBytes, edit);
    story.rest.within(
        "a vote", () -> story.client.prepare(transaction, new Api.Lease(LEASE_MS, false)));
    return transaction.requestId();
  }

  private long finish(String requestId) {
    return story.ask(() -> story.client.finish(requestId));
  }

  /** Gives the call time to reach the ledger, and to be answered unless it waits there. */
  private <T> Promise<T> start(Supplier<T> call) {
    Promise<T> answer = story.client.loop().fork(call);
    story.world.runFor(300);
    return answer;
  }
}
