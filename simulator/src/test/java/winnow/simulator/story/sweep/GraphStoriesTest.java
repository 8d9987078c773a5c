package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.GRACE_MS;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.simulator.story.Story;

/** Shapes of graph on which other collectors have deleted too much or too little. */
class GraphStoriesTest {
  private final Story story = new Story();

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
