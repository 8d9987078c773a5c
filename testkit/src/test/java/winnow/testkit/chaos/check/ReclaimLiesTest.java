package winnow.testkit.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.healthy;
import static winnow.testkit.chaos.check.Story.last;
import static winnow.testkit.chaos.check.Story.present;
import static winnow.testkit.chaos.check.Story.reclaimed;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.v1.AuditReply;

/** Promises 4 and 5: each orphan goes once, for good, and in time. */
class ReclaimLiesTest {
  @Test
  void aReclaimedObjectComesBack() {
    catches(
        Promise.STAYS_RECLAIMED,
        lie ->
            new Story()
                .after(6)
                .read(NEWEST, 20, reclaimed(3))
                .read(NEWEST, 20, lie ? present(3, 10) : reclaimed(3)));
  }

  @Test
  void anOrphanIsSkipped() {
    assertThat(new Story().end(2, present(3, 10)).check().broken())
        .containsExactly(Promise.NOTHING_SKIPPED);
  }

  @Test
  void anObjectIsCountedTwiceOrNotAtAll() {
    assertThat(new Story().end(3, reclaimed(3)).check().broken())
        .containsExactly(Promise.COUNTED_ONCE);
    assertThat(new Story().end(1, reclaimed(3)).check().broken())
        .containsExactly(Promise.COUNTED_ONCE);
  }

  @Test
  void theJudgeMiscountsTheLiving() {
    var status = last(6, 6, 6).setReachableObjects(3);
    assertThat(new Story().end(2, reclaimed(3)).status(status).check().broken())
        .containsExactly(Promise.JUDGED_EXACTLY);
  }

  @Test
  void aStoreKeepsADeadObjectAnOldVersionOrTheirSpace() {
    for (var status : List.of(last(7, 6, 6), last(6, 7, 7), last(6, 6, 1 << 30))) {
      assertThat(new Story().end(2, reclaimed(3)).status(status).check().broken())
          .containsExactly(Promise.SPACE_RETURNED);
    }
  }

  @Test
  void theAnalysedTidGoesBackWithNoRebuild() {
    var back = healthy(20).setAnalysedTid(10);
    catches(
        Promise.NEVER_BACK,
        lie ->
            new Story()
                .status(healthy(20))
                .status(lie ? back : back.clone().addBlockers("the index is being built")));
  }

  @Test
  void anAuditFindsAMismatch() {
    catches(
        Promise.AUDITS_CLEAN,
        lie ->
            new Story()
                .audit(AuditReply.newBuilder().setReachable(2).setIndexMismatches(lie ? 1 : 0)));
  }

  @Test
  void theCollectorLagsInSilence() {
    catches(
        Promise.TIMELY,
        lie ->
            new Story()
                .statusEachSecond(60, healthy(20).setReclaimLagMs(lie ? 0 : 30_000))
                .read(NEWEST, 20, present(3, 10)));
  }

  @Test
  void theStatusClaimsAPromiseThatIsMissed() {
    catches(
        Promise.TIMELY,
        lie ->
            new Story()
                .statusEachSecond(620, healthy(20).setReclaimLagMs(30_000).setPromiseKept(lie))
                .read(NEWEST, 20, present(3, 10)));
  }

  @Test
  void orphansThatNobodyReadsOutlastThePromise() {
    catches(Promise.TIMELY, lie -> new Story().statusEachSecond(lie ? 610 : 600, healthy(20)));
    catches(
        Promise.TIMELY, lie -> new Story().statusEachSecond(610, healthy(20).setPromiseKept(lie)));
    catches(
        Promise.TIMELY,
        lie ->
            new Story()
                .after(6)
                .statusEachSecond(610, healthy(20).setObjectsReclaimed(lie ? 1 : 2)));
  }
}
