package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/**
 * A search that the collectors share keeps its progress, and stays exact, when one of them dies.
 */
public abstract class SpreadSearchStories {
  static final int LINKS = 600;
  private static final int COLLECTORS = 6;
  private static final long HOP_MS = 20;
  static final long LONG_ENOUGH_MS = 40_000;

  final Story story;
  final long[] chain;
  private final boolean ofTheSweep;
  String coordinator = "";

  /**
   * With {@code ofTheSweep}, no set is proposed as it was marked, and the stories begin once it is
   * judged.
   */
  SpreadSearchStories(boolean ofTheSweep) {
    this.ofTheSweep = ofTheSweep;
    CollectorTuning limits =
        new CollectorTuning(
            64,
            256,
            2_048,
            8,
            8,
            32_768,
            131_072,
            16_384,
            2 << 20,
            CollectorTuning.STANDARD.paging(),
            CollectorTuning.STANDARD.searching(),
            CollectorTuning.STANDARD.sweeping(),
            new CollectorTuning.Early(ofTheSweep ? Integer.MAX_VALUE : 8, 0, 0),
            new CollectorTuning.Spreading(8, 8, 64, 16, 256, 120_000, Integer.MAX_VALUE),
            CollectorTuning.STANDARD.storage());
    story = new Story(1, new Layout(3, 0, 3, COLLECTORS, 2, 12, Story.GRACE_MS, limits));
    chain = story.newIds(LINKS);
    story.commit(
        draft -> {
          draft.create(chain).link(ROOT, chain[0]);
          for (int i = 1; i < LINKS; i++) {
            draft.link(chain[i - 1], chain[i]).link(chain[i], chain[i - 1]);
          }
        });
    story.world.wires().delay(message -> isRequest(message, "Deliver") ? HOP_MS : 0);
    story.world.wires().watch(this::noteCoordinator);
  }

  @Test
  void aLostCollectorCostsOnlyItsShare() {
    detachAndSearchMostOfIt();
    collectorOtherThanTheCoordinator().machine().crash();

    assertAllGoesAfterReadingLittleAgain();
    assertThat(story.counted("verdicts_retried") + story.counted("sweeps_retried")).isZero();
  }

  @Test
  void theNextCoordinatorGoesOnFromTheMarks() {
    detachAndSearchMostOfIt();
    story.fleet.node(coordinator).machine().crash();

    assertAllGoesAfterReadingLittleAgain();
    assertThat(story.counted("searches_resumed")).isOne();
  }

  void detachAndSearchMostOfIt() {
    detach();
    searchMostOfIt();
  }

  void searchMostOfIt() {
    long before = story.counted("index_rows_read");
    story.world.runUntil(() -> story.counted("index_rows_read") - before > 3 * LINKS / 4);
  }

  void detach() {
    long dropped = story.unlink(ROOT, chain[0]);
    if (ofTheSweep) {
      story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= dropped);
    }
  }

  /**
   * The witnesses read each member once. A search from the start would read three quarters more.
   */
  void assertAllGoesAfterReadingLittleAgain() {
    long before = story.counted("index_rows_read");
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.counted("safety_alarms")).as("alarms").isZero();
    assertThat(story.present(chain)).as("left behind").isEmpty();
    assertThat(story.counted("index_rows_read") - before)
        .as("rows read")
        .isLessThan(LINKS + 2 * LINKS / 3);
  }

  /** An early link whose marks outlive the node. */
  long linkNotWalkedBy(Node node) {
    Topology topology = story.oracle.topology().orElseThrow();
    int link = 20;
    while (topology
        .copies(Role.COLLECTOR, topology.partitionOf(chain[link]))
        .getFirst()
        .member()
        .name()
        .equals(node.name())) {
      link++;
    }
    return chain[link];
  }

  Node collectorOtherThanTheCoordinator() {
    return story.fleet.nodes(Role.COLLECTOR).stream()
        .filter(node -> !node.name().equals(coordinator))
        .findFirst()
        .orElseThrow();
  }

  private void noteCoordinator(Wires.Message message) {
    if (isRequest(message, "Enlist")) {
      coordinator = message.from();
    }
  }

  public static boolean isRequest(Wires.Message message, String name) {
    return message.reply() == null && RequestNames.is(name, message.request());
  }
}
