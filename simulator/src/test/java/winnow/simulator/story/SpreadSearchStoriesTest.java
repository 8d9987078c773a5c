package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.SweepRecord;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.world.RequestNames;
import winnow.world.Wires;

/**
 * A search that the collectors share keeps its progress, and stays exact, when one of them dies.
 */
class SpreadSearchStoriesTest {
  private static final int LINKS = 600;
  private static final int COLLECTORS = 6;
  private static final long HOP_MS = 20;
  private static final long LONG_ENOUGH_MS = 40_000;
  private static final CollectorTuning LIMITS =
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
          new CollectorTuning.Early(8, 0, 0),
          new CollectorTuning.Spreading(8, 8, 64, 16, 256, 120_000, Integer.MAX_VALUE),
          CollectorTuning.STANDARD.storage());

  private final Story story =
      new Story(1, new Layout(3, 0, 3, COLLECTORS, 2, 12, Story.GRACE_MS, LIMITS));
  private final long[] chain = story.newIds(LINKS);
  private String coordinator = "";

  SpreadSearchStoriesTest() {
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
    assertThat(story.counted("verdicts_retried")).isZero();
  }

  @Test
  void theNextCoordinatorGoesOnFromTheMarks() {
    detachAndSearchMostOfIt();
    story.fleet.node(coordinator).machine().crash();

    assertAllGoesAfterReadingLittleAgain();
    assertThat(story.counted("searches_resumed")).isOne();
  }

  @Test
  void aLinkThatTheMarksDoNotKnowOfRaisesNoAlarm() {
    detachAndSearchMostOfIt();
    Node first = story.fleet.node(coordinator);
    story.world.wires().drop(message -> isRequest(message, "Read"));
    long linked = story.link(ROOT, linkNotWalkedBy(first));
    first.machine().crash();
    story.runUntilFloorPasses(linked);
    story.world.runFor(1_000);
    story.world.wires().heal();
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.counted("searches_resumed")).isPositive();
    assertThat(story.counted("safety_alarms")).as("alarms").isZero();
    assertThat(story.present(chain)).hasSize(LINKS);
  }

  @Test
  void marksThatWereTakenOverKeepNoCandidate() {
    long[] list = story.newIds(2 * LINKS);
    long tail = list[list.length - 1];
    story.commit(
        draft -> {
          draft.create(list).link(ROOT, list[0]).link(ROOT, tail);
          for (int i = 1; i < list.length; i++) {
            draft.link(list[i - 1], list[i]);
          }
        });
    story.unlink(ROOT, tail);
    story.world.runUntil(() -> story.counted("searches_spread") > 0);
    story.world.runFor(2_000);
    story.fleet.node(coordinator).machine().crash();
    story.world.runUntil(() -> story.counted("searches_resumed") > 0);
    long retried = story.counted("verdicts_retried");
    long judged = story.oracle.verdicts().judged().through();

    story.world.runUntil(() -> story.oracle.verdicts().judged().through() > judged);

    assertThat(story.counted("verdicts_retried")).as("searches begun anew").isGreaterThan(retried);
  }

  @Test
  void theSetNamesEveryCopyThatAWorkerRead() {
    Set<SweepRecord.Searched> read = new HashSet<>();
    Set<SweepRecord.Searched> named = new HashSet<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (isRequest(message, "Deliver")) {
                read.add(new SweepRecord.Searched(message.request().partition(), message.to()));
              }
            });
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof SweepRecord.Close close) {
            named.addAll(close.handover().searched());
          }
        });
    detachAndSearchMostOfIt();
    Node lost = collectorOtherThanTheCoordinator();
    lost.machine().crash();
    story.world.runFor(LONG_ENOUGH_MS);

    read.removeIf(copy -> copy.address().equals(lost.name()));
    assertThat(read).isNotEmpty();
    assertThat(named).as("copies named").containsAll(read);
  }

  private void detachAndSearchMostOfIt() {
    story.unlink(ROOT, chain[0]);
    story.world.runUntil(() -> story.counted("index_rows_read") > 3 * LINKS / 4);
  }

  /**
   * The witnesses read each member once. A search from the start would read three quarters more.
   */
  private void assertAllGoesAfterReadingLittleAgain() {
    long before = story.counted("index_rows_read");
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.counted("safety_alarms")).as("alarms").isZero();
    assertThat(story.present(chain)).as("left behind").isEmpty();
    assertThat(story.counted("index_rows_read") - before)
        .as("rows read")
        .isLessThan(LINKS + 2 * LINKS / 3);
  }

  /** An early link whose marks outlive the node. */
  private long linkNotWalkedBy(Node node) {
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

  private Node collectorOtherThanTheCoordinator() {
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

  private static boolean isRequest(Wires.Message message, String name) {
    return message.reply() == null && RequestNames.is(name, message.request());
  }
}
