package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** Shapes of one pass that random histories meet only by chance. */
class PassStoriesTest {
  private final Story story = new Story();

  /**
   * Two objects move below one parent that is newer than both. The older needs it lowered below
   * itself. The other's climb is longer, so its offer comes last, and is higher than the older.
   */
  @Test
  void aParentThatTwoClimbsLowerEndsBelowBothObjects() {
    long older = story.child(ROOT);
    long folder = story.child(ROOT);
    long newer = story.child(ROOT);
    long parent = story.child(folder);
    long far = story.child(story.child(story.child(story.child(parent))));
    story.healOnceJudged();
    story.commit(
        draft ->
            draft.unlink(ROOT, older).link(parent, older).unlink(ROOT, newer).link(far, newer));
    story.healOnceJudged();

    // A parent that ranked above its child would take it for a support, and the ring would stay.
    story.commit(draft -> draft.unlink(folder, parent).link(older, parent));
    story.settle();

    assertThat(story.present(older, folder, newer, parent, far)).containsExactly(folder);
  }

  /** The row that the pass gets ends before the commit that detaches its object. */
  @Test
  void aDetachBehindMoreChangesThanARowBringsIsSeen() {
    long[] documents = story.folder(CollectorTuning.STANDARD.paging().linkIds() / 4, 16);
    long list = story.child(ROOT);
    story.healOnceJudged();

    story.world.wires().drop(it -> RequestNames.is("GetEvents", it.request()));
    for (int round = 0; round < 4; round++) {
      story.commit(draft -> Arrays.stream(documents).forEach(id -> draft.link(list, id)));
      story.commit(draft -> Arrays.stream(documents).forEach(id -> draft.unlink(list, id)));
    }
    story.unlink(ROOT, list);
    story.world.runFor(100);
    story.world.wires().heal();
    story.settle();

    assertThat(story.present(list, documents[0])).containsExactly(documents[0]);
  }
}
