package winnow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.ledger.CommitCalls.Committed;
import winnow.ledger.CommitCalls.NotCommitted;
import winnow.ledger.CommitCalls.Propose;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.model.log.SweepRecord;
import winnow.model.log.Write;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LimitCalls;
import winnow.model.message.Order;
import winnow.model.message.Outcome;
import winnow.model.message.Outcome.Reason;
import winnow.model.message.Request;
import winnow.model.message.Status;
import winnow.model.message.SweepStep;
import winnow.runtime.Promise;

class LedgerTest {
  private final LoneLedger ledger = new LoneLedger();
  private final long x = ledger.ask(new CommitCalls.Allocate(10)).first();
  private long requests;

  @Test
  void ofTwoCommitsValidatedTogetherTheSecondIsValidatedAgain() {
    Propose first = write(x);
    Propose second = write(x);
    assertThat(ledger.ask(first)).isInstanceOf(Committed.class);
    assertThat(ledger.ask(second)).isInstanceOf(NotCommitted.class);
  }

  @Test
  void anIdThatWasNotHandedOutIsNotAdmitted() {
    assertThat(ledger.ask(write(x + 10))).isInstanceOf(NotCommitted.class);
  }

  @Test
  void aNewLeaderTrustsNoOlderValidation() {
    Propose proposal = write(x);
    commit(x);
    ledger.crashAndRestart();
    assertThat(ledger.ask(proposal)).isInstanceOf(NotCommitted.class);
  }

  @Test
  void aRetryGetsTheSameTidForTenMinutesAcrossRestarts() {
    Propose proposal = write(x);
    CommitCalls.Verdict committed = ledger.ask(proposal);
    ledger.world.runFor(599_000);
    ledger.crashAndRestart();
    assertThat(ledger.ask(proposal)).isEqualTo(committed);

    RequestKey key = proposal.commit().request();
    assertThat(ledger.ask(new CommitCalls.Recall(new RequestKey(key.high(), key.low(), 1))))
        .isInstanceOf(CommitCalls.IdReused.class);
    ledger.world.runFor(20_000);
    assertThat(ledger.ask(new CommitCalls.Recall(key))).isInstanceOf(NotCommitted.class);
  }

  @Test
  void aLinkToASealedMemberWaitsAndIsStoppedByTheExecute() {
    long seal = seal(1, close(1, x));
    Promise<CommitCalls.Verdict> link = ledger.send(write(x + 1, x));
    assertThat(ledger.ask(write(x + 2))).as("other commits pass").isInstanceOf(Committed.class);
    ledger.world.runFor(500);
    assertThat(link.isDone()).isFalse();

    accepted(1, new SweepStep.Execute(1, 7, seal));
    assertThat(ledger.world.call(ledger.loop, link::await)).isInstanceOf(NotCommitted.class);
    assertThat(ledger.ask(new Status.Get()).objectsReclaimed()).isEqualTo(1);
  }

  @Test
  void droppingAReferenceToASealedMemberWaits() {
    seal(1, close(1, x));
    Write drop = Write.replacing(x + 1, new long[] {x + 2, x}, new long[] {x + 2}, new byte[0]);
    Promise<CommitCalls.Verdict> verdict = ledger.send(propose(drop));
    ledger.world.runFor(500);
    assertThat(verdict.isDone()).isFalse();

    accepted(1, new SweepStep.Unseal());
    assertThat(ledger.world.call(ledger.loop, verdict::await)).isInstanceOf(Committed.class);
  }

  @Test
  void onlyACommitThatMeetsASealIsCountedWithItsWait() {
    seal(1, close(1, x));
    ledger.ask(write(x + 2));
    Promise<CommitCalls.Verdict> link = ledger.send(write(x + 1, x));
    ledger.world.runFor(150);
    accepted(1, new SweepStep.Unseal());

    assertThat(ledger.world.call(ledger.loop, link::await)).isInstanceOf(Committed.class);
    assertThat(ledger.counted("seal_waits")).isEqualTo(1);
    assertThat(ledger.counted("seal_waits_over_100_ms")).isEqualTo(1);
    assertThat(ledger.counted("seal_waits_over_250_ms")).isZero();
  }

