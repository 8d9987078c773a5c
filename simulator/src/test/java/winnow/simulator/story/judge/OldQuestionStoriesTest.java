package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.codec.Codec;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;

/** A log that begins at cluster version 4 has no record of what its commits orphaned. */
class OldQuestionStoriesTest {
  private static final long SETTLED_MS = Story.GRACE_MS + 30_000;

  private final Story story =
      new Story(
          1,
          new Layout(3, 0, 3, 3, 2, 4, Story.GRACE_MS, CollectorTuning.STANDARD)
              .atClusterVersion(Codec.BASE_SCHEMA));

  @Test
  void anOldQuestionNeedsNoPauseWhileItsIndexLasts() {
    long detach = detachPastTheLimit(story.folder(20, 1));

    restart();

    assertThat(story.status().clusterVersion()).isEqualTo(Codec.PREVIOUS_SCHEMA);
    assertThat(story.status().sweeps()).extracting(Status.Sweep::id).containsExactly(detach);
    assertThat(pauses()).isEmpty();
  }

  @Test
  void aRebuildPausesReclaimingAndNamesTheQuestion() {
    long[] folder = story.folder(20, 1);
    long detach = detachPastTheLimit(folder);
    story.unlink(folder[0], folder[1]);
    restart();

    rebuild();

    assertThat(pauses()).singleElement().asString().contains(Long.toString(detach));
    story.status().sweeps().stream()
        .filter(sweep -> sweep.id() != detach)
        .forEach(sweep -> story.order(new Order.Approve(sweep.id())));
    restart();
    assertThat(pauses()).hasSize(1);
    assertThat(story.present(folder)).hasSameSizeAs(folder);

    story.order(new Order.Approve(detach));
    story.order(new Order.Resume(0));
    restart();
    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void anEditedDetachKeepsWhatAnEarlierOneRefersTo() {
    long[] first = story.folder(20, 1);
    long[] second = story.folder(30, 1);
    story.link(first[1], second[1]);
    detachPastTheLimit(first);
    long edited = detachPastTheLimit(second);
    story.unlink(second[0], second[2]);
    restart();

    rebuild();

    assertThat(story.ask(() -> story.client.explain(second[1])).detachment().commit())
        .as("the commit of what both refer to")
        .isEqualTo(edited);
    assertThat(story.status().sweeps())
        .extracting(Status.Sweep::objects)
        .as("the two detaches, and what has left the tops")
        .containsExactly(21L, 30L, 1L);
    assertThat(story.present(second)).hasSameSizeAs(second);
  }

  @Test
  void aNewLeaderPausesForAQuestionThatHasBeenThroughARebuild() {
    long[] folder = story.folder(20, 1);
    long detach = detachPastTheLimit(folder);
    rebuild();
    story.order(new Order.Resume(0));

    restart();

    assertThat(pauses()).singleElement().asString().contains(Long.toString(detach));
    story.order(new Order.Approve(detach));
    story.world.runFor(SETTLED_MS);
    assertThat(story.present(folder)).hasSameSizeAs(folder);
    story.order(new Order.Resume(0));
    story.world.runFor(SETTLED_MS);
    assertThat(story.present(folder)).isEmpty();
  }

  @Test
  void aLaterQuestionKeepsItsOrphansThroughRebuildsWithNoPause() {
    story.unlink(ROOT, story.child(ROOT));
    restart();
    long[] folder = story.folder(20, 1);
    long detach = detachPastTheLimit(folder);
    story.unlink(folder[0], folder[1]);
    story.world.runFor(SETTLED_MS);

    rebuild();
    rebuild();

    assertThat(story.status().sweeps()).extracting(Status.Sweep::id).containsExactly(detach);
    assertThat(story.present(folder)).hasSameSizeAs(folder);
    assertThat(pauses()).isEmpty();
  }

  private long detachPastTheLimit(long[] folder) {
    story.order(new Order.SetSweepLimit(10));
    long detach = story.unlink(ROOT, folder[0]);
    story.world.runFor(SETTLED_MS);
    return detach;
  }

  private void restart() {
    story.restart(story.fleet.nodes());
    story.world.runFor(SETTLED_MS);
  }

  private void rebuild() {
    story.order(new Order.Rebuild());
    story.world.runFor(SETTLED_MS);
  }

  private List<String> pauses() {
    return story.status().pauses().stream().map(pause -> pause.reason()).toList();
  }
}
