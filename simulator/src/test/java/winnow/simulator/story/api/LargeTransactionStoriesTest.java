package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.ledger.PartCalls;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.replica.stream.StreamCalls;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** A transaction that no node holds whole: its validation, its locks, and its way to the stores. */
class LargeTransactionStoriesTest {
  private static final Api.Lease LEASE = new Api.Lease(200_000, true);

  /** Each is a stretch of its own, so a store takes the commit in many steps. */
  private static final int BODY_BYTES = 1_050_000;

  private final Story story = new Story();
  private final long[] folder = story.folder(12, 16);
  private Api.Transaction whole = story.transaction(16, draft -> draft.create(folder));
  private long[] parts = {};

  @Test
  void itsLocksAndBodiesOutliveEveryLedgerMemberAndLeaveTheirDisksAfterwards() {
    long before = story.diskBytes(Role.LEDGER);
    stage(BODY_BYTES);
    assertThat(prepare()).isInstanceOf(Api.Prepared.class);
    story.replaceEveryLedgerMember();

    assertThatThrownBy(() -> story.commit(draft -> draft.write(folder[5])))
        .hasMessageContaining("locked");
    long tid = finish();

    assertAllHave(tid);
    story.world.runFor(120_000);
    assertThat(story.diskBytes(Role.LEDGER)).isLessThan(before + (3 << 20));
  }

  @Test
  void theErasureLagCountsDeadBodiesInPartsUntilTheyHaveLeftTheLedgersDisks() {
    long before = story.diskBytes(Role.LEDGER);
    stage(BODY_BYTES);
    prepare();
    Node away = story.fleet.nodes(Role.STORE).getFirst();
    away.machine().crash();
    finish();
    story.commit(draft -> draft.create(folder));
    story.world.runFor(60_000);
    away.start();

    for (int second = 0; second < 120; second++) {
      long lagMs = story.status().erasureLagMs();
      if (story.diskBytes(Role.LEDGER) > before + (6 << 20)) {
        assertThat(lagMs).as("after %d s", second).isGreaterThan(50_000);
      }
      story.world.runFor(1_000);
    }
    assertThat(story.diskBytes(Role.LEDGER)).isLessThan(before + (3 << 20));
  }

  @Test
  void whatAValidatedPartLinksIsKeptAlsoUnderTheNextLeader() {
    long orphan = story.child(ROOT);
    story.unlink(ROOT, orphan);
    whole = story.transaction(16, draft -> draft.link(folder[1], orphan));
    parts = stageInTwos();
    prepare();

    story.world.runFor(3 * Story.GRACE_MS);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(3 * Story.GRACE_MS);

    finish();
    assertThat(story.present(orphan)).containsExactly(orphan);
  }

  @Test
  void soIsWhatAPartChecks() {
    long orphan = story.child(ROOT);
    var check = new Api.Check(orphan, story.oracle.graph().get(orphan).newest().tid());
    story.unlink(ROOT, orphan);
    var checking = new Api.Transaction(whole.requestId(), List.of(), List.of(check));
    long[] part = {story.ask(() -> story.client.stage(checking, LEASE.ms()))};
    var all = new Api.Transaction(whole.requestId(), whole.writes(), List.of(check));
    story.ask(() -> story.client.prepare(all, whole, part, LEASE));

    story.world.runFor(3 * Story.GRACE_MS);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(3 * Story.GRACE_MS);

    assertThat(story.present(orphan)).containsExactly(orphan);
  }