  @Test
  void aLinkThatWasValidatedBeforeAHugeExecuteIsStopped() {
    long first = ledger.ask(new CommitCalls.Allocate(1_000_000)).first();
    Propose link = write(x, first + 999_999);
    long seal = seal(1, close(1, LongStream.range(first, first + 1_000_000).toArray()));
    accepted(1, new SweepStep.Execute(1_000_000, 0, seal));

    assertThat(ledger.ask(link)).isInstanceOf(NotCommitted.class);
  }

  @Test
  void anExecuteOfAnotherSetThanWasCheckedPausesReclaiming() {
    long seal = seal(1, close(1, x, x + 1));
    assertRefused(1, new SweepStep.Execute(1, 0, seal), Reason.PAUSED);
    assertThat(ledger.ask(new Status.Get()).pauseReason())
        .contains("checked 1 objects, and holds 2");
    assertThat(ledger.ask(new Status.Get()).objectsReclaimed()).isZero();
  }

  @Test
  void anExecuteOnTheEvidenceOfAnEarlierSealIsRefused() {
    long first = seal(1, close(1, x));
    seal(1, first);
    assertRefused(1, new SweepStep.Execute(1, 0, first), Reason.STALE);
    assertThat(ledger.ask(new Status.Get()).objectsReclaimed()).isZero();
  }

  @Test
  void aLateRepeatOfACleanAuditHidesNoNewerFinding() {
    ledger.ask(new LedgerCalls.Submit(new LedgerRecord.Audited("1 missed orphans", 9)));
    ledger.ask(new LedgerCalls.Submit(new LedgerRecord.Audited("", 8)));
    assertThat(ledger.ask(new Status.Get()).auditFindings()).isEqualTo("1 missed orphans");
  }

  @Test
  void aLapsedSealLetsTheLinkInAndRefusesTheExecute() {
    long seal = seal(1, close(1, x));
    assertThat(ledger.ask(write(x + 1, x))).isInstanceOf(Committed.class);
    assertRefused(1, new SweepStep.Execute(1, 0, seal), Reason.NOT_SEALED);
  }

  @Test
  void sweepsTakeTurnsByAgeAndNeverGetTheRoot() {
    condemn(5, 1, x);
    assertRefused(6, new SweepStep.Condemn(6, 1, IdSet.of(x)), Reason.OLDER_HOLDS);
    assertRefused(4, new SweepStep.Condemn(4, 1, IdSet.of(x)), Reason.YOUNGER_HOLDS);
    assertRefused(4, new SweepStep.Condemn(4, 1, IdSet.of(Ids.ROOT)), Reason.ROOT);
    assertRefused(5, new SweepStep.Seal(0), Reason.ENDED);

    ledger.world.runFor(SweepStep.LEASE_MS + 200);
    condemn(6, 1, x);
  }

  @Test
  void aCondemnThatItsEndOvertookOpensNoSet() {
    assertRefused(1, new SweepStep.End(), Reason.ENDED);

    assertRefused(1, new SweepStep.Condemn(1, 1, IdSet.of(x)), Reason.ENDED);
    condemn(2, 1, x);
  }

  @Test
  void onlyASetThatIsNotClosedGivesWayOnceItsCoordinatorIsSilent() {
    condemn(1, 1, x);
    close(2, x + 1);
    ledger.world.runFor(SweepStep.SILENCE_MS);

    condemn(3, 1, x);
    assertRefused(1, new SweepStep.Renew(0), Reason.ENDED);
    assertRefused(3, new SweepStep.Condemn(3, 1, IdSet.of(x + 1)), Reason.OLDER_HOLDS);
  }

  @Test
  void anEarlySetIsSealedOnlyOnceTheFloorHasReachedItsHorizon() {
    long horizon = commit(x);
    condemn(1, horizon, x);
    long closed = closeCondemned(1, 1, 0);
    assertRefused(1, new SweepStep.Seal(closed), Reason.HORIZON_ABOVE_FLOOR);
    assertRefused(1, new SweepStep.Execute(1, 0, closed), Reason.NOT_SEALED);

    ledger.world.runFor(LoneLedger.GRACE_MS + 300);
    assertRefused(1, new SweepStep.Seal(closed - 1), Reason.STALE);
    accepted(1, new SweepStep.Execute(1, 0, seal(1, closed)));
  }

