package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.Ids;
import winnow.model.log.SweepRecord;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** A set goes on time although a witness is late, and no failed call has rows read again. */
class LateWitnessStoriesTest {
  private static final long GRACE_MS = 20_000;
  private static final int LARGE = 600;

  private final Story story = new Story(1, new Layout(3, 0, 3, 3, 2, 2, GRACE_MS, smallIsLarge()));

  @ParameterizedTest
  @ValueSource(ints = {10, LARGE})
  void aSetDoesNotWaitForAWitnessThatTurnsLateAsTheWindowEnds(int objects) {
    List<String> asked = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            it -> {
              if (asksAWitness(it)) {
                asked.add(it.to());
              }
            });
    long dropped = story.unlink(ROOT, story.treeWithParentPointers(objects, 16)[0]);
    story.world.runFor(GRACE_MS - 500);
    story.world.wires().delay(it -> asksAWitness(it) && isFirst(asked, it.to()) ? 1_500 : 0);
    story.runUntilFloorPasses(dropped);
    long dueMs = story.world.millis();
    long read = story.counted("index_rows_read");

    story.runUntil(SweepRecord.Execute.class::isInstance);

    assertThat(story.world.millis() - dueMs).as("ms after the window").isLessThan(1_000);
    assertThat(story.counted("index_rows_read") - read).as("rows read").isLessThan(100);
    assertThat(story.counted("evidence_from_searched_copy")).isZero();
    story.world.wires().heal();
    story.settle();
  }

  @Test
  void aFailedCallDoesNotRestartTheWalkThatSparesAPartOfASet() {
    long[] tree = story.treeWithParentPointers(LARGE, 16);
    long[] chain = story.newIds(200);
    story.commit(
        draft -> {
          for (int i = 0; i < chain.length; i++) {
            draft.create(chain[i]);
            draft.link(i == 0 ? tree[0] : chain[i - 1], chain[i]);
          }
        });
    story.unlink(ROOT, tree[0]);
    story.runUntil(SweepRecord.Close.class::isInstance);
    story.world.runFor(1_000);
    int[] calls = {0};
    Predicate<Wires.Message> follows =
        it -> it.reply() == null && it.request().toString().contains("along=MEMBERS");
    story.world.wires().refuse(it -> follows.test(it) && ++calls[0] >= 2 && calls[0] < 5);

    story.link(ROOT, chain[0]);
    story.world.runUntil(() -> story.counted("objects_spared") == chain.length);

    assertThat(story.counted("calls_repeated")).isPositive();
    assertThat(story.counted("sweeps_retried")).isZero();
  }

  @Test
  void anOrphanThatRefersToALiveHubDoesNotWaitForTheHubsPartition() {
    long hub = story.child(ROOT);
    int busy = Ids.partition(hub, 2);
    long document =
        LongStream.generate(() -> story.child(ROOT))
            .filter(id -> Ids.partition(id, 2) != busy)
            .findFirst()
            .orElseThrow();
    story.link(document, hub);
    story.unlink(ROOT, document);
    story.world.runFor(GRACE_MS - 1_000);
    story
        .world
        .wires()
        .drop(
            it ->
                it.request().partition() == busy
                    && (RequestNames.is("Follow", it.request())
                        || RequestNames.is("FindSurvivors", it.request())));

    story.world.runFor(4_000);

    assertThat(story.present(document, hub)).containsExactly(hub);
    assertThat(story.counted("survivors_released")).isEqualTo(1);
    story.world.wires().heal();
    story.settle();
  }

  private static boolean isFirst(List<String> asked, String address) {
    return asked.isEmpty() || asked.getFirst().equals(address);
  }

  private static boolean asksAWitness(Wires.Message message) {
    return message.reply() == null && RequestNames.is("EvidenceCalls$Report", message.request());
  }

  static CollectorTuning smallIsLarge() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return new CollectorTuning(
        64,
        256,
        64,
        64,
        64,
        32,
        131_072,
        16_384,
        2 << 20,
        usual.paging(),
        usual.searching(),
        usual.sweeping(),
        new CollectorTuning.Early(64, 4, 120_000),
        usual.spreading(),
        usual.storage());
  }
}
