package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static winnow.simulator.story.Story.ROOT;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.gateway.Refusal;
import winnow.gateway.Rescues;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.oracle.Life;

/** An object that holds exactly what a commit left is not in the way of that commit's undo. */
class NewestFirstStoriesTest extends RescueStories {
  /** The wait lets the versions go that the first undos replaced, which a wide list shares. */
  @ParameterizedTest
  @CsvSource({"5, 0", "5, 30000", "400, 0", "400, 30000"})
  void deletesFromOneFolderAreUndoneNewestFirst(int width, long waitMs) {
    story.ask(() -> story.client.declare(true));
    long[] folder = story.folder(width, 16);
    Life.Version before = newest(folder[0]);
    story.order(new Order.Pause("accident"));
    List<Long> deletes =
        List.of(
            story.unlink(folder[0], folder[width]),
            story.unlink(folder[0], folder[1]),
            story.unlink(folder[0], folder[width / 2]));

    for (long tid : deletes.reversed()) {
      story.world.runFor(waitMs);
      undo(tid, false);
    }
    assertThat(newest(folder[0]).refs()).isEqualTo(before.refs());
    assertThat(newest(folder[0]).body()).isEqualTo(before.body());
  }

  /** As when an insert splits a B-tree's bucket, and the next one goes into the new half. */
  @Test
  void soAreCommitsThatWroteWhatAnEarlierOneCreated() {
    story.order(new Order.SetGrace(60_000));
    long bucket = story.child(ROOT);
    long split = newest(bucket).tid();
    story.child(bucket);

    undo(newest(bucket).tid(), false);
    undo(split, false);
    assertThat(newest(ROOT).refs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000})
  void theSameBodyWithAnotherOrderIsInTheWay(long waitMs) {
    long[] folder = story.folder(400, 16);
    story.order(new Order.Pause("accident"));
    long tid = story.commit(0, draft -> draft.unlink(folder[0], folder[1]));
    undo(story.commit(0, draft -> draft.unlink(folder[0], folder[2])), false);
    story.commit(0, draft -> Collections.swap(draft.write(folder[0]), 200, 201));
    story.world.runFor(waitMs);

    assertThat(refusal(() -> undo(tid, false), Refusal.Code.CONFLICT).ids())
        .containsExactly(folder[0]);
  }

  @Test
  void aLateCopyDoesNotTakeBackTheSameDeleteMadeAgain() {
    story.order(new Order.SetGrace(60_000));
    long document = story.child(ROOT);
    long tid = story.commit(0, draft -> draft.unlink(ROOT, document));
    Supplier<Api.Undone> late = story.client.undo(ticket(), tid, false);
    undo(tid, false);
    story.commit(0, draft -> draft.unlink(ROOT, document).write(document));

    refusal(() -> story.ask(late), Refusal.Code.CONFLICT);
  }

  @Test
  void norDoesARepeatThatHasNoTicket() {
    story.order(new Order.SetGrace(60_000));
    long document = story.child(ROOT);
    long tid = story.commit(0, draft -> draft.unlink(ROOT, document));
    undo(tid, false);
    story.commit(0, draft -> draft.unlink(ROOT, document).write(document));
    story.world.runFor(20_000);

    var repeat = new Api.Undo(tid, false, false);
    refusal(
        () ->
            story.ask(
                () -> story.client.unjudged(it -> new Rescues(it).undo(Optional.empty(), repeat))),
        Refusal.Code.CONFLICT);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/newest-first-was-refused.md",
      withExceptions = AssertionError.class)
  void aDeleteIsUndoneLongAfterAPlainSaveThatFollowedItWas() {
    long[] folder = story.folder(5, 16);
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(folder[0], folder[1]);
    undo(story.commit(draft -> draft.write(folder[0])), false);
    story.world.runFor(30_000);

    assertThatNoException().isThrownBy(() -> undo(tid, false));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/newest-first-was-refused.md",
      withExceptions = AssertionError.class)
  void soIsOneFromAWideListWhoseBodyHoldsNoIds() {
    long[] folder = story.folder(400, 16);
    story.order(new Order.Pause("accident"));
    long tid = story.unlink(folder[0], folder[1]);
    undo(story.unlink(folder[0], folder[200]), false);
    story.world.runFor(30_000);

    assertThatNoException().isThrownBy(() -> undo(tid, false));
  }
}