  @Test
  void aSetOutlivesTheLeaderAndItsSealDoesNot() {
    long sealed = seal(1, close(1, x, x + 1));
    ledger.world.runFor(1_500);
    ledger.crashAndRestart();

    assertRefused(1, new SweepStep.Execute(2, 0, sealed), Reason.NOT_SEALED);
    assertRefused(2, new SweepStep.Condemn(2, 1, IdSet.of(x)), Reason.OLDER_HOLDS);
    accepted(1, new SweepStep.Execute(2, 0, seal(1, accepted(1, new SweepStep.Renew(0)))));
  }

  @Test
  void aSweepThatIsDueTakesItsIdsFromASetThatIsNot() {
    condemn(1, commit(x), x, x + 1);
    closeCondemned(1, 2, 0);

    accepted(2, new SweepStep.Execute(1, 0, seal(2, close(2, x + 1))));

    assertThat(ledger.ask(new Status.Get()).sweeps())
        .singleElement()
        .matches(sweep -> sweep.objects() == 1);
  }

  @Test
  void aSetThatLacksAPieceIsNotClosedAndAClosedOneTakesNoMore() {
    condemn(1, 1, x);
    assertRefused(1, new SweepStep.Close(2, 1, handover(0)), Reason.ENDED);
    closeCondemned(1, 1, 0);
    assertRefused(1, new SweepStep.Condemn(1, 1, IdSet.of(x + 1)), Reason.ENDED);
  }

  @Test
  void addingAMemberAgainLeavesTheAdditionOfAnotherAsItIs() {
    order(new Order.AddLedgerMember("second"));

    order(new Order.AddLedgerMember("ledger"));

    assertThat(ledger.ask(new Status.Get()).resilience().wantedLedgers())
        .containsExactly("ledger", "second");
  }

  @Test
  void aMemberThatWasOnceAloneIsCalledWithinTheSecondThatItListens() {
    ledger.list(1, "former");
    order(new Order.AddLedgerMember("ledger"));
    ledger.list(2, "former", "ledger");
    ledger.list(3, "ledger");
    List<String> called = new ArrayList<>();
    ledger.world.runFor(5_000);

    ledger.world.wires().watch(message -> called.add(message.to()));
    ledger.world.runFor(1_000);

    assertThat(called).contains("former");
  }

  @Test
  void aPauseEndsSweepsAndOutlivesARestart() {
    long seal = seal(1, close(1, x));
    order(new Order.Pause(""));
    order(new Order.Resume());
    assertRefused(1, new SweepStep.Execute(1, 0, seal), Reason.ENDED);

    order(new Order.Pause("upgrade"));
    ledger.crashAndRestart();
    assertRefused(2, new SweepStep.Condemn(2, 1, IdSet.of(x)), Reason.PAUSED);
  }

  @Test
  void aForcedRecoverySkipsTidsAndIdsAndPausesOnce() {
    long above = ledger.newest().position() + 3_600_000_000L;
    ledger.forceRecovery(above);
    assertThat(ledger.newest().position()).isGreaterThan(above);
    assertThat(ledger.ask(new CommitCalls.Allocate(1)).first()).isGreaterThan(x + (1L << 40));
    assertRefused(1, new SweepStep.Condemn(1, 1, IdSet.of(x)), Reason.PAUSED);

    order(new Order.Resume());
    ledger.crashAndRestart();
    assertThat(ledger.ask(new Status.Get()).pauseReason()).isEmpty();
  }

  @Test
  void aQuestionKeepsItsTopsOutOfEverySetUntilTheyAreWithdrawn() {
    order(new Order.SetSweepLimit(5));
    condemn(1, 1, x);
    long closedAt = closeCondemned(1, 1, 0);

    ask(7, 6, x, x + 1);
    assertRefused(1, new SweepStep.Seal(closedAt), Reason.ENDED);
    ledger.crashAndRestart();
    assertRefused(2, new SweepStep.Condemn(1, 1, IdSet.of(x)), Reason.AWAITS_APPROVAL);

    ledger.ask(new LedgerCalls.Submit(new LedgerRecord.WithdrawQuestion(7, IdSet.of(x))));
    condemn(2, 1, x);
    assertRefused(3, new SweepStep.Condemn(1, 1, IdSet.of(x + 1)), Reason.AWAITS_APPROVAL);
  }

