package winnow.testkit.chaos.check;

import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.present;
import static winnow.testkit.chaos.check.Story.reclaimed;
import static winnow.testkit.chaos.check.Story.request;
import static winnow.testkit.chaos.check.Story.write;
import static winnow.v1.Failure.Error.DANGLING_REFERENCE;
import static winnow.v1.Failure.Error.SNAPSHOT_TOO_OLD;

import org.junit.jupiter.api.Test;
import winnow.v1.ReadRequest;

/** Promises 1 and 2: what the window covers stays, and what has gone cannot be linked. */
class SafetyLiesTest {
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
}
