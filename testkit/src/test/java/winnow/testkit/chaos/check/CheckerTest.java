package winnow.testkit.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.testkit.chaos.check.Story.DETACH;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.body;
import static winnow.testkit.chaos.check.Story.healthy;
import static winnow.testkit.chaos.check.Story.last;
import static winnow.testkit.chaos.check.Story.present;
import static winnow.testkit.chaos.check.Story.reclaimed;
import static winnow.testkit.chaos.check.Story.request;
import static winnow.testkit.chaos.check.Story.write;
import static winnow.v1.ExplainReply.Fate.ABSENT;
import static winnow.v1.ExplainReply.Fate.DETACHED;
import static winnow.v1.ExplainReply.Fate.REACHABLE;
import static winnow.v1.ExplainReply.Fate.RECLAIMED;
import static winnow.v1.Failure.Error.CONFLICT;
import static winnow.v1.Failure.Error.DANGLING_REFERENCE;
import static winnow.v1.Failure.Error.ERROR_UNSPECIFIED;
import static winnow.v1.Failure.Error.INVALID;
import static winnow.v1.Failure.Error.SNAPSHOT_TOO_OLD;
import static winnow.v1.Failure.Error.UNAVAILABLE;

import com.google.protobuf.Message;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.AddHoldRequest;
import winnow.v1.AuditReply;
import winnow.v1.Check;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.PauseRequest;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;
import winnow.v1.ResumeRequest;
import winnow.v1.SetGraceRequest;

/** Each test tells one story twice: as a sound database would, and with a violation planted. */
class CheckerTest {
  private static final Message PAUSE = PauseRequest.newBuilder().setReason("why").build();
  private static final Message RESUME = ResumeRequest.getDefaultInstance();
  private static final Message HOLD_30_S =
      AddHoldRequest.newBuilder().setName("h").setLifetimeMs(30_000).build();
  private static final Message GRACE_20_S = SetGraceRequest.newBuilder().setGraceMs(20_000).build();

  @Test
  void aSoundRunBreaksNothing() {
    assertThat(new Story().end(2, reclaimed(3)).check().broken()).isEmpty();
  }

  @Test
  void aRecordWithNoLastLookDoesNotPass() {
    assertThat(new Story().check().broken())
        .contains(Promise.NOTHING_SKIPPED, Promise.COUNTED_ONCE);
  }

  @Test
  void reclaimedInsideTheWindow() {
    catches(
        Promise.KEPT_IN_WINDOW,
        lie -> new Story().after(lie ? 4 : 5).read(NEWEST, 20, reclaimed(3)));
  }

  @Test
  void reclaimedWhileReachable() {
    catches(
        Promise.KEPT_IN_WINDOW,
        lie -> new Story().after(60).read(NEWEST, 20, reclaimed(lie ? 1 : 2)));
  }

  @Test
  void reclaimedThoughAnOrphanAboveItWasUsed() {
    catches(
        Promise.KEPT_IN_WINDOW,
        lie ->
            new Story()
                .after(3)
                .commit(request("use", write(2, 10, 3)), 30)
                .after(lie ? 3 : 5)
                .read(NEWEST, 30, reclaimed(3)));
  }

  @Test
  void refusedAsDanglingInsideTheWindow() {
    catches(
        Promise.KEPT_IN_WINDOW,
        lie ->
            new Story()
                .after(lie ? 4 : 5)
                .refuse(request("undo", write(1, 20, 2)), DANGLING_REFERENCE, 2));
  }

  @Test
  void aSurvivorRefersToTheDead() {
    catches(
        Promise.WHOLE_BELOW,
        lie ->
            new Story()
                .after(6)
                .read(NEWEST, 20, lie ? present(2, 10, 3) : reclaimed(2), reclaimed(3)));
  }

  @Test
  void aSnapshotExpiresEarly() {
    catches(
        Promise.SNAPSHOT_READABLE,
        lie ->
            new Story()
                .after(lie ? 4 : 5)
                .refuse(ReadRequest.newBuilder().setAt(10).addIds(1).build(), SNAPSHOT_TOO_OLD));
  }

  @Test
  void aLinkToAReclaimedObjectIsAccepted() {
    var link = request("link", write(1, 20, 2));
    catches(
        Promise.DEAD_REFUSED,
        lie -> {
          Story story = new Story().after(6).read(NEWEST, 20, reclaimed(2));
          return lie ? story.commit(link, 30) : story.refuse(link, DANGLING_REFERENCE, 2);
        });
  }

