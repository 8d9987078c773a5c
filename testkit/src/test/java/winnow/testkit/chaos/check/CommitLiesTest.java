package winnow.testkit.chaos.check;

import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.DETACH;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.body;
import static winnow.testkit.chaos.check.Story.present;
import static winnow.testkit.chaos.check.Story.request;
import static winnow.testkit.chaos.check.Story.write;
import static winnow.v1.Failure.Error.CONFLICT;
import static winnow.v1.Failure.Error.INVALID;
import static winnow.v1.Failure.Error.UNAVAILABLE;

import org.junit.jupiter.api.Test;
import winnow.v1.Check;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;

/** Promise 3: commits last, in order, and take effect once. */
class CommitLiesTest {
  @Test
  void anAcknowledgedCommitIsLost() {
    catches(
        Promise.READS_EXACT,
        lie -> new Story().read(NEWEST, 20, lie ? present(1, 10, 2) : present(1, 20)));
  }

  @Test
  void aBodyIsDamaged() {
    catches(
        Promise.READS_EXACT,
        lie ->
            new Story()
                .read(10, 10, present(3, 10).toBuilder().setData(body(lie ? "b" : "a")).build()));
  }

  @Test
  void anUnansweredCommitMayShowButARefusedOneMayNot() {
    catches(
        Promise.READS_EXACT,
        lie ->
            new Story()
                .refuse(request("edit", write(1, 20)), lie ? CONFLICT : UNAVAILABLE)
                .read(NEWEST, 30, present(1, 30)));
  }

  @Test
  void theNewestStateIsStale() {
    catches(Promise.READS_FRESH, lie -> new Story().read(lie ? NEWEST : 10, 10, present(1, 10, 2)));
  }

  @Test
  void aLaterCommitGetsAnEarlierTid() {
    catches(
        Promise.TID_ORDER, lie -> new Story().commit(request("edit", write(3, 10)), lie ? 15 : 30));
  }

  @Test
  void aStaleWriteIsAccepted() {
    catches(
        Promise.SERIAL, lie -> new Story().commit(request("edit", write(1, lie ? 10 : 20)), 30));
  }

  @Test
  void aStaleCheckIsAccepted() {
    catches(
        Promise.SERIAL,
        lie ->
            new Story()
                .commit(
                    request("edit", write(3, 10)).toBuilder()
                        .addChecks(Check.newBuilder().setId(1).setVersion(lie ? 10 : 20))
                        .build(),
                    30));
  }

  @Test
  void aRepeatCommitsAgainOrIsRefused() {
    catches(Promise.AT_MOST_ONCE, lie -> new Story().commit(DETACH, lie ? 30 : 20));
    catches(Promise.AT_MOST_ONCE, lie -> new Story().refuse(DETACH, lie ? CONFLICT : UNAVAILABLE));
  }

  @Test
  void aRequestIdIsAcceptedWithOtherContent() {
    var other = request(DETACH.getRequestId(), write(3, 10));
    catches(
        Promise.AT_MOST_ONCE,
        lie -> lie ? new Story().commit(other, 20) : new Story().refuse(other, INVALID));
  }

  @Test
  void aConflictHasNoCause() {
    catches(
        Promise.REFUSALS_JUSTIFIED,
        lie -> new Story().refuse(request("edit", write(1, lie ? 20 : 10)), CONFLICT, 1));
  }

  @Test
  void anIdIsHandedOutTwice() {
    var ten = IdsRequest.newBuilder().setCount(10).build();
    var block = IdsReply.newBuilder().setCount(10);
    catches(
        Promise.IDS_UNIQUE,
        lie ->
            new Story()
                .call(ten, block.setFirst(100).build())
                .call(ten, block.setFirst(lie ? 91 : 90).build()));
  }

  @Test
  void theIndexMissesAnAdditionOrARemoval() {
    var ofTwo = ReferrersRequest.newBuilder().setId(2).build();
    catches(
        Promise.ANALYSED_ONCE,
        lie ->
            new Story()
                .call(ofTwo, ReferrersReply.newBuilder().setAnalysedTid(lie ? 10 : 20).build()));
    catches(
        Promise.ANALYSED_ONCE,
        lie ->
            new Story()
                .call(
                    ofTwo,
                    ReferrersReply.newBuilder()
                        .setAnalysedTid(lie ? 20 : 10)
                        .addReferrers(1)
                        .build()));
  }

  @Test
  void theOldVersionDoesNotSettleAWriteThatKeepsItsBody() {
    catches(
        Promise.READS_EXACT,
        lie ->
            new Story()
                .refuse(request("relink", write(1, 20, 2)), UNAVAILABLE)
                .read(NEWEST, 20, present(1, 20))
                .read(NEWEST, 30, present(1, 30, lie ? 3 : 2)));
  }
}
