package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.gateway.Database;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** A request takes effect at most once, and is called refused only when that is certain. */
class OutcomeStoriesTest extends OutcomeStories {

  private static final long[] NONE = {};

  OutcomeStoriesTest() {
    super(new Story());
  }

  @Test
  void whatCommittedIsNotDeniedOnceItsIdIsForgotten() {
    Api.Transaction bare = story.transaction(16, draft -> draft.write(folder));
    story.ask(() -> story.client.prepare(bare, LEASE));
    story.ask(() -> story.client.finish(bare.requestId()));
    Api.Transaction dated = dated(story.transaction(16, draft -> draft.write(folder)));
    story.tryOnce(dated);
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    story.fleet.dismissOracle();

    assertThat(
            List.of(
                answer(it -> it.commit(dated)),
                answer(it -> it.prepare(dated, KEEPING_LOCKS)),
                answer(it -> it.stage(dated, LEASE.ms())),
                answer(it -> it.prepare(dated, new long[] {1}, LEASE, (_, work) -> work.get())),
                answer(it -> it.abort(dated.requestId())),
                answer(it -> it.finish(dated.requestId())),
                answer(it -> it.finish(bare.requestId())),
                answer(it -> it.abort(bare.requestId())),
                answer(it -> it.commit(bare))))
        .as("the late answers")
        .containsOnly("FORGOTTEN");
  }

  @Test
  void aLateRepeatInPartsLeavesItsAbortInDoubt() {
    Api.Transaction part = dated(story.transaction(16, draft -> draft.write(folder)));
    var own = new Api.Transaction(part.requestId(), List.of(), List.of());
    Function<Database, Api.Vote> prepare = inParts(own, part);
    story.fleet.dismissOracle();
    direct.ask(prepare);
    direct.ask(it -> it.finish(own.requestId()));
    story.world.runFor(UNTIL_FORGOTTEN_MS);

    assertThat(answer(prepare)).isEqualTo("FORGOTTEN");
    assertThat(answer(it -> it.abort(own.requestId()))).isEqualTo("FORGOTTEN");
  }

  @Test
  void aFinishAfterALateUndatedPrepareDoesNotDenyTheCommit() {
    String id = finishedAndPreparedAgainLate();

    assertThat(answer(it -> it.finish(id))).isEqualTo("FORGOTTEN");
  }

  @Test
  void anAbortAfterALateUndatedPrepareDoesNotDenyTheCommit() {
    String id = finishedAndPreparedAgainLate();

    assertThat(answer(it -> it.abort(id))).isEqualTo("FORGOTTEN");
  }

  @Test
  void anAbortIsCertainIfItsIdIsDatedOrHasJustBeenTried() {
    Api.Transaction stale = story.transaction(16, draft -> draft.write(folder));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    story.commit(draft -> draft.write(folder));
    Api.Transaction unsent = dated(story.transaction(16, draft -> draft.write(folder)));

    assertThat(answer(it -> it.prepare(stale, LEASE))).isEqualTo("CONFLICT");
    assertThat(story.ask(() -> story.client.abort(stale.requestId()))).isZero();
    assertThat(story.ask(() -> story.client.abort(unsent.requestId()))).isZero();
    assertThat(answer(it -> it.commit(unsent))).isEqualTo("EXPIRED");
  }

