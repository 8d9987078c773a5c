package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.gateway.Refusal;
import winnow.gateway.rescue.RescueCheck;
import winnow.gateway.rescue.RescueCheck.Kept;
import winnow.gateway.rescue.RescueCheck.LeftBehind;
import winnow.gateway.rescue.RescueCheck.NotKnown;
import winnow.gateway.rescue.RescueCheck.Unreached;
import winnow.gateway.rescue.RescueCheck.Verdict;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Unavailable;
import winnow.simulator.story.Story;

/** A rescue is called a success only if the root reaches all that it was meant to bring back. */
class RescueCheckStoriesTest extends RescueStories {
  RescueCheckStoriesTest() {
    story.order(new Order.Pause("accident"));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_200})
  void theLastOfManyParentsIsLookedAtToo(int count) {
    long[] folder = story.folder(count, 1);
    long[] parents = Arrays.copyOfRange(folder, 1, folder.length);
    long last = parents[count - 1];
    long tag = story.child(ROOT);
    story.commit(draft -> Arrays.stream(parents).forEach(id -> draft.link(id, tag)));
    long tid = story.commit(draft -> Arrays.stream(parents).forEach(id -> draft.unlink(id, tag)));
    story.unlink(folder[0], last);

    assertThat(undoAndCheck(tid, true)).isEqualTo(new Unreached(last));
    assertThat(undoAndCheck(tid, true)).as("run again").isEqualTo(new Unreached(last));

    story.link(folder[0], last);
    assertThat(undoAndCheck(tid, true)).isEqualTo(new Kept());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatALaterCommitDroppedInsideTheTrashIsLeftBehindAlsoPastTheWindow(boolean linksOnly) {
    long[] folder = story.folder(3, 16);
    long outer = story.unlink(ROOT, folder[0]);
    story.unlink(folder[0], folder[2]);
    story.world.runFor(10 * Story.GRACE_MS);

    assertThat(undoAndCheck(outer, linksOnly)).isEqualTo(new LeftBehind(outer, 1, folder[2]));

    long made = story.ask(story.client.relinkCommit(ticket(), outer, ROOT));
    assertThat(check(it -> it.ofRelinkedCommit(outer, made))).isEqualTo(new Kept());
    assertThat(story.oracle.graph().orphans()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatTheUndoneCommitCreatedIsNotMissedAndHidesNothing(boolean dropsLater) {
    story.order(new Order.SetGrace(600_000));
    long unlinked = story.newId();
    long[] folder = story.folder(3, 16);
    long tid = story.commit(draft -> draft.unlink(ROOT, folder[0]).create(unlinked));
    if (dropsLater) {
      story.unlink(folder[0], folder[2]);
    }

    Verdict expected = dropsLater ? new LeftBehind(tid, 1, folder[2]) : new Kept();
    assertThat(undoAndCheck(tid, false)).isEqualTo(expected);
  }

  @Test
  void anUndoDoesNotVouchForAnUploadThatWasNeverLinked() {
    story.order(new Order.SetGrace(600_000));
    long upload = story.newId();
    long tid = story.commit(draft -> draft.create(upload));

    assertThat(check(it -> it.ofUndo(new Api.Undo(tid, false, false), tid)))
        .isEqualTo(new LeftBehind(tid, 1, upload));
  }

  @Test
  void aReferenceThatIsPutBackInsideTheTrashKeepsNothing() {
    story.order(new Order.SetGrace(600_000));
    long[] folder = story.folder(3, 16);
    long outer = story.unlink(ROOT, folder[0]);
    long inner = story.unlink(folder[0], folder[2]);

    assertThat(undoAndCheck(inner, false)).isEqualTo(new Unreached(folder[0]));
    assertThat(undoAndCheck(outer, false)).isEqualTo(new Kept());
  }

  @Test
  void orphansWhoseCommitARebuildHasForgottenAreNotDenied() {
    long[] folder = story.folder(3, 16);
    AtomicLong detach = new AtomicLong();
    story.forgetInARebuild(() -> detach.set(story.unlink(ROOT, folder[0])));
    long tid = detach.get();

    Refusal refusal =
        refusal(
            () -> story.ask(story.client.relinkCommit(ticket(), tid, ROOT)), Refusal.Code.INVALID);
    assertThat(refusal).hasMessageContaining("cannot tell");
    assertThat(check(it -> it.ofRelinkedCommit(tid, tid))).isInstanceOf(NotKnown.class);

    long mark = story.ask(() -> story.client.explain(folder[0])).mark();
    assertThat(refusal).hasMessageContaining("under " + mark);
    long made = story.ask(story.client.relinkCommit(ticket(), mark, ROOT));
    assertThat(check(it -> it.ofRelinkedCommit(mark, made))).isEqualTo(new Kept());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rescues-reported-a-false-success.md",
      withExceptions = AssertionError.class)
  void whatIsLeftBehindNamesTheCommitThatDroppedIt() {
    long[] folder = story.folder(3, 16);
    long outer = story.unlink(ROOT, folder[0]);
    long inner = story.unlink(folder[0], folder[2]);

    undoAndCheck(outer, true);

    assertThat(story.ask(() -> story.client.explain(folder[2])).detachedBy()).isEqualTo(inner);
  }

  @Test
  void withoutCollectorsThereIsNoVerdictUntilTheyAreBack() {
    long[] folder = story.folder(3, 16);
    long tid = story.unlink(ROOT, folder[0]);
    stopCollectors();
    long made = undo(tid, true).tid();
    Function<RescueCheck, Verdict> question = it -> it.ofUndo(new Api.Undo(tid, true, false), made);

    assertThatThrownBy(
            () -> story.rest.within("an answer", () -> story.client.checkRescue(question)))
        .isInstanceOfAny(Refusal.class, Unavailable.class);

    story.restart(story.fleet.nodes(Role.COLLECTOR));
    assertThat(check(question)).isEqualTo(new Kept());
  }

  private Verdict undoAndCheck(long tid, boolean linksOnly) {
    long made = undo(tid, linksOnly).tid();
    return check(it -> it.ofUndo(new Api.Undo(tid, linksOnly, false), made));
  }
}
