package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import winnow.model.log.CollectorRecord;

/** Live candidates are kept by ranks, in a whole cluster. */
class RankStoriesTest {
  private static final int LINKS = 6_000;
  private static final int APPENDS = 400;

  private final Story story = new Story();

  @Test
  void appendsToAListWithATailPointerDoNotEachWalkIt() {
    story.runUntil(record -> record instanceof CollectorRecord.StartRanks);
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

    // The first tail was born beside the head, so the list is climbed and lowered once.
    assertThat((story.counted("index_rows_read") - 2 * LINKS) / APPENDS)
        .as("rows an append")
        .isLessThan(5);
  }
}