  /** Its own commit would have left the same versions, so only a date tells the two apart. */
  @Test
  void aConflictWithALongPastCommitIsCertainOnlyWithADate() {
    Api.Transaction stale = story.transaction(16, draft -> draft.write(folder));
    story.commit(draft -> draft.write(folder));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    Api.Transaction dated = dated(stale);

    assertThat(answer(it -> it.prepare(dated, LEASE))).isEqualTo("CONFLICT");
    assertThat(story.ask(() -> story.client.abort(dated.requestId()))).isZero();
    assertThat(answer(it -> it.prepare(stale, LEASE))).isEqualTo("FORGOTTEN");
    assertThat(answer(it -> it.abort(stale.requestId()))).isEqualTo("FORGOTTEN");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedOrAbortedEditNeverCommits(boolean idle) {
    long upload = story.newId();
    Api.Transaction refused = adding(upload);
    Api.Transaction aborted = adding(ROOT);
    Api.Transaction withDatedId = dated(aborted);
    assertThat(answer(it -> it.commit(refused))).isEqualTo("DANGLING_REFERENCE");
    story.ask(() -> story.client.abort(aborted.requestId()));
    story.ask(() -> story.client.abort(withDatedId.requestId()));
    if (!idle) {
      story.commit(draft -> draft.write(ROOT));
    }
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    story.commit(draft -> draft.create(upload).link(ROOT, upload));
    story.world.runFor(5_000);
    story.fleet.dismissOracle();

    assertThat(answer(it -> it.commit(refused)))
        .as("the late copy")
        .isEqualTo(idle ? "DANGLING_REFERENCE" : "FORGOTTEN");
    assertThat(answer(it -> it.commit(aborted))).isEqualTo("EXPIRED");
    assertThat(answer(it -> it.commit(withDatedId))).isEqualTo(idle ? "EXPIRED" : "FORGOTTEN");
  }

  @Test
  void abortsInADatabaseWithNoCommitsAreForgottenOnceTheyAreMany() {
    story.fleet.dismissOracle();
    String prefix = "after/" + direct.ask(it -> it.read(NONE, 0)).tid() + "/";
    for (int round = 0; round < 11; round++) {
      for (int i = 0; i < 1_000; i++) {
        String id = prefix + round + "/" + i;
        direct.begin(it -> it.abort(id));
      }
      story.world.runFor(1_000);
    }
    story.world.runFor(2 * UNTIL_FORGOTTEN_MS);

    assertThat(answer(it -> it.finish(prefix + "0/0"))).isEqualTo("FORGOTTEN");
    long newest = direct.ask(it -> it.read(NONE, 0)).tid();
    assertThat(answer(it -> it.finish("after/" + newest + "/new"))).isEqualTo("EXPIRED");
  }

  @Test
  void whatAForcedRecoveryLostIsNotCalledAborted() {
    Api.Transaction endLost = dated(story.transaction(16, draft -> draft.write(folder)));
    Api.Transaction allLost = dated(story.transaction(16, draft -> draft.write(ROOT)));
    story.ask(() -> story.client.prepare(endLost, new Api.Lease(60_000, false)));
    direct.copyLedger("store-3");
    story.ask(() -> story.client.finish(endLost.requestId()));
    story.ask(() -> story.client.commit(allLost));
    direct.loseLedger();
    direct.forceRecovery();
    story.world.runFor(70_000);

    assertThat(answer(it -> it.finish(endLost.requestId()))).isEqualTo("FORGOTTEN");
    assertThat(answer(it -> it.abort(allLost.requestId()))).isEqualTo("FORGOTTEN");
  }

  @Test
  void aLateUndatedCopyIsNotRefusedAndANewConflictIs() {
    story.order(new Order.SetGrace(60_000));
    long overwritten = story.child(ROOT);
    long contested = story.child(ROOT);
    long created = story.newId();
    List<Api.Transaction> late =
        List.of(
            story.transaction(16, draft -> draft.write(folder)),
            story.transaction(16, draft -> draft.write(overwritten)),
            story.transaction(16, draft -> draft.create(created)));
    Api.Transaction halfStale =
        story.transaction(16, draft -> List.of(folder, ROOT).forEach(draft::write));
    late.forEach(story::tryOnce);
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    Api.Transaction loser = story.transaction(16, draft -> draft.write(contested));
    for (int i = 0; i < 70; i++) {
      story.commit(draft -> List.of(overwritten, contested).forEach(draft::write));
    }

    assertThat(answer(it -> it.commit(loser))).isEqualTo("CONFLICT");
    assertThat(answer(it -> it.commit(halfStale))).isEqualTo("CONFLICT");
    for (Api.Transaction copy : late) {
      assertThat(answer(it -> it.commit(copy))).isEqualTo("FORGOTTEN");
      assertThat(answer(it -> it.prepare(copy, KEEPING_LOCKS))).isEqualTo("FORGOTTEN");
    }
    assertThat(story.status().prepared().oldest()).as("those that hold locks").isEmpty();
  }

  @Test
  void aLateCopyOfAPartThatWasLeftOutDoesNotDenyTheCommit() {
    Api.Transaction part = story.transaction(16, draft -> draft.write(folder));
    Api.Transaction leftOut = anotherPartOf(part);
    var own = new Api.Transaction(part.requestId(), List.of(), List.of());
    story.fleet.dismissOracle();
    direct.ask(it -> it.stage(leftOut, LEASE.ms()));
    direct.ask(inParts(own, part));
    long tid = direct.ask(it -> it.finish(own.requestId()));
    story.world.runFor(UNTIL_FORGOTTEN_MS);

    direct.ask(it -> it.stage(leftOut, LEASE.ms()));

    assertThat(direct.<OptionalLong>ask(it -> it.abort(own.requestId()))).hasValue(tid);
    assertThat(direct.ask(inParts(own, part))).isEqualTo(new Api.Finished(tid));
  }

  /** Below cluster version 5 the ledger kept no trace of a commit's parts, as it has none here. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/abort-denied-a-resolved-commit.md",
      withExceptions = AssertionError.class)
  void norDoesAPartOfACommitWhosePartsWereNotRemembered() {
    Api.Transaction whole = story.transaction(16, draft -> draft.write(folder));
    Api.Transaction leftOut = anotherPartOf(whole);
    long tid = story.tryOnce(whole);
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    story.fleet.dismissOracle();

    answer(it -> it.stage(leftOut, LEASE.ms()));

    if (answer(it -> it.abort(whole.requestId())).equals("no error")) {
      assertThat(direct.<OptionalLong>ask(it -> it.abort(whole.requestId()))).hasValue(tid);
    }
  }

  @Test
  void aLateCopyOfAnAbortedUndatedWriteDoesNotCommit() {
    Api.Transaction aborted = story.transaction(16, draft -> draft.write(folder));
    Api.Transaction lapsed = story.transaction(16, draft -> draft.write(folder));
    story.ask(() -> story.client.abort(aborted.requestId()));
    story.ask(() -> story.client.prepare(lapsed, LEASE));
    story.world.runFor(2 * LEASE.ms());
    forgetAndReplaceTheLedger();

    for (Api.Transaction copy : List.of(aborted, lapsed)) {
      assertThat(answer(it -> it.commit(copy))).isEqualTo("EXPIRED");
      assertThat(answer(it -> it.prepare(copy, LEASE))).isEqualTo("EXPIRED");
    }
  }

  @Test
  void aLateCopyOfARefusedUndatedWriteDoesNotCommit() {
    long upload = story.newId();
    Api.Transaction holder = story.transaction(16, draft -> draft.write(folder));
    Api.Transaction waiter = story.transaction(16, draft -> draft.write(folder));
    Api.Transaction early = story.transaction(16, draft -> draft.link(folder, upload));
    Api.Transaction creating =
        story.transaction(16, draft -> draft.create(upload).link(ROOT, upload));
    var reusing = new Api.Transaction(creating.requestId(), holder.writes(), List.of());
    assertThat(answer(it -> it.commit(early))).isEqualTo("DANGLING_REFERENCE");
    story.ask(() -> story.client.prepare(holder, LEASE));
    assertThat(answer(it -> it.commit(waiter))).isEqualTo("CONFLICT");
    story.ask(() -> story.client.abort(holder.requestId()));
    story.tryOnce(creating);
    assertThat(answer(it -> it.commit(reusing))).isEqualTo("INVALID");
    forgetAndReplaceTheLedger();

    assertThat(answer(it -> it.commit(early))).isEqualTo("DANGLING_REFERENCE");
    assertThat(answer(it -> it.commit(waiter))).isEqualTo("CONFLICT");
    assertThat(answer(it -> it.commit(reusing))).isEqualTo("INVALID");
  }

  @Test
  void aLateFinishDoesNotCommitWhatLostItsAbortInAForcedRecovery() {
    Api.Transaction aborted = dated(story.transaction(16, draft -> draft.write(folder)));
    loseTheAbortOf(aborted);

    assertThat(answer(it -> it.finish(aborted.requestId()))).isEqualTo("FORGOTTEN");
    assertThat(answer(it -> it.commit(aborted))).isEqualTo("FORGOTTEN");
  }

  @Test
  void aFinishThatNamesTheRecoveryCommitsWhatWasWaitingForIt() {
    Api.Transaction waiting = dated(story.transaction(16, draft -> draft.write(folder)));
    Api.Transaction undated = story.transaction(16, draft -> draft.write(ROOT));
    story.ask(() -> story.client.prepare(waiting, LEASE));
    story.ask(() -> story.client.prepare(undated, LEASE));
    direct.forceRecovery();
    story.world.runFor(1_000);

    for (Api.Transaction each : List.of(waiting, undated)) {
      long recovery = refusal(it -> it.finish(each.requestId())).recovery().orElseThrow();
      long tid = direct.ask(it -> it.finish(each.requestId(), recovery));
      assertThat(tid).isEqualTo(story.oracle.lastCommit());
    }
  }

  @Test
  void aTransactionInPartsThatIsRepeatedFromItsFirstStepGetsItsTid() {
    Api.Transaction part = dated(story.transaction(16, draft -> draft.write(folder)));
    var own = new Api.Transaction(part.requestId(), List.of(), List.of());
    story.fleet.dismissOracle();
    direct.ask(inParts(own, part));
    long tid = direct.ask(it -> it.finish(own.requestId()));

    assertThat(direct.ask(inParts(own, part))).isEqualTo(new Api.Finished(tid));
    assertThat(answer(inParts(own, own))).as("with another part").isEqualTo("INVALID");
  }

  @Test
  void anUploadsKeepAlivePassesAFullDisk() {
    long[] upload = {folder};
    var empty = new Api.Put(story.newId(), 0, upload, new byte[0]);
    var withBody = new Api.Put(story.newId(), 0, upload, new byte[1]);
    fillTheStores();

    assertThat(story.tryOnce(new Api.Transaction("use", List.of(empty), List.of()))).isPositive();
    assertThatThrownBy(
            () -> story.tryOnce(new Api.Transaction("growth", List.of(withBody), List.of())))
        .hasMessageContaining("disk");
  }

  @Test
  void aResolvedVoteThatFindsNoRoomHoldsUpNoDetach() {
    Api.Transaction stale = story.transaction(64, draft -> draft.write(folder));
    long document = story.child(folder);
    List<Api.Put> larger = story.transaction(4_096, draft -> draft.write(folder)).writes();
    var resolved = new Api.Transaction(stale.requestId(), larger, List.of());
    fillTheStores();
    story.ask(() -> story.client.prepare(stale, KEEPING_LOCKS));
    Promise<Api.Vote> vote = direct.begin(it -> it.prepare(resolved, KEEPING_LOCKS));
    story.world.runFor(1_000);
    assertThat(vote.isDone()).isFalse();

    assertThat(story.tryOnce(story.transaction(16, draft -> draft.unlink(folder, document))))
        .isPositive();
  }

  @Test
  void aLeaseIsRenewedForItsFiveMinutesAfterAsLongWithoutGateways() {
    Api.Transaction whole = story.transaction(16, draft -> draft.write(folder));
    Api.Transaction part = story.transaction(16, draft -> draft.write(ROOT));
    story.ask(() -> story.client.prepare(whole, LEASE));
    story.ask(() -> story.client.stage(part, LEASE.ms()));
    story.fleet.nodes(Role.GATEWAY).forEach(gateway -> gateway.machine().crash());
    story.world.runFor(Api.MAX_LEASE_MS + 20_000);
    direct.startEveryNode();
    story.world.runFor(2_000);
    story.restart(story.fleet.nodes(Role.LEDGER));

    var vote =
        (Api.Prepared)
            story.ask(() -> story.client.prepare(whole, new Api.Lease(Api.MAX_LEASE_MS, false)));
    Api.Staged staged = direct.ask(it -> it.stage(part, Api.MAX_LEASE_MS));

    assertThat(List.of(vote.remainingMs(), staged.remainingMs()))
        .allSatisfy(
            ms ->
                assertThat(ms).isBetween(Api.MAX_LEASE_MS - LEASE.ms(), Api.MAX_LEASE_MS - 1_000L));
  }

  @Test
  void locksThatAConflictKeptOutlastAnOutageOfTheGateways() {
    Api.Transaction stale = story.transaction(16, draft -> draft.write(folder));
    story.commit(draft -> draft.write(folder));
    story.ask(() -> story.client.prepare(stale, new Api.Lease(4_000, true)));
    assertThat(story.status().prepared().oldest()).as("before the outage").hasSize(1);
    story.fleet.nodes(Role.GATEWAY).forEach(gateway -> gateway.machine().crash());
    // After a longer outage the leader hands over, and such locks do not outlast a leader.
    story.world.runFor(6_000);
    direct.startEveryNode();
    story.world.runFor(1_000);

    assertThat(story.status().prepared().oldest()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndatedFinishThatAFrozenGatewayHeldDoesNotCommitWhatLostItsAbort(boolean asACommit) {
    Api.Transaction bare = story.transaction(16, draft -> draft.write(folder));
    Node frozen = story.fleet.node("gateway-1");
    prepareAndAbortAfterACopy(bare);
    frozen.machine().pause();
    Database gateway = frozen.lanes().getFirst();
    Promise<Long> held =
        gateway
            .loop()
            .fork(() -> asACommit ? gateway.commit(bare) : gateway.finish(bare.requestId()));
    direct.loseLedger();
    direct.forceRecovery();
    story.world.runFor(10_000);

    frozen.machine().resume();

    assertThatThrownBy(() -> direct.finish(held)).hasMessageContaining("forced recovery");
    assertThat(answer(it -> it.finish(bare.requestId()))).as("a repeat").isEqualTo("FORGOTTEN");
    long recovery = refusal(it -> it.finish(bare.requestId())).recovery().orElseThrow();
    assertThat(answer(it -> it.finish(bare.requestId(), recovery)))
        .as("its owner's word")
        .isEqualTo("no error");
  }

  @Test
  void aLateUndatedFinishDoesNotCommitWhatLostItsAbort() {
    Api.Transaction bare = story.transaction(16, draft -> draft.write(folder));
    loseTheAbortOf(bare);

    assertThat(answer(it -> it.finish(bare.requestId()))).isEqualTo("FORGOTTEN");
  }

  @Test
  void aNewPartOfAPreparedTransactionIsRefused() {
    Api.Transaction part = dated(story.transaction(16, draft -> draft.write(folder)));
    Api.Transaction more = anotherPartOf(part);
    var own = new Api.Transaction(part.requestId(), List.of(), List.of());
    story.fleet.dismissOracle();

    for (Function<Database, ?> step :
        List.<Function<Database, ?>>of(inParts(own, part), it -> it.finish(own.requestId()))) {
      direct.ask(step);
      story.world.runFor(2_000);
      story.restart(story.fleet.nodes(Role.LEDGER));

      assertThat(answer(it -> it.stage(more, LEASE.ms()))).isEqualTo("INVALID");
      assertThat(direct.ask(it -> it.stage(part, LEASE.ms())).remainingMs()).isZero();
    }
  }

  @Test
  void aWriteOfAReclaimedObjectIsToldSoIfItsDateOrAnotherWriteShowsItToBeNew() {
    Api.Transaction bare = writeOfWhatIsThenReclaimed();
    var withAnother =
        new Api.Transaction(
            "two writes",
            List.of(bare.writes().getFirst(), new Api.Put(story.newId(), 0, NONE, new byte[1])),
            List.of());
    Api.Transaction dated = dated(bare);

    assertThat(answer(it -> it.commit(dated))).isEqualTo("RECLAIMED");
    assertThat(answer(it -> it.commit(withAnother))).isEqualTo("RECLAIMED");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/write-of-a-reclaimed-object-was-forgotten.md",
      withExceptions = AssertionError.class)
  void aNewUndatedWriteOfAReclaimedObjectIsToldSo() {
    Api.Transaction bare = writeOfWhatIsThenReclaimed();

    assertThat(answer(it -> it.commit(bare))).isEqualTo("RECLAIMED");
  }

  @Test
  void aLateUndatedAttemptDoesNotDenyWhatItsIdCommittedWithFewerWrites() {
    var first = story.transaction(16, draft -> List.of(folder, ROOT).forEach(draft::write));
    story.tryOnce(new Api.Transaction(first.requestId(), first.writes().subList(0, 1), List.of()));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    answer(it -> it.prepare(first, KEEPING_LOCKS));

    assertThat(answer(it -> it.abort(first.requestId()))).isEqualTo("FORGOTTEN");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/late-repeat-was-taken-for-new.md",
      withExceptions = AssertionError.class)
  void anUndatedAbortIsCertainThoughAnElectionFollowedItsConflict() {
    Api.Transaction stale = story.transaction(16, draft -> draft.write(folder));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    story.commit(draft -> draft.write(folder));
    story.ask(() -> story.client.prepare(stale, KEEPING_LOCKS));
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(answer(it -> it.abort(stale.requestId()))).isNotEqualTo("FORGOTTEN");
  }

  @Test
  void aLateCopyOfWhatWasRefusedForReusingAnIdDoesNotDenyItsCommit() {
    List<BiFunction<Database, Api.Transaction, ?>> ways =
        List.of(
            Database::commit,
            (it, other) -> it.prepare(other, LEASE),
            (it, other) -> it.stage(other, LEASE.ms()));
    Map<String, Function<Database, ?>> reuses = new LinkedHashMap<>();
    for (var way : ways) {
      Api.Transaction stored = story.transaction(16, draft -> draft.write(folder));
      Api.Transaction other = anotherPartOf(stored);
      story.tryOnce(stored);
      reuses.put(stored.requestId(), it -> way.apply(it, other));
      assertThat(answer(reuses.get(stored.requestId()))).isEqualTo("INVALID");
    }
    story.commit(draft -> draft.write(folder));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    Api.Transaction fresh = story.transaction(16, draft -> draft.write(ROOT));
    story.fleet.dismissOracle();

    reuses.values().forEach(this::answer);
    direct.ask(it -> it.stage(fresh, LEASE.ms()));

    assertThat(reuses.keySet()).map(id -> answer(it -> it.abort(id))).containsOnly("FORGOTTEN");
    story.world.runFor(2 * LEASE.ms());
    assertThat(answer(it -> it.finish(fresh.requestId()))).isEqualTo("EXPIRED");
  }

  @Test
  void aRenewalNeedsNoStore() {
    Api.Transaction transaction = story.transaction(16, draft -> draft.write(folder));
    story.ask(() -> story.client.prepare(transaction, LEASE));
    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().pause());
    story.restart(story.fleet.nodes(Role.GATEWAY));
    for (int i = 0; i < 10; i++) {
      story.world.runFor(LEASE.ms() / 4);
      story.ask(() -> story.client.prepare(transaction, LEASE));
    }

    assertThat(story.ask(() -> story.client.finish(transaction.requestId()))).isPositive();
  }

  @Test
  void aLeaseStandsStillWhileNoGatewayRuns() {
    Api.Transaction finished = story.transaction(16, draft -> draft.write(folder));
    Api.Transaction left = story.transaction(16, draft -> draft.write(ROOT));
    story.ask(() -> story.client.prepare(finished, LEASE));
    story.ask(() -> story.client.prepare(left, LEASE));
    Api.Transaction part = story.transaction(16, draft -> draft.create(story.newId()));
    long[] parts = {story.ask(() -> story.client.stage(part, LEASE.ms()))};
    var own = new Api.Transaction(part.requestId(), List.of(), List.of());
    List<Node> gateways = story.fleet.nodes(Role.GATEWAY);
    gateways.forEach(gateway -> gateway.machine().crash());
    story.world.runFor(Api.MAX_LEASE_MS + 20_000);
    gateways.forEach(Node::start);
    story.world.runFor(LEASE.ms() / 2);

    assertThat(story.ask(() -> story.client.prepare(part, own, parts, LEASE)))
        .isInstanceOf(Api.Prepared.class);
    story.ask(() -> story.client.prepare(finished, LEASE));
    assertThat(story.ask(() -> story.client.finish(finished.requestId()))).isPositive();
    story.world.runFor(LEASE.ms());
    assertThat(story.ask(() -> story.client.finish(left.requestId()))).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedPrepareKeepsNoLocks(boolean afterAConflict) {
    Api.Transaction stale = story.transaction(16, draft -> draft.write(folder));
    long version = story.commit(draft -> draft.write(folder));
    long[] notGiven = {1L << 50};
    var link = new Api.Put(folder, version, notGiven, new byte[0]);
    var create = new Api.Put(notGiven[0], 0, NONE, new byte[0]);
    if (afterAConflict) {
      story.ask(() -> story.client.prepare(stale, KEEPING_LOCKS));
    }
    var wrong =
        new Api.Transaction(
            stale.requestId(), afterAConflict ? List.of(link) : List.of(link, create), List.of());

    assertThat(answer(it -> it.prepare(wrong, KEEPING_LOCKS)))
        .isEqualTo(afterAConflict ? "DANGLING_REFERENCE" : "INVALID");
    assertThat(story.status().prepared().oldest()).as("those that hold locks").isEmpty();
  }

  @Test
  void aRepeatedRefusalNamesAnObjectAlsoAfterARestart() {
    Api.Transaction holder = story.transaction(16, draft -> draft.write(ROOT));
    Api.Transaction waiter = story.transaction(16, draft -> draft.write(ROOT));
    long upload = story.newId();
    Api.Transaction early = adding(upload);
    story.ask(() -> story.client.prepare(holder, LEASE));
    assertThat(answer(it -> it.commit(waiter))).isEqualTo("CONFLICT");
    assertThat(answer(it -> it.commit(early))).isEqualTo("DANGLING_REFERENCE");
    story.ask(() -> story.client.abort(holder.requestId()));
    story.commit(draft -> draft.create(upload).link(folder, upload));
    story.world.runFor(5_000);
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(refusal(it -> it.commit(waiter)).ids()).containsExactly(ROOT);
    assertThat(refusal(it -> it.commit(early)).ids()).containsExactly(upload);
  }

  /** A later commit is forgotten too, so the version that it names does not date it. */
  private Api.Transaction writeOfWhatIsThenReclaimed() {
    story.commit(draft -> draft.write(ROOT));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    Api.Transaction bare = story.transaction(16, draft -> draft.write(folder));
    story.unlink(ROOT, folder);
    story.settle();
    return bare;
  }

  private void fillTheStores() {
    for (Node store : story.fleet.nodes(Role.STORE)) {
      store.machine().disk().setTotalBytes(1L << 30);
      store.machine().disk().fill(40 << 20);
    }
    story.world.runFor(2_000);
  }

  private void forgetAndReplaceTheLedger() {
    story.commit(draft -> draft.write(ROOT));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    story.replaceEveryLedgerMember();
    story.fleet.dismissOracle();
  }

  private void loseTheAbortOf(Api.Transaction aborted) {
    prepareAndAbortAfterACopy(aborted);
    direct.loseLedger();
    direct.forceRecovery();
  }

  private void prepareAndAbortAfterACopy(Api.Transaction aborted) {
    story.ask(() -> story.client.prepare(aborted, new Api.Lease(60_000, false)));
    direct.copyLedger("store-3");
    story.ask(() -> story.client.abort(aborted.requestId()));
  }

  private String finishedAndPreparedAgainLate() {
    Api.Transaction bare = story.transaction(16, draft -> draft.write(folder));
    story.ask(() -> story.client.prepare(bare, LEASE));
    story.ask(() -> story.client.finish(bare.requestId()));
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    story.fleet.dismissOracle();
    assertThat(answer(it -> it.prepare(bare, LEASE))).isNotEqualTo("no error");
    return bare.requestId();
  }

  private Api.Transaction adding(long id) {
    String name = "add-" + id;
    return new Api.Transaction(
        name,
        List.of(),
        List.of(new Api.Edit(folder, new long[] {id}, NONE)),
        List.of(),
        name.getBytes(StandardCharsets.UTF_8),
        story.oracle.lastCommit());
  }
}
