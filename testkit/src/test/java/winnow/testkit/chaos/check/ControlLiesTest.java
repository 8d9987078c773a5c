package winnow.testkit.chaos.check;

import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.healthy;
import static winnow.testkit.chaos.check.Story.reclaimed;
import static winnow.v1.Failure.Error.SNAPSHOT_TOO_OLD;
import static winnow.v1.Failure.Error.UNAVAILABLE;

import com.google.protobuf.Message;
import org.junit.jupiter.api.Test;
import winnow.v1.AddHoldRequest;
import winnow.v1.PauseRequest;
import winnow.v1.ReadRequest;
import winnow.v1.ResumeRequest;
import winnow.v1.SetGraceRequest;

/** A pause, a hold and a longer window last, and keep what they should. */
class ControlLiesTest {
  private static final Message PAUSE = PauseRequest.newBuilder().setReason("why").build();
  private static final Message RESUME = ResumeRequest.getDefaultInstance();
  private static final Message HOLD_30_S =
      AddHoldRequest.newBuilder().setName("h").setLifetimeMs(30_000).build();
  private static final Message GRACE_20_S = SetGraceRequest.newBuilder().setGraceMs(20_000).build();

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
}
