package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that keeps failing is warned of, at a bounded rate, and the status names its cause. */
class FailingWorkStoriesTest extends SweepLimitStories {
  private static final long STUCK_MS = 25_000;

  @ParameterizedTest
  @ValueSource(strings = {"GetEvents", "GetSupports"})
  void aStuckJudgeIsNamedInPlaceOfThePartitionsThatWaitForIt(String call) {
    long[] tops = folders(4, 2);
    long large = story.folder(2_100, 1)[0];
    story.world.runFor(1_000);
    story.world.wires().refuse(message -> is(call, message.request()));

    story.unlink(ROOT, large);
    Arrays.stream(tops).forEach(top -> story.unlink(ROOT, top));
    story.world.runFor(STUCK_MS);

    assertThat(blockers())
        .singleElement()
        .asString()
        .startsWith("the judge is behind")
        .contains("keep failing", call + " to collector");
    assertThat(story.counted("failures_warned_of")).as("warnings").isOne();
    assertAllIsWellOnceHealed();
  }

  @Test
  void soIsOneThatIsOnALongWalk() {
    long large = story.folder(2_100, 1)[0];
    story.world.runFor(1_000);
    story.world.wires().delay(message -> is("GetSupports", message.request()) ? STUCK_MS / 2 : 0);

    long detach = story.unlink(ROOT, large);
    story.world.runFor(STUCK_MS - 1_000);

    assertThat(blockers()).singleElement().asString().contains("is searching commit " + detach);
    assertThat(story.counted("failures_warned_of")).as("warnings").isZero();
    assertAllIsWellOnceHealed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Read", "EvidenceCalls$Report"})
  void aPartitionWhoseSweepsFailSaysWhy(String call) {
    long folder = story.folder(2, 1)[0];
    story.world.runFor(1_000);
    story.world.wires().refuse(message -> is(call, message.request()));

    story.unlink(ROOT, folder);
    story.world.runFor(STUCK_MS);

    assertThat(blockers())
        .anyMatch(it -> it.matches("work keeps failing in index partition #\\d+: .* was refused"))
        .noneMatch(it -> it.contains("judge"));
    assertThat(story.counted("failures_warned_of")).as("warnings").isOne();
    assertAllIsWellOnceHealed();
  }

  private void assertAllIsWellOnceHealed() {
    story.world.wires().heal();
    story.settle();
    assertThat(story.status().blockers()).isEmpty();
  }

  /** Versions are kept whenever the judge is behind, which is an effect and no cause. */
  private List<String> blockers() {
    return story.status().blockers().stream()
        .filter(it -> !it.startsWith("replaced versions are kept"))
        .toList();
  }
}