  @Test
  void aLinkToAnUncreatedObjectIsAccepted() {
    catches(
        Promise.DEAD_REFUSED,
        lie -> new Story().commit(request("link", write(1, 20, lie ? 9 : 2)), 30));
  }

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
  void reclaimedInAPause() {
    catches(
        Promise.CONTROLS_OBEYED,
        lie -> {
          Story paused = new Story().done(PAUSE).after(60);
          return (lie ? paused : paused.done(RESUME)).read(NEWEST, 20, reclaimed(3));
        });
  }

  @Test
  void theCountRisesInAPause() {
    var paused = healthy(20).setPauseReason("why");
    catches(
        Promise.CONTROLS_OBEYED,
        lie ->
            new Story()
                .after(6)
                .done(PAUSE)
                .status(paused)
                .status(paused.clone().setObjectsReclaimed(lie ? 2 : 0)));
  }

  @Test
  void anUnansweredResumeMayLiftALaterPauseButNotForEver() {
    catches(
        Promise.CONTROLS_LAST,
        lie ->
            new Story()
                .refuse(RESUME, UNAVAILABLE)
                .after(lie ? 130 : 100)
                .done(PAUSE)
                .status(healthy(20)));
  }

  @Test
  void aPauseComesBack() {
    catches(
        Promise.CONTROLS_LAST,
        lie ->
            new Story()
                .done(PAUSE)
                .done(RESUME)
                .status(healthy(20).setPauseReason(lie ? "why" : "")));
  }

  @Test
  void reclaimedUnderAHold() {
    catches(
        Promise.CONTROLS_OBEYED,
        lie -> new Story().done(HOLD_30_S).after(lie ? 29 : 31).read(NEWEST, 20, reclaimed(3)));
  }

  @Test
  void aHoldKeepsOnlyWhatTheWindowStillCovered() {
    catches(
        Promise.CONTROLS_OBEYED,
        lie ->
            new Story().after(lie ? 4 : 6).done(HOLD_30_S).after(9).read(NEWEST, 20, reclaimed(3)));
  }

  @Test
  void aHoldKeepsSnapshotsAndAPauseDoesNot() {
    catches(
        Promise.CONTROLS_OBEYED,
        lie ->
            new Story()
                .done(lie ? HOLD_30_S : PAUSE)
                .after(9)
                .refuse(ReadRequest.newBuilder().setAt(10).addIds(1).build(), SNAPSHOT_TOO_OLD));
  }

  @Test
  void aHoldIsForgotten() {
    catches(
        Promise.CONTROLS_LAST,
        lie -> new Story().done(HOLD_30_S).after(lie ? 29 : 31).status(healthy(20)));
  }

