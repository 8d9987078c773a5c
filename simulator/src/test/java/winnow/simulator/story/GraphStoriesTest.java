package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.GRACE_MS;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.database.gateway.Api;
import winnow.database.gateway.Refusal;

/** Shapes of graph on which other collectors have deleted too much or too little. */
class GraphStoriesTest {
  private final Story story = new Story();

  @Test
  void droppingOneOfTwoPathsKeepsTheObjectAndAllBelowIt() {
    long list = story.child(ROOT);
    long x = story.child(list);
    long below = story.child(x);
    story.link(ROOT, x);

    story.unlink(ROOT, x);
    story.settle();

    assertThat(story.present(list, x, below)).containsExactly(list, x, below);
  }

  @Test
  void aDetachedObjectTakesNeitherTheRootNorItsParentWithIt() {
    long parent = story.child(ROOT);
    long x = story.child(parent);
    story.commit(draft -> draft.link(x, parent).link(x, ROOT));

    story.unlink(parent, x);
    story.settle();

    assertThat(story.present(ROOT, parent, x)).containsExactly(ROOT, parent);
  }

  @Test
  void aSecondDetachStartsTheWindowAgain() {
    long x = story.child(ROOT);
    story.unlink(ROOT, x);
    story.world.runFor(GRACE_MS / 2);
    story.link(ROOT, x);
    story.world.runFor(GRACE_MS / 4);
    story.unlink(ROOT, x);

    story.world.runFor(GRACE_MS - 100);
    assertThat(story.present(x)).containsExactly(x);
    story.settle();
    assertThat(story.present(x)).isEmpty();
  }

  @Test
  void aCycleThatWasNeverLinkedGoes() {
    long[] ring = story.newIds(3);
    story.commit(
        draft -> draft.link(ring[0], ring[1]).link(ring[1], ring[2]).link(ring[2], ring[0]));

    story.settle();

    assertThat(story.present(ring)).isEmpty();
  }

  @Test
  void anAbandonedUploadGoes() {
    long manifest = story.newId();
    story.commit(draft -> draft.create(manifest));
    long first = story.child(manifest);
    story.world.runFor(GRACE_MS / 2);
    long second = story.child(manifest);

    story.settle();

    assertThat(story.present(manifest, first, second)).isEmpty();
  }

  @Test
  void aLinkFromAnOldCacheIsRefusedAlsoAfterARestart() {
    long x = story.child(ROOT);
    story.unlink(ROOT, x);
    story.settle();
    assertRefused(() -> story.link(ROOT, x), Refusal.Code.DANGLING_REFERENCE);

    story.restart(story.fleet.nodes());

    assertRefused(() -> story.link(ROOT, x), Refusal.Code.DANGLING_REFERENCE);
    Api.Put again = new Api.Put(x, 0, new long[0], new byte[1]);
    Api.Transaction creation = new Api.Transaction("again", List.of(again), List.of());
    assertRefused(() -> story.ask(() -> story.client.commit(creation)), Refusal.Code.RECLAIMED);
    assertThat(story.ask(() -> story.client.allocate(1))).isGreaterThan(x);
  }

  private static void assertRefused(Runnable commit, Refusal.Code code) {
    assertThatThrownBy(commit::run)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }
}
