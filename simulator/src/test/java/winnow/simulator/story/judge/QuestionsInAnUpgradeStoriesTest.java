package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** At cluster version 4 the ledger has only the tops and the count of each question. */
class QuestionsInAnUpgradeStoriesTest extends RebuiltQuestionStories {
  QuestionsInAnUpgradeStoriesTest() {
    super(
        new Story(
            1,
            new Layout(3, 0, 3, 3, 2, 4, Story.GRACE_MS, CollectorTuning.STANDARD)
                .atClusterVersion(4)));
  }

  @Test
  void aHalfSpentWindowGoesOnThroughRestartsAndTheFinalizing() {
    story.order(new Order.SetGrace(120_000));
    long document = story.child(ROOT);
    story.unlink(ROOT, document);
    story.world.runFor(60_000);

    story.restart(story.fleet.nodes());
    story.world.runFor(5_000);
    story.order(new Order.FinalizeUpgrade(5));
    rebuild();

    story.world.runFor(40_000);
    assertThat(story.present(document)).containsExactly(document);
    story.world.runFor(30_000);
    assertThat(story.present(document)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rebuild-in-a-pause-asked-about-small-detaches.md",
      withExceptions = AssertionError.class)
  void aDetachFromBeforeTheUpgradeKeepsItsCommitThroughARebuild() {
    story.order(new Order.Pause("checking"));
    long document = story.child(ROOT);
    long detach = story.unlink(ROOT, document);
    story.world.runFor(LONG_ENOUGH_MS);

    story.order(new Order.FinalizeUpgrade(5));
    rebuild();

    assertThat(story.ask(() -> story.client.explain(document)).detachment().commit())
        .isEqualTo(detach);
  }
}
