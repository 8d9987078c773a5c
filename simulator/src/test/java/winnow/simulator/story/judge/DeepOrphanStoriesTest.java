package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.simulator.story.Story;

/** An explanation names the top, however far that is. */
class DeepOrphanStoriesTest {
  private final Story story = new Story();

  /** The sweep that finds the use turns the chain's hints round, so that they lead to its end. */
  @ParameterizedTest
  @ValueSource(ints = {1_500, 4_000})
  void aChainThatIsKeptByAUseOfItsEnd(int length) {
    long top = story.ask(() -> story.client.allocate(length));
    long end = top + length - 1;
    story.commit(
        draft -> {
          draft.create(top).link(ROOT, top);
          for (long id = top + 1; id <= end; id++) {
            draft.create(id).link(id - 1, id).link(id, id - 1);
          }
        });
    long detach = story.unlink(ROOT, top);
    for (int second = 0; second < 8; second++) {
      story.commit(draft -> draft.write(end));
      story.world.runFor(1_000);
    }
    story.commit(draft -> draft.write(end));

    assertThat(story.ask(() -> story.client.explain(end)).detachment())
        .isEqualTo(new Detachment(Cause.CUT_OFF, top, ROOT, detach));
  }
}
