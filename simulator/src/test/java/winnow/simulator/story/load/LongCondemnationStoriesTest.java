package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.ledger.CommitMemory;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.model.message.SweepStep;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.world.Wires.Message;

/** A large set is condemned once, inside its window. */
class LongCondemnationStoriesTest {
  private static final long GRACE_MS = 120_000;
  private static final int LARGE = 1_200;

  /** Enough that the other collectors keep up. */
  private static final int BATCHES_A_PULL = 12;

  private final Story story = new Story(1, new Layout(3, 0, 8, 8, 2, 8, GRACE_MS, smallPieces()));
  private final List<String> coordinators = new ArrayList<>();
  private long condemned;
  private boolean isClosed;

  @Test
  void althoughItWouldNotFitAStoreThatHoldsOnlyAShareOfIt() {
    long[] tree = story.treeWithParentPointers(LARGE, 16);
    detach(tree);
    var heap = story.world.host("store-1").counters().get(CommitMemory.HEAP_COUNTER);
    long usual = heap.sumThenReset();
    heap.add(6 * IdSet.of(tree).bytes());

    story.world.runFor(GRACE_MS / 2);

    assertThat(isClosed).isTrue();
    assertThat(condemned).isEqualTo(LARGE);
    heap.reset();
    heap.add(usual);
    story.settle();
  }

  @Test
  void althoughThatKeepsItsCoordinatorALittleBehindTheLog() {
    BehindTheLogStoriesTest.shortenPulls(story, BATCHES_A_PULL);
    detach(story.treeWithParentPointers(LARGE, 16));
    story.world.wires().delay(it -> condemns(it) ? 400 : keepsTheCoordinatorBehind(it) ? 1_500 : 0);

    story.world.runFor(GRACE_MS * 3 / 4);

    assertThat(isClosed).isTrue();
    assertThat(condemned).isEqualTo(LARGE);
    story.world.wires().heal();
    story.settle();
  }

  private void detach(long[] tree) {
    story.world.wires().watch(this::noteCoordinator);
    story.oracle.watch(
        entry -> {
          isClosed |= entry.record() instanceof SweepRecord.Close;
          condemned += entry.record() instanceof SweepRecord.Condemn it ? it.ids().size() : 0;
        });
    story.unlink(ROOT, tree[0]);
  }

  private void noteCoordinator(Message message) {
    if (condemns(message)) {
      coordinators.add(message.from());
    }
  }

  private static boolean condemns(Message message) {
    return message.reply() == null
        && message.request() instanceof SweepStep step
        && step.step() instanceof SweepStep.Condemn;
  }

  private boolean keepsTheCoordinatorBehind(Message message) {
    return !coordinators.isEmpty()
        && message.to().equals(coordinators.getFirst())
        && message.reply() instanceof StreamCalls.Records records
        && records.lagMs() < 4_000;
  }

  private static CollectorTuning smallPieces() {
    CollectorTuning usual = LateWitnessStoriesTest.smallIsLarge();
    return new CollectorTuning(
        64,
        256,
        64,
        64,
        64,
        32,
        16,
        16_384,
        2 << 20,
        usual.paging(),
        usual.searching(),
        usual.sweeping(),
        usual.early(),
        usual.spreading(),
        usual.storage());
  }
}
