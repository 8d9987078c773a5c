package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** A large set dies, and each of its objects refers to a living one, in no order. */
class ParkedReleaseStoriesTest {
  private static final int DOOMED = 3_000;
  private static final int LIVING = 9_000;
  private static final int BLOCK_ROWS = 256;
  private static final int BATCH_ROWS = 64;

  /** Its cache holds about two blocks. */
  private static final CollectorTuning TUNING =
      new CollectorTuning(64, 256, 256, 16_384, 50_000, 32_768, 131_072, BATCH_ROWS, 10_000);

  private final Story story =
      new Story(1, new Layout(3, 0, 3, 3, 2, Story.PARTITIONS, Story.GRACE_MS, TUNING));
  private final List<Node> collectors = story.fleet.nodes(Role.COLLECTOR);
  private final long[] living = story.treeWithParentPointers(LIVING, 10);
  private final long[] doomed = story.treeWithParentPointers(DOOMED, 10);

  @Test
  void eachBlockIsWrittenAboutOnce() {
    linkToTheLiving(DOOMED);
    story.unlink(ROOT, doomed[0]);
    story.world.runUntil(() -> story.oracle.reclaimed().objects() == DOOMED);
    long readBefore = story.counted("index_blocks_read");
    long writtenBefore = story.counted("index_blocks_written");

    story.world.runFor(20_000);

    // Blocks that have split are half full, and those that shrink are written again as they join.
    long mostBlocks = 2L * collectors.size() * (LIVING + DOOMED) / BLOCK_ROWS;
    assertThat(story.counted("index_blocks_written") - writtenBefore)
        .as("blocks written")
        .isLessThan(2 * mostBlocks);
    assertThat(story.counted("index_blocks_read") - readBefore)
        .as("blocks read")
        .isLessThan(3 * mostBlocks);
    assertNothingIsLeft();
  }

  @Test
  void noReaderAndNoAuditSeesThatTheyAreParked() {
    detachUntilAllAreParked();

    assertThat(story.ask(story.client::unjudgedAudit).examples()).as("findings").isEmpty();
    assertThat(story.counted("index_parked_releases")).isPositive();
    assertThatLeavesHaveOnlyTheirParents();

    assertNothingIsLeft();
  }

  /** Only one partition has survivors, so the others remove their dead rows without waiting. */
  @Test
  void theyOutlastTheRowsOfTheirReferrers() {
    long[] survivors =
        Arrays.stream(living).filter(id -> Ids.partition(id, Story.PARTITIONS) == 0).toArray();
    story.commit(
        draft ->
            IntStream.range(0, DOOMED)
                .forEach(i -> draft.link(doomed[i], survivors[i % survivors.length])));
    long waiting =
        Arrays.stream(doomed).filter(id -> Ids.partition(id, Story.PARTITIONS) == 0).count();
    story.unlink(ROOT, doomed[0]);
    story.world.runUntil(() -> story.counted("index_parked_releases") == 3 * DOOMED);
    story.world.runUntil(() -> story.counted("index_dead_rows") == 3 * waiting);

    assertThat(story.ask(story.client::unjudgedAudit).examples()).as("findings").isEmpty();

    assertNothingIsLeft();
  }

  /** A copy that replays the log has applied other parked releases at the same marker. */
  @Test
  void anAuditDoesNotBlameACopyWhoseDiskGoesBackBetweenItsQuestions() {
    Node node = collectors.get(1);
    Runnable restore = node.backUp();
    collectors.getFirst().machine().kill(); // The ledger keeps the log for it.
    linkToTheLiving(DOOMED);
    story.unlink(ROOT, doomed[0]);
    story.world.runUntil(() -> node.counter("index_parked_releases") == DOOMED);
    story.world.runUntil(() -> node.counter("index_parked_releases") < DOOMED / 2);
    boolean[] wentBack = {false};
    story
        .world
        .wires()
        .drop(
            message -> {
              boolean isLost =
                  message.to().equals(node.name())
                      && RequestNames.is("Calls$GetQueued", message.request())
                      && !wentBack[0];
              if (isLost) {
                wentBack[0] = true;
                restore.run();
                node.start();
              }
              return isLost;
            });

    assertThat(story.ask(story.client::unjudgedAudit).examples()).isEmpty();
    assertThat(wentBack).containsExactly(true);
  }