  @Test
  void aLongerWindowIsIgnoredOrForgotten() {
    catches(
        Promise.CONTROLS_OBEYED,
        lie -> new Story().done(GRACE_20_S).after(lie ? 19 : 20).read(NEWEST, 20, reclaimed(3)));
    catches(
        Promise.CONTROLS_LAST,
        lie -> new Story().done(GRACE_20_S).status(healthy(20).setGraceMs(lie ? 5000 : 20_000)));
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

  @Test
  void theJavaClientGivesUpEarlyOrOnAWorkingCluster() {
    catches(Promise.CLIENT_CARRIES_ON, lie -> new Story().javaClientGivesUp(lie ? 10 : 60, false));
    catches(Promise.CLIENT_CARRIES_ON, lie -> new Story().javaClientGivesUp(60, lie));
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

  @Test
  void anExplanationHasTheWrongFate() {
    catches(
        Promise.EXPLAINS_TRULY, lie -> new Story().explain(1, lie ? DETACHED : REACHABLE, 0, 1));
    catches(
        Promise.EXPLAINS_TRULY, lie -> new Story().explain(3, lie ? REACHABLE : DETACHED, 2, 3));
    catches(Promise.EXPLAINS_TRULY, lie -> new Story().explain(lie ? 3 : 9, ABSENT));
    catches(Promise.EXPLAINS_TRULY, lie -> new Story().explain(9, lie ? RECLAIMED : ABSENT));
    catches(Promise.KEPT_IN_WINDOW, lie -> new Story().after(lie ? 4 : 5).explain(3, RECLAIMED));
    catches(
        Promise.EXPLAINS_TRULY,
        lie ->
            new Story()
                .after(6)
                .read(NEWEST, 20, reclaimed(3))
                .explain(3, lie ? DETACHED : RECLAIMED, 2, 3));
  }

  @Test
  void anExplanationUsesAReferenceThatWasDroppedBeforeItBegan() {
    catches(
        Promise.EXPLAINS_TRULY,
        lie -> new Story().explain(3, REACHABLE, 0, 1, 2, 3).begunBefore(lie ? 0 : 1));
  }

  @Test
  void anExplanationLosesAnObjectThatMovesMeanwhile() {
    catches(
        Promise.EXPLAINS_TRULY,
        lie ->
            new Story()
                .commit(request("undo", write(1, 20, 2)), 30)
                .commit(request("move", write(1, 30), write(0, 10, 1, lie ? 2 : 3)), 40)
                .explain(2, DETACHED, 2)
                .begunBefore(1));
  }

  @Test
  void aPreviewCountsWhatIsNoOrphan() {
    catches(Promise.PREVIEWS_TRULY, lie -> new Story().preview(lie ? 1 : 3, 1));
    catches(Promise.PREVIEWS_TRULY, lie -> new Story().preview(lie ? 9 : 3, 1));
    catches(
        Promise.PREVIEWS_TRULY,
        lie -> new Story().commit(request("share", write(1, 20, 3)), 30).preview(2, lie ? 2 : 1));
    catches(
        Promise.PREVIEWS_TRULY,
        lie ->
            new Story()
                .after(6)
                .read(NEWEST, 20, reclaimed(2))
                .preview(2, 1)
                .begunBefore(lie ? 0 : 1));
  }

  @Test
  void anExportIsNotOneFreshSnapshot() {
    var root = present(0, 10, 1);
    var one = present(1, 20);
    var oldOne = present(1, 10, 2);
    var two = present(2, 10, 3);
    var three = present(3, 10);
    var otherBody = three.toBuilder().setData(body("b")).build();
    List<UnaryOperator<Story>> flawed =
        List.of(
            story -> story.export(20, 4, root, oldOne, two, three),
            story -> story.export(20, 4, root, one, two, otherBody),
            story -> story.export(20, 4, root, one, three),
            story -> story.export(10, 4, root, oldOne, two, three),
            story -> story.export(20, 3, root, one, two, three),
            story -> story.export(20, 4, root, one, two, reclaimed(3)),
            story -> story.export(20, 4, root, one, two, three, reclaimed(9)),
            story -> story.read(NEWEST, 20, reclaimed(2)).export(20, 4, root, one, two, three));
    for (UnaryOperator<Story> flaw : flawed) {
      catches(
          Promise.EXPORT_IS_A_SNAPSHOT,
          lie ->
              lie
                  ? flaw.apply(new Story().after(6))
                  : new Story().export(20, 4, root, one, two, three));
    }
    catches(
        Promise.KEPT_IN_WINDOW,
        lie -> new Story().after(lie ? 4 : 5).export(20, 4, root, one, reclaimed(2), reclaimed(3)));
  }

  @Test
  void aReplyThatBreaksTheJsonMappingHasNoCause() {
    var read = ReadRequest.newBuilder().addIds(1).build();
    catches(
        Promise.SNAPSHOT_READABLE,
        lie -> new Story().refuse(read, lie ? ERROR_UNSPECIFIED : UNAVAILABLE));
    catches(
        Promise.REFUSALS_JUSTIFIED,
        lie ->
            new Story().refuse(request("late", write(1, 10)), lie ? ERROR_UNSPECIFIED : CONFLICT));
  }

  @Test
  void theClusterDoesNotRecover() {
    catches(
        Promise.RECOVERS,
        lie ->
            new Story()
                .note(Entry.Kind.FAULT)
                .note(Entry.Kind.REPAIRED)
                .note(lie ? Entry.Kind.NOT_RECOVERED : Entry.Kind.RECOVERED));
  }

  /**
   * These stories stop short of a last look, so the sound one is judged without the promises of
   * one.
   */
  private static void catches(Promise promise, Function<Boolean, Story> story) {
    List<Promise> needAnEnd =
        List.of(
            Promise.NOTHING_SKIPPED,
            Promise.COUNTED_ONCE,
            Promise.AUDITS_CLEAN,
            Promise.SPACE_RETURNED);
    assertThat(story.apply(false).check().broken()).isSubsetOf(needAnEnd).doesNotContain(promise);
    assertThat(story.apply(true).check().broken()).contains(promise);
  }
}
