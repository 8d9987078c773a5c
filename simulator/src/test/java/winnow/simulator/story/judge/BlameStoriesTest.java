package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.LedgerRecord;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** Which commit the operator is told to blame for an orphan. */
class BlameStoriesTest extends SweepLimitStories {
  @Test
  void aSharedObjectThatIsReclaimedNamesTheCommitThatCutItOff() {
    long[] tops = folders(2, 3);
    long shared = story.child(tops[0]);
    story.link(tops[1], shared);
    story.unlink(ROOT, tops[0]);
    long last = story.unlink(ROOT, tops[1]);

    story.settle();

    assertThat(story.ask(() -> story.client.explain(shared)).detachment().commit()).isEqualTo(last);
  }

  @Test
  void aSetThatIsReachableForMomentsIsNotNamedAsInUse() {
    long[] folder = story.folder(5, 1);
    for (int i = 0; i < 10; i++) {
      story.unlink(ROOT, folder[0]);
      story.commit(draft -> draft.write(folder[1]));
      story.world.runFor(Story.GRACE_MS * 3 / 4);
      assertThat(story.status().setsKeptByUse()).isZero();
      story.link(ROOT, folder[0]);
    }
  }

  @Test
  void afterAnUndoOnlyWhatWasNeverLinkedOrWasDroppedLaterNamesTheCommit() {
    story.order(new Order.Pause("accident"));
    long[] folder = story.folder(5, 1);
    long stray = story.newId();
    long accident = story.commit(draft -> draft.unlink(ROOT, folder[0]).create(stray));
    story.world.runFor(1_000);
    story.unlink(folder[0], folder[1]);

    story.ask(story.client.undo(story.ask(story.client::newTicket), accident, false));

    assertThat(rows())
        .extracting(Subtree::detachment)
        .extracting(Detachment::top, Detachment::commit, Detachment::cause)
        .containsExactlyInAnyOrder(
            tuple(stray, accident, Cause.NEVER_LINKED), tuple(folder[1], accident, Cause.UNKNOWN));
  }

  @Test
  void afterARebuildNoRowOfAQuestionClaimsToHaveOneTop() {
    story.order(new Order.SetSweepLimit(10));
    assertWaiting(empty(story.folder(300, 1)), 300);

    rebuild();

    assertThat(rows()).hasSizeLessThan(300).extracting(Subtree::tops).containsOnly(0L);
  }

  @Test
  void aRebuildGivesAsManySubtreesTheirOwnRowsAsTheJudgeWould() {
    story.order(new Order.Pause("checking"));
    long[] folder = story.folder(256, 1);

    story.forgetInARebuild(() -> empty(folder));

    assertThat(rows()).hasSize(256).extracting(Subtree::objects).containsOnly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/trash-hid-what-waits.md",
      withExceptions = AssertionError.class)
  void andSoDoesOneMore() {
    story.order(new Order.Pause("checking"));
    long[] folder = story.folder(257, 1);

    story.forgetInARebuild(() -> empty(folder));

    assertThat(rows()).hasSize(257);
  }

  @Test
  void theOldestOfThousandsOfDueTopsKeepsItsCommitThroughARebuild() {
    Story wide = wideStory();
    long oldest = wide.child(ROOT);
    long detach = wide.unlink(ROOT, oldest);
    rebuildBehindThousandsOfTops(wide);

    assertThat(wide.ask(() -> wide.client.explain(oldest)).detachment().commit()).isEqualTo(detach);
  }

  @Test
  void aTopWhoseCommitARebuildHasForgottenIsRelinkedByItsMark() {
    Story wide = wideStory();
    long oldest = wide.child(ROOT);
    wide.forgetInARebuild(() -> wide.unlink(ROOT, oldest));
    long mark = wide.ask(() -> wide.client.explain(oldest)).mark();

    wide.ask(wide.client.relinkCommit(wide.ask(wide.client::newTicket), mark, ROOT));

    assertThat(wide.oracle.graph().isReachable(oldest)).isTrue();
  }

  private static Story wideStory() {
    Layout layout = new Layout(1, 0, 1, 1, 1, 128, Story.GRACE_MS, CollectorTuning.STANDARD);
    Story wide = new Story(1, layout);
    wide.order(new Order.Pause("checking"));
    return wide;
  }

  private static void rebuildBehindThousandsOfTops(Story wide) {
    for (int i = 0; i < 16; i++) {
      long emptied = wide.folder(128, 1)[0];
      wide.commit(draft -> draft.write(emptied).clear());
    }
    wide.world.runFor(3 * Story.GRACE_MS);

    wide.order(new Order.Rebuild());
    wide.runUntil(LedgerRecord.Rebuilt.class::isInstance);
  }

  @Test
  void aDetachThatFellDueInAPauseKeepsItsCommitThroughARebuild() {
    story.order(new Order.Pause("checking"));
    long[] project = project(1, 5);
    long detach = story.unlink(project[0], project[1]);
    story.world.runFor(LONG_ENOUGH_MS);

    for (int rebuilds = 0; rebuilds < 2; rebuilds++) {
      rebuild();

      assertThat(rows())
          .extracting(Subtree::detachment)
          .containsExactly(new Detachment(Cause.CUT_OFF, project[1], project[0], detach));
    }
  }

  private List<Subtree> rows() {
    return story.ask(() -> story.client.preview(0, 1_000)).subtrees();
  }
}