  @Test
  void theyOutlastARestart() {
    detachUntilAllAreParked();
    // An audit's checkpoint makes every copy save.
    assertThat(story.ask(story.client::unjudgedAudit).examples()).isEmpty();
    assertThat(story.counted("index_parked_releases")).isPositive();

    story.restart(collectors);
    story.world.runFor(30_000);

    assertThatLeavesHaveOnlyTheirParents();
    assertNothingIsLeft();
  }

  @Test
  void aCopyParksNoMoreThanItsMemoryAllows() {
    int heapBytes = 1 << 20;
    Node small = collectors.getLast();
    small.machine().setHeapBytes(heapBytes);
    story.restart(List.of(small));
    story.world.runFor(10_000);
    linkToTheLiving(DOOMED);

    story.unlink(ROOT, doomed[0]);
    story.world.runFor(20_000);

    assertThat(small.counter("releases_parked")).as("parked").isBetween(1L, heapBytes / 8L / 64);
    assertNothingIsLeft();
  }

  /** The younger orphan is not due when the set goes, and is kept by its support in the set. */
  @Test
  void aMarkedSurvivorIsQueuedAtOnce() {
    linkToTheLiving(DOOMED);
    long younger = story.child(doomed[DOOMED - 1]);
    story.link(ROOT, younger);
    story.unlink(ROOT, doomed[0]);
    story.world.runFor(Story.GRACE_MS - 100);
    story.unlink(ROOT, younger);

    story.world.runFor(20_000);

    assertThat(story.counted("survivors_queued")).as("survivors queued").isEqualTo(3);
    assertNothingIsLeft();
  }

  @Test
  void aSetWithFewSurvivorsAsksEachPartitionOnce() {
    linkToTheLiving(DOOMED / 20);
    List<String> askers = new ArrayList<>();
    story
        .world
        .wires()
        .drop(
            message -> {
              if (RequestNames.is("FindSurvivors", message.request()) && message.reply() == null) {
                askers.add(message.from());
              }
              return false;
            });

    story.unlink(ROOT, doomed[0]);
    assertNothingIsLeft();

    assertThat(askers.size()).as("questions").isBetween(1, Story.PARTITIONS * Story.PARTITIONS);
  }

  private void linkToTheLiving(int links) {
    story.commit(
        draft -> {
          for (int i = 0; i < links; i++) {
            draft.link(doomed[i * (DOOMED / links)], leaf(i));
          }
        });
    story.world.runFor(2 * Story.GRACE_MS);
  }

  private long leaf(int number) {
    return living[LIVING - 1 - number * 3_571 % 8_000];
  }

  private void detachUntilAllAreParked() {
    linkToTheLiving(DOOMED);
    story.unlink(ROOT, doomed[0]);
    story.world.runUntil(() -> story.counted("index_parked_releases") == 3 * DOOMED);
  }

  private void assertThatLeavesHaveOnlyTheirParents() {
    for (Node collector : collectors) {
      for (int i = 0; i < 20; i++) {
        long leaf = leaf(i);
        int partition = Ids.partition(leaf, Story.PARTITIONS);
        assertThat(
                story
                    .ask(() -> story.client.referrersOnCopy(collector.name(), partition, leaf))
                    .ids())
            .as("referrers")
            .hasSize(1);
      }
    }
  }

  private void assertNothingIsLeft() {
    story.world.runFor(20_000);
    assertThat(story.oracle.graph().orphans()).isEmpty();
    assertThat(story.ask(story.client::unjudgedAudit).examples()).isEmpty();
    assertThat(story.counted("index_parked_releases") + story.counted("index_dead_rows")).isZero();
  }
}