  @Test
  void aSetThatWasFoundUnderAnEarlierLimitIsNotClosed() {
    order(new Order.SetSweepLimit(5));
    long setAt = ledger.ask(new LimitCalls.GetTerms(0)).limitSetAt();
    condemn(1, 1, x);

    assertRefused(1, new SweepStep.Close(1, setAt - 1, handover(0)), Reason.AWAITS_APPROVAL);
    accepted(1, new SweepStep.Close(1, setAt, handover(0)));
  }

  @Test
  void aStatusCostsNoMoreForEachQuestionAsTheyGrow() {
    order(new Order.SetSweepLimit(1));

    long few = bytesForAStatusWith(0, 500);
    long many = bytesForAStatusWith(500, 4_000);

    assertThat(many).as("bytes allocated").isLessThan(8 * few);
    Status status = ledger.ask(new Status.Get());
    assertThat(status.sweeps()).hasSize(4_000);
    assertThat(status.blockers())
        .hasSizeLessThan(30)
        .contains("3992 more sweeps wait for approval");
  }

  /** The simulated world has one thread. The least of some tries leaves out the member's saves. */
  private long bytesForAStatusWith(int earlier, int questions) {
    for (int i = earlier; i < questions; i++) {
      ask(10 + i, 2, x + i);
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    for (int i = 0; i < 5; i++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      ledger.ask(new Status.Get());
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }
    return least;
  }

  @Test
  void anApprovalOutlivesARestartAndCoversOnlyItsCommit() {
    order(new Order.SetSweepLimit(1));
    ask(7, 2, x);
    ask(8, 2, x + 2);
    assertRefused(1, new SweepStep.Condemn(1, 1, IdSet.of(x, x + 1)), Reason.AWAITS_APPROVAL);
    assertThat(ledger.ask(new Status.Get()).blockers())
        .anyMatch(blocker -> blocker.contains("waits for approval"));

    order(new Order.Approve(7));
    ledger.crashAndRestart();

    assertRefused(2, new SweepStep.Condemn(1, 1, IdSet.of(x + 2)), Reason.AWAITS_APPROVAL);
    condemn(1, 1, x, x + 1);
    seal(1, closeCondemned(1, 2, 0));
  }

  @Test
  void neitherAClockJumpNorAFrozenLeaderShortensTheWindow() {
    long tid = commit(x);
    ledger.jumpClock(3_600_000);
    ledger.freeze(60_000);
    ledger.world.runFor(1_000);
    ledger.jumpClock(-7_200_000);
    assertThat(commit(x + 1)).isGreaterThan(tid);
    assertThat(ledger.newest().oldestSnapshot()).isLessThan(tid);

    // The floor moves one tick after the window's end, when a gateway has confirmed it.
    ledger.world.runFor(1_200 + 100);
    assertThat(ledger.newest().oldestSnapshot()).isEqualTo(tid);
  }

  @Test
  void aHoldKeepsTheFloorUntilItExpiresAndALongerWindowNeverMovesItBack() {
    order(new Order.Hold("backup", 10_000));
    long tid = commit(x);
    ledger.world.runFor(9_000);
    assertThat(ledger.newest().oldestSnapshot()).isLessThan(tid);
    assertThat(ledger.ask(new Status.Get()).blockers())
        .anyMatch(blocker -> blocker.contains("backup"));

    ledger.world.runFor(1_500);
    assertThat(ledger.newest().oldestSnapshot()).isEqualTo(tid);
    order(new Order.SetGrace(3_600_000));
    ledger.world.runFor(500);
    assertThat(ledger.newest().oldestSnapshot()).isEqualTo(tid);
  }

  @Test
  void theSmallestHeapBoundsWhatACommitWritesAndWhatItReplaces() {
    Member store = new Member("store-1", Role.STORE, "store", "");
    var heap = new Heartbeat.Counter(CommitMemory.HEAP_COUNTER, (80 + 18 * 2) << 20);
    ledger.ask(
        LedgerCalls.Heartbeats.of(
            List.of(
                new Heartbeat(
                    store, 1, 1, false, Heartbeat.Space.AMPLE, 0, List.of(), List.of(heap)))));
    ledger.world.runFor(2 * Heartbeat.INTERVAL_MS);
    int most = (2 << 20) - 200;
    long[] none = {};

    assertThat(ledger.ask(propose(Write.creating(x, none, new byte[most + 1]))))
        .isInstanceOfSatisfying(
            CommitCalls.TooLarge.class, it -> assertThat(it.reason()).contains("store-1"));
    assertThat(ledger.ask(propose(Write.replacing(x, new long[most / 8 + 1], none, new byte[0]))))
        .isInstanceOf(CommitCalls.TooLarge.class);
    assertThat(ledger.ask(propose(Write.replacing(x, new long[most / 8], none, new byte[most]))))
        .isInstanceOf(Committed.class);
  }

  @Test
  void commitsSlowDownBeforeTheirRequestIdsFillAMembersHeapAndNeverStop() {
    long heapBytes = 200_000;
    Member member = new Member("ledger-1", Role.LEDGER, "ledger", "");
    var heap = new Heartbeat.Counter(CommitMemory.HEAP_COUNTER, heapBytes);
    ledger.ask(
        LedgerCalls.Heartbeats.of(
            List.of(
                new Heartbeat(
                    member, 1, 1, false, Heartbeat.Space.AMPLE, 0, List.of(), List.of(heap)))));
    ledger.world.runFor(2 * Heartbeat.INTERVAL_MS);

    long most = heapBytes / 4 / 12;
    long began = ledger.world.millis();
    long taken = 0;
    while (taken <= most && ledger.world.millis() < began + 200_000) {
      assertThat(ledger.ask(write(x))).isInstanceOf(Committed.class);
      taken++;
    }

    assertThat(taken).isBetween(most / 2, most);
  }

  @Test
  void aRunningMemberThatAppliesNothingShowsInTheErasureLag() {
    ledger.world.runFor(60_000);
    long before = ledger.ask(new Status.Get()).erasureLagMs();
    Member member = new Member("ledger-2", Role.LEDGER, "other", "");
    var stuck = new Heartbeat.Progress(Request.NODE, true, 1, 1, -100_000, -100_000);
    ledger.ask(
        LedgerCalls.Heartbeats.of(
            List.of(
                new Heartbeat(
                    member, 1, 1, false, Heartbeat.Space.AMPLE, 0, List.of(stuck), List.of()))));

    assertThat(ledger.ask(new Status.Get()).erasureLagMs()).isGreaterThan(before + 90_000);
  }

  private Propose write(long id, long... refs) {
    return propose(Write.creating(id, refs, new byte[0]));
  }

  private Propose propose(Write write) {
    Commit commit = new Commit(new RequestKey(++requests, requests, 0), List.of(write));
    long[] ids = {write.id()};
    return new Propose(
        commit,
        ledger.newest().position(),
        ledger.newest().term(),
        ids,
        new long[] {0},
        write.refs(),
        true);
  }

  private long commit(long id) {
    return ((Committed) ledger.ask(write(id))).tid();
  }

  private void order(Order order) {
    var ticket = new Order.Ticket(ledger.newest().position(), ++requests);
    assertThat(ledger.ask(new Order.Give(ticket, true, order)))
        .isInstanceOf(Order.CarriedOut.class);
  }

  /** Closes a set that is due. */
  private long close(long sweep, long... ids) {
    condemn(sweep, 1, ids);
    return accepted(sweep, new SweepStep.Close(ids.length, 1, handover(0)));
  }

  private long closeCondemned(long sweep, long objects, long approval) {
    return accepted(sweep, new SweepStep.Close(objects, Long.MAX_VALUE, handover(approval)));
  }

  private void ask(long commit, long objects, long... tops) {
    ledger.ask(
        new LimitCalls.Ask(new LedgerRecord.AskApproval(commit, objects, IdSet.of(tops), 0)));
  }

  private static SweepRecord.Handover handover(long approval) {
    return new SweepRecord.Handover(0, approval, new IdSet(), List.of());
  }

  private long seal(long sweep, long after) {
    return accepted(sweep, new SweepStep.Seal(after));
  }

  private void condemn(long sweep, long horizon, long... ids) {
    accepted(sweep, new SweepStep.Condemn(sweep, horizon, IdSet.of(ids)));
  }

  private long accepted(long sweep, SweepStep.Step step) {
    Outcome outcome = ledger.ask(new SweepStep(sweep, step));
    assertThat(outcome).isInstanceOf(Outcome.Accepted.class);
    return ((Outcome.Accepted) outcome).tid();
  }

  private void assertRefused(long sweep, SweepStep.Step step, Reason reason) {
    assertThat(ledger.ask(new SweepStep(sweep, step))).isEqualTo(new Outcome.Refused(reason));
  }
}
