package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.ledger.CommitMemory;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** Transactions whose parts are staged before they are prepared. */
class PartStoriesTest {
  private static final Api.Lease LEASE = new Api.Lease(120_000, true);

  private Story story = new Story();

  @Test
  void partsReferToEachOtherAndOutliveLogCutsStateCopiesAndRestarts() {
    long[] ids = story.newIds(2);
    Api.Transaction whole =
        story.transaction(
            5_000, draft -> draft.link(ROOT, ids[0]).link(ids[0], ids[1]).link(ids[1], ids[0]));
    long before = story.oracle.lastCommit();
    long[] parts = stageEachWrite(whole, Api.MAX_LEASE_MS);
    story.replaceEveryLedgerMember();
    story.restart(story.fleet.nodes());
    assertThat(story.present(ids)).isEmpty();

    assertThat(prepare(whole, parts)).isInstanceOf(Api.Prepared.class);
    assertThat(prepare(whole, parts)).as("a repeat").isInstanceOf(Api.Prepared.class);
    long tid = story.ask(() -> story.client.finish(whole.requestId()));

    assertThat(prepare(whole, parts)).isEqualTo(new Api.Finished(tid));
    assertThat(story.ask(() -> story.client.changes(before, 1, 0))).isEqualTo(tid);
    story.settle();
    assertThat(story.present(ids)).hasSize(2);
  }

  @Test
  void aStagedLinkKeepsNothingAndIsRefusedOnceItsTargetHasGone() {
    long orphan = story.child(ROOT);
    story.unlink(ROOT, orphan);
    Api.Transaction whole = story.transaction(16, draft -> draft.link(ROOT, orphan));
    long[] parts = stageEachWrite(whole, LEASE.ms());
    story.world.runFor(5 * Story.GRACE_MS);

    assertThat(story.present(orphan)).isEmpty();
    assertThatThrownBy(() -> prepare(whole, parts))
        .hasMessageContaining("reclaimed or never created");
  }

