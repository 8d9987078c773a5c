package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Candidates far down one live chain share their walks to the root. */
class SharedWalkStoriesTest {
  private static final int LINKS = 6_000;
  private static final int APPENDS = 400;

  private final Story story = new Story();

  @Test
  void appendsToAListWithATailPointerDoNotEachWalkIt() {
    long list = story.child(ROOT);
    long[] links = story.newIds(LINKS + APPENDS);
    story.commit(
        draft -> {
          draft
              .create(Arrays.copyOf(links, LINKS))
              .link(list, links[0])
              .link(list, links[LINKS - 1]);
          for (int i = 1; i < LINKS; i++) {
            draft.link(links[i - 1], links[i]);
          }
        });
    for (int i = LINKS; i < links.length; i++) {
      long tail = links[i - 1];
      long next = links[i];
      story.commit(
          draft -> draft.create(next).link(tail, next).unlink(list, tail).link(list, next));
      story.world.runFor(20);
    }
    story.world.runUntil(() -> story.counted("candidates_kept") >= APPENDS);

    assertThat(story.counted("index_rows_read") / APPENDS).as("rows an append").isLessThan(180);
  }
}
