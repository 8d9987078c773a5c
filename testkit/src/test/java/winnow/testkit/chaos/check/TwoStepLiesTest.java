package winnow.testkit.chaos.check;

import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.body;
import static winnow.testkit.chaos.check.Story.present;
import static winnow.testkit.chaos.check.Story.reclaimed;
import static winnow.testkit.chaos.check.Story.request;
import static winnow.testkit.chaos.check.Story.write;
import static winnow.v1.Failure.Error.CONFLICT;
import static winnow.v1.Failure.Error.EXPIRED;
import static winnow.v1.Failure.Error.UNAVAILABLE;

import org.junit.jupiter.api.Test;
import winnow.v1.AbortReply;
import winnow.v1.AbortRequest;
import winnow.v1.CommitReply;
import winnow.v1.FinishRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;

/** Commits in two steps. The prepared transaction links the detached object 2 again. */
class TwoStepLiesTest {
  private static final PrepareRequest PREPARE =
      PrepareRequest.newBuilder().setRequestId("two").addWrites(write(1, 20, 2)).build();
  private static final FinishRequest FINISH =
      FinishRequest.newBuilder().setRequestId("two").build();
  private static final AbortRequest ABORT = AbortRequest.newBuilder().setRequestId("two").build();
  private static final CommitReply FINISHED = CommitReply.newBuilder().setTid(30).build();

  @Test
  void aFinishFailsInsideItsLeaseOrForAnotherReason() {
    catches(Promise.FINISH_SUCCEEDS, lie -> prepared().after(lie ? 9 : 10).refuse(FINISH, EXPIRED));
    catches(
        Promise.REFUSALS_JUSTIFIED, lie -> prepared().refuse(FINISH, lie ? CONFLICT : UNAVAILABLE));
  }

  @Test
  void aPrepareWhoseAnswerWasLostExpiresInsideItsLease() {
    var brief = PREPARE.toBuilder().setLeaseMs(3_000).build();
    catches(
        Promise.FINISH_SUCCEEDS,
        lie -> new Story().refuse(brief, UNAVAILABLE).after(lie ? 2 : 3).refuse(brief, EXPIRED));
  }

  @Test
  void whatIsPreparedOrAbortedShows() {
    catches(
        Promise.READS_EXACT,
        lie -> prepared().read(NEWEST, lie ? 30 : 20, lie ? present(1, 30, 2) : present(1, 20)));
    catches(
        Promise.AT_MOST_ONCE,
        lie ->
            prepared()
                .call(FINISH, FINISHED)
                .call(ABORT, AbortReply.newBuilder().setTid(lie ? 0 : 30).build()));
  }

  @Test
  void aPreparedLinkDangles() {
    catches(
        Promise.KEPT_IN_WINDOW,
        lie ->
            prepared()
                .after(6)
                .read(NEWEST, 20, lie ? reclaimed(3) : present(3, 10))
                .call(FINISH, FINISHED));
  }

  @Test
  void aCommitIsRefusedForALockWithoutHavingWaited() {
    var other = request("other", write(1, 20));
    catches(
        Promise.REFUSALS_JUSTIFIED,
        lie -> prepared().refuse(other, UNAVAILABLE).after(lie ? 3 : 4).refuse(other, CONFLICT, 1));
  }

  @Test
  void aConflictShowsAWrongBody() {
    var stale = PREPARE.toBuilder().setWrites(0, write(1, 10)).build();
    catches(
        Promise.READS_EXACT,
        lie ->
            new Story()
                .call(
                    stale,
                    PrepareReply.newBuilder()
                        .addConflicts(present(1, 20).toBuilder().setData(body(lie ? "b" : "a")))
                        .build()));
  }

  private static Story prepared() {
    return new Story().call(PREPARE, PrepareReply.newBuilder().setLeaseMs(10_000).build());
  }
}