  @Test
  void afterAConflictOnlyThePartThatItWasInIsValidatedAgain() {
    stage(16);
    long version = story.commit(draft -> draft.write(folder[3]));
    assertThat(prepare())
        .isInstanceOfSatisfying(
            Api.Conflicts.class, it -> assertThat(it.ids()).containsExactly(folder[3]));
    List<Long> validated = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof LedgerRecord.Validated part) {
            validated.add(part.request().content());
          }
        });

    var resolved = new Api.Put(folder[3], version, new long[0], new byte[3]);
    List<Api.Put> all = Lists.transform(whole.writes(), it -> it.id() == folder[3] ? resolved : it);
    whole = with(List.copyOf(all));
    story.ask(() -> story.client.prepare(whole, with(List.of(resolved)), parts, LEASE));

    assertThat(validated).hasSize(1);
    assertAllHave(finish());
  }

  @Test
  void aLeaderThatChangesBetweenTwoPartsHasAllValidatedAgain() {
    stage(16);
    int[] seen = {0};
    story
        .world
        .wires()
        .delay(it -> it.request() instanceof PartCalls.Validate && ++seen[0] > 8 ? 500 : 0);
    Promise<Api.Vote> vote = story.client.loop().fork(() -> story.client.insist(this::sendPrepare));
    story.world.runFor(300);
    assertThat(vote.isDone()).isFalse();

    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(story.ask(vote::await)).isInstanceOf(Api.Prepared.class);
    assertAllHave(finish());
  }

  @Test
  void aStoreThatStopsBetweenTwoPartsGoesOnFromThere() {
    stopAStoreBetweenTwoParts(1_000);
  }

  @Test
  void aStoreThatStopsBetweenTwoPartsAndFindsTheLogCutIsCopiedAnew() {
    stopAStoreBetweenTwoParts(150_000);

    assertThat(story.counted("replicas_caught_up"))
        .as("copies that caught up in place")
        .isLessThan(Story.PARTITIONS);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/crash-in-a-large-transaction-copies-everything.md",
      withExceptions = AssertionError.class)
  void thoughItShouldFetchOnlyWhatItMissed() {
    stopAStoreBetweenTwoParts(150_000);

    assertThat(story.counted("replicas_caught_up")).isEqualTo(Story.PARTITIONS);
  }

  private void stopAStoreBetweenTwoParts(int downMs) {
    story.order(new Order.SetGrace(600_000));
    long first = story.oracle.lastCommit();
    stage(BODY_BYTES);
    prepare();
    slowTheStoresPulls();
    long tid = finish();
    story
        .world
        .wires()
        .delay(
            it ->
                it.request() instanceof StreamCalls.Pull pull
                        && pull.audience() == Role.STORE
                        && pull.positions().stream()
                            .anyMatch(at -> at.tid() > tid - 4 && at.tid() < tid)
                    ? 20_000
                    : 0);
    story.world.runFor(18_000); // Long enough for a save.
    Node stopped = story.fleet.nodes(Role.STORE).getFirst();
    stopped.machine().crash();
    story.world.wires().delay(_ -> 0);
    long second = story.commit(draft -> draft.create(folder));

    story.world.runFor(downMs);
    stopped.start();
    long third = story.commit(draft -> draft.create(folder));
    story.world.runFor(30_000);

    story.fleet.nodes(Role.STORE).stream().skip(1).forEach(it -> it.machine().crash());
    for (long at : List.of(first, tid, second, third)) {
      assertThat(story.ask(() -> story.client.read(folder, at)).objects()).hasSize(folder.length);
    }
  }

  @Test
  void otherCommitsAreNotSlowedWhileTheStoresTakeIt() {
    stage(BODY_BYTES);
    prepare();
    slowTheStoresPulls();
    finish();
    story.world.runFor(3_500);

    long startMs = story.client.loop().millis();
    story.commit(draft -> draft.create(story.newId()));

    assertThat(story.client.loop().millis() - startMs).isLessThan(100);
  }

  @Test
  @ExpectedToFail(value = "journal/large-transactions.md", withExceptions = AssertionError.class)
  void norIsAReadOfWhatTheyWrote() {
    long other = story.child(ROOT);
    stage(BODY_BYTES);
    prepare();
    slowTheStoresPulls();
    finish();
    story.commit(draft -> draft.write(other));

    long startMs = story.client.loop().millis();
    story.ask(() -> story.client.listVersions(other, 0, 1));

    assertThat(story.client.loop().millis() - startMs).as("two pulls").isLessThan(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateUndoPutsBackAnObjectsLinkToItself(boolean dropsAnother) {
    story.link(folder[1], folder[1]);
    long child = story.child(folder[1]);
    story.fleet.nodes(Role.COLLECTOR).forEach(it -> it.machine().crash());
    whole =
        story.transaction(
            16,
            draft -> {
              draft.unlink(folder[1], folder[1]);
              if (dropsAnother) {
                draft.unlink(folder[1], child);
              }
            });
    parts = stageInTwos();
    prepare();
    long tid = finish();
    story.world.runFor(310_000); // The stores wait five minutes for the collectors.

    Order.Ticket ticket = story.ask(story.client::newTicket);
    story.ask(story.client.undo(ticket, tid, true));

    assertThat(story.oracle.graph().get(folder[1]).newest().refs()).contains(folder[1], child);
  }

  private void slowTheStoresPulls() {
    story
        .world
        .wires()
        .delay(
            it ->
                it.reply() == null
                        && it.request() instanceof StreamCalls.Pull pull
                        && pull.audience() == Role.STORE
                    ? 900
                    : 0);
  }

  private void stage(int bodyBytes) {
    whole = story.transaction(bodyBytes, draft -> draft.create(folder));
    parts = stageInTwos();
  }

  private long[] stageInTwos() {
    return Lists.partition(whole.writes(), 2).stream()
        .mapToLong(some -> story.ask(() -> story.client.stage(with(some), LEASE.ms())))
        .toArray();
  }

  private Api.Vote prepare() {
    return story.ask(this::sendPrepare);
  }

  private Api.Vote sendPrepare() {
    return story.client.prepare(whole, with(List.of()), parts, LEASE);
  }

  private long finish() {
    return story.ask(() -> story.client.finish(whole.requestId()));
  }

  /** The oracle compares the bodies. */
  private void assertAllHave(long version) {
    assertThat(story.ask(() -> story.client.read(folder, 0)).objects())
        .hasSize(folder.length)
        .allMatch(it -> it.version() == version);
  }

  private Api.Transaction with(List<Api.Put> puts) {
    return new Api.Transaction(whole.requestId(), puts, List.of());
  }
}