  @Test
  void abandonedPartsAreAbortedWithTheirLeaseAndErasedAlsoAfterARestart() {
    long before = story.diskBytes(Role.LEDGER);
    Api.Transaction whole = story.transaction(1 << 20, draft -> draft.write(ROOT));
    long[] parts = stageEachWrite(whole, 10_000);
    story.world.runFor(8_000);
    assertThat(story.diskBytes(Role.LEDGER)).isGreaterThan(before + (3 << 20));

    story.world.runFor(5_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(20_000);
    assertThat(story.status().erasureLagMs()).as("the lag of erasure").isGreaterThan(10_000);
    story.world.runFor(20_000);

    assertThat(story.diskBytes(Role.LEDGER))
        .as("the ledger's files")
        .isLessThan(before + (1 << 20));
    assertThatThrownBy(() -> prepare(whole, parts)).hasMessageContaining("its lease ended");
    assertThatThrownBy(() -> stageEachWrite(whole, 10_000)).hasMessageContaining("its lease ended");
  }

  @Test
  void aConflictIsResolvedUnderKeptLocksWithoutStagingAgain() {
    long[] ids = story.folder(2, 16);
    Api.Transaction stale = story.transaction(16, draft -> draft.create(ids));
    long[] parts = stageEachWrite(stale, 10_000);
    long version = story.commit(draft -> draft.write(ids[1]));
    assertThat(prepare(stale, parts)).isInstanceOf(Api.Conflicts.class);
    story.world.runFor(20_000);
    Api.Transaction other = story.transaction(16, draft -> draft.write(ids[2]));
    Promise<Long> rival = story.client.loop().fork(() -> story.client.commit(other));
    story.world.runFor(300);

    var resolved = new Api.Put(ids[1], version, new long[0], new byte[3]);
    Api.Transaction whole = writing(stale, stale.writes().get(0), resolved, stale.writes().get(2));
    Api.Vote vote =
        story.ask(() -> story.client.prepare(whole, writing(stale, resolved), parts, LEASE));

    assertThat(vote).isInstanceOf(Api.Prepared.class);
    assertThat(rival.isDone()).isFalse();
    assertThat(story.ask(() -> story.client.finish(stale.requestId()))).isPositive();
  }

  @Test
  void aRefusalForAMissingPartIsFinalThoughThePartArrives() {
    Api.Transaction whole = story.transaction(16, draft -> draft.write(ROOT));
    long[] parts =
        stageEachWrite(new Api.Transaction("another", whole.writes(), List.of()), LEASE.ms());
    assertThatThrownBy(() -> prepareUnjudged(whole, parts)).hasMessageContaining("was not staged");

    assertThat(stageEachWrite(whole, LEASE.ms())).isEqualTo(parts);

    assertThatThrownBy(() -> prepareUnjudged(whole, parts)).hasMessageContaining("was not staged");
  }

  @Test
  void noObjectIsWrittenTwiceAndNoPartNamedTwice() {
    Api.Transaction whole = story.transaction(16, draft -> draft.write(ROOT));
    Api.Put put = whole.writes().getFirst();
    long[] parts =
        stageEachWrite(
            writing(whole, put, new Api.Put(ROOT, put.version(), put.refs(), new byte[1])),
            LEASE.ms());

    assertThatThrownBy(() -> prepareUnjudged(whole, parts)).hasMessageContaining("written twice");
    assertThatThrownBy(() -> prepareUnjudged(whole, parts[0], parts[0]))
        .hasMessageContaining("none twice");
  }

  @Test
  void theSmallestHeapBoundsEachPartAndTheNumberOfObjects() {
    story.world.host("store-1").counters().get(CommitMemory.HEAP_COUNTER).add(116 << 20);
    story.world.runFor(1_000);
    Api.Transaction whole = story.transaction(800_000, draft -> draft.create(story.newIds(4)));
    List<Api.Check> checks = Collections.nCopies(6_000, new Api.Check(ROOT, 1));

    assertThat(prepare(whole, stageEachWrite(whole, LEASE.ms()))).isInstanceOf(Api.Prepared.class);

    var large = new Api.Transaction("large", whole.writes(), List.of());
    assertThatThrownBy(() -> new Rewind(story).ask(it -> it.stage(large, LEASE.ms())))
        .hasMessageContaining("store-1 can take 2097152 bytes");
    story.fleet.dismissOracle();
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 30; i++) {
                var part = new Api.Transaction("many", List.of(), checks.subList(i, checks.size()));
                new Rewind(story).ask(it -> it.stage(part, LEASE.ms()));
              }
            })
        .hasMessageContainingAll("store-1 can take", "170039 writes");
  }

  @Test
  void partsLeaveTheLedgersDisksTheirReserve() {
    for (Node member : story.fleet.nodes(Role.LEDGER)) {
      member.machine().disk().setTotalBytes(20 << 20);
      member.machine().disk().fill(4 << 20);
    }
    story.world.runFor(2_000);
    Api.Transaction whole = story.transaction(500_000, draft -> draft.create(story.newIds(10)));

    assertThatThrownBy(
            () ->
                whole
                    .writes()
                    .forEach(
                        put ->
                            story.rest.within(
                                "a part",
                                () -> story.client.stage(writing(whole, put), LEASE.ms()))))
        .hasMessageContaining("no room");
    story.world.runFor(2_000);
    assertThat(story.present(story.child(ROOT))).hasSize(1);
  }

  @Test
  void anEditLeavesATransactionInPartsItsHigherLimit() {
    story.order(new Order.SetGrace(600_000));
    Api.Transaction staged = story.transaction(11 << 20, draft -> draft.create(story.newIds(3)));
    long[] parts = stageEachWrite(staged, Api.MAX_LEASE_MS);
    var link = new Api.Edit(ROOT, new long[] {staged.writes().getFirst().id()}, new long[0]);
    var own =
        new Api.Transaction(staged.requestId(), List.of(), List.of(link), List.of(), new byte[0]);
    story.fleet.dismissOracle();

    Api.Vote vote =
        new Rewind(story).ask(it -> it.prepare(own, parts, LEASE, (_, work) -> work.get()));

    assertThat(vote).isInstanceOf(Api.Prepared.class);
  }

  @Test
  void partsLastForAsLongAsNewOnesKeepComing() {
    assertThat(sendOnePartAMinute(7)).isInstanceOf(Api.Prepared.class);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/parts-expired-while-they-arrived.md",
      withExceptions = AssertionError.class)
  void alsoOnceTheLedgerHasForgottenTheCommitsSinceTheirDate() {
    assertThatNoException().isThrownBy(() -> sendOnePartAMinute(14));
  }

  private Api.Vote sendOnePartAMinute(int minutes) {
    long[] ids = story.newIds(minutes);
    story.child(ROOT);
    long date = story.oracle.lastCommit();
    Api.Transaction whole = story.transaction(16, draft -> draft.create(ids)).sentAfter(date);
    long[] parts = new long[minutes];
    for (int i = 0; i < minutes; i++) {
      Api.Transaction part = writing(whole, whole.writes().get(i)).sentAfter(date);
      parts[i] = story.ask(() -> story.client.stage(part, LEASE.ms()));
      story.child(ROOT);
      story.world.runFor(60_000);
    }
    Api.Transaction own = writing(whole).sentAfter(date);
    return story.ask(() -> story.client.prepare(whole, own, parts, LEASE));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/small-node-was-forgotten.md",
      withExceptions = AssertionError.class)
  void theSmallestHeapStillCountsWhileItsNodeIsDownAcrossAnElection() {
    story.world.host("store-1").counters().get(CommitMemory.HEAP_COUNTER).add(116 << 20);
    story.world.runFor(1_000);
    Api.Transaction large = story.transaction(800_000, draft -> draft.create(story.newIds(4)));
    story.fleet.node("store-1").machine().crash();
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(5_000);

    assertThatThrownBy(() -> story.ask(() -> story.client.stage(large, LEASE.ms())))
        .hasMessageContaining("store-1 can take");
  }

  private long[] stageEachWrite(Api.Transaction whole, long leaseMs) {
    return whole.writes().stream()
        .mapToLong(put -> story.ask(() -> story.client.stage(writing(whole, put), leaseMs)))
        .toArray();
  }

  private Api.Vote prepare(Api.Transaction whole, long[] parts) {
    return story.ask(() -> story.client.prepare(whole, writing(whole), parts, LEASE));
  }

  private void prepareUnjudged(Api.Transaction whole, long... parts) {
    new Rewind(story).ask(it -> it.prepare(writing(whole), parts, LEASE, (_, work) -> work.get()));
  }

  private static Api.Transaction writing(Api.Transaction sameId, Api.Put... puts) {
    return new Api.Transaction(sameId.requestId(), List.of(puts), List.of());
  }
}
