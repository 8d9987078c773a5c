package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** A round of the judge makes one call to each node, and waits for no slow one. */
class RoundStoriesTest extends SweepLimitStories {
  private static final int PARTITIONS = 16;
  private static final int DOCUMENTS = 60;

  private final List<Wires.Message> sent = new ArrayList<>();
  private final long folder;

  RoundStoriesTest() {
    super(
        new Story(
            1, new Layout(3, 0, 1, 3, 1, PARTITIONS, Story.GRACE_MS, CollectorTuning.STANDARD)));
    story.order(new Order.Pause("only the judge's calls are counted"));
    folder = story.folder(DOCUMENTS, 1)[0];
    story.world.runFor(1_000);
    story.world.wires().watch(this::noteRequest);
  }

  @Test
  void eachNodeGetsOneCallForAllItsPartitions() {
    msToJudgeTheDrop();

    long rounds = 1 + story.counted("judge_rounds");
    assertThat(sent).filteredOn(it -> is("GetEvents", it.request())).hasSize(PARTITIONS);
    assertThat(sent)
        .filteredOn(it -> !it.from().equals(it.to()) && isOfARound(it))
        .hasSizeBetween(2, (int) (2 * rounds));
  }

  @Test
  void aSlowNodeIsNotWaitedFor() {
    String slow = anotherCollector();
    story.world.wires().delay(it -> it.to().equals(slow) && isOfARound(it) ? 1_500 : 0);

    assertThat(msToJudgeTheDrop()).isLessThan(500);
  }

  /** Each answer takes longer than a sweep would wait for it. */
  @Test
  void aPartitionWhoseCopiesAreAllSlowCostsTimeButNoAttempt() {
    story.world.wires().delay(it -> it.reply() == null && is("GetRows", it.request()) ? 3_000 : 0);

    assertThat(msToJudgeTheDrop()).isLessThan(10_000);
    assertThat(story.counted("verdicts_retried")).isZero();
  }

  @Test
  void aQuestionThatFailsIsRepeatedAlone() {
    String node = anotherCollector();
    boolean[] failed = {false};
    story
        .world
        .wires()
        .refuse(
            it -> {
              boolean fails = !failed[0] && it.to().equals(node) && is("GetRows", it.request());
              failed[0] |= fails;
              return fails;
            });
    long before = story.counted("index_rows_read");

    msToJudgeTheDrop();

    assertThat(failed[0]).isTrue();
    assertThat(story.counted("index_rows_read") - before).isLessThanOrEqualTo(DOCUMENTS + 5);
    assertThat(story.counted("verdicts_retried")).isZero();
  }

  private void noteRequest(Wires.Message message) {
    if (message.reply() == null) {
      sent.add(message);
    }
  }

  private static boolean isOfARound(Wires.Message message) {
    Object request = message.request();
    return is("JudgeCalls$Questions", request)
        || is("GetEvents", request)
        || is("GetRows", request);
  }

  private String anotherCollector() {
    return story.fleet.nodes(Role.COLLECTOR).stream()
        .map(Node::name)
        .filter(name -> !name.equals(story.judge().name()))
        .findFirst()
        .orElseThrow();
  }

  private long msToJudgeTheDrop() {
    long dropped = story.unlink(ROOT, folder);
    long beganMs = story.world.millis();
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= dropped);
    return story.world.millis() - beganMs;
  }
}
