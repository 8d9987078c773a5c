package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Story;
import winnow.simulator.story.Traffic;
import winnow.simulator.workload.Draft;

/**
 * Bounds a cluster's traffic by its numbers of nodes and partitions, and prints it by kind. {@code
 * -Dscale.stores=486 -Dscale.partitions=1024} makes the larger cluster one of 1,000 nodes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ScaleTest {
  private static final int STORES = Integer.getInteger("scale.stores", 48);
  private static final int PARTITIONS = Integer.getInteger("scale.partitions", 192);
  private static final int GATEWAYS = 7;
  private static final int EDITORS = 20;
  private static final int EDIT_EVERY_MS = 400;
  private static final long MEASURED_MS = 3_000;

  /** The traffic when idle, under about 50 commits a second, and once a store has died as well. */
  private record Census(
      int nodes, Traffic idle, Traffic loaded, Traffic afterADeath, long reclaimed) {}

  private Census small;
  private Census large;

  @BeforeAll
  void measureBoth() {
    small = measure(24, 64);
    large = measure(STORES, PARTITIONS);
  }

  @Test
  void theLeadersCallsFollowTheCommitsAndNotTheNodes() {
    assertThat(large.reclaimed()).isGreaterThan(small.reclaimed() / 2).isGreaterThan(100);
    assertThat(large.loaded().leaderCalls()).isLessThan(1.5 * small.loaded().leaderCalls());
  }

  @Test
  void anIdleNodeMakesAFewCallsASecondAndAPartitionOne() {
    assertThat(large.idle().calls()).isLessThan(16.0 * large.nodes() + PARTITIONS);
  }

  @Test
  void anIdleCopyRunsFewTasks() {
    assertThat(large.idle().tasks()).isLessThan(130.0 * large.nodes() + 14 * 6 * PARTITIONS);
  }

  @Test
  void aGatewayProbesLessThanTwoLoopsOfEachStore() {
    assertThat(large.idle().calls("ProbeLane")).isBetween(1.0, 1.5 * GATEWAYS * STORES);
  }

  @Test
  void heartbeatsTakeFewOfTheLeadersBytes() {
    assertThat(large.idle().leaderBytes()).isLessThan(900.0 * large.nodes() + 200 * 6 * PARTITIONS);
  }

  @Test
  void aDeathSendsNobodyTheWholeTopology() {
    double bytes = large.afterADeath().bytes("AwaitChange") * MEASURED_MS / 1e3;

    assertThat(bytes / large.nodes()).isBetween(100.0, 300.0);
    assertThat(large.afterADeath().calls("AwaitTopology")).isZero();
  }

  @Test
  void smallDetachesMakeNobodyAskForNews() {
    assertThat(large.loaded().calls("GetNews")).isZero();
  }

  @Test
  void theJudgesCallsFollowTheCommits() {
    assertThat(large.loaded().calls("GetEvents")).isLessThan(6 * large.loaded().calls("Propose"));
  }

  private static Census measure(int stores, int partitions) {
    int relays = Math.max(4, stores / 30);
    Story story =
        new Story(
            1,
            new Layout(
                5,
                relays,
                stores,
                stores,
                GATEWAYS,
                partitions,
                Story.GRACE_MS,
                CollectorTuning.STANDARD));
    long[] folders = story.newIds(EDITORS);
    story.commit(
        draft -> Arrays.stream(folders).forEach(folder -> draft.create(folder).link(ROOT, folder)));
    story.rest.await("a healthy cluster", () -> story.client.status().healthy());
    story.world.runFor(2 * MEASURED_MS);
    Traffic idle = Traffic.during(story, MEASURED_MS);

    for (long folder : folders) {
      story.client.loop().repeat(EDIT_EVERY_MS, () -> replaceDocument(story, folder));
    }
    story.world.runFor(Story.GRACE_MS + MEASURED_MS);
    Traffic loaded = Traffic.during(story, MEASURED_MS);

    story.fleet.nodes(Role.STORE).getFirst().machine().crash();
    Traffic afterADeath = Traffic.during(story, MEASURED_MS);

    int nodes = story.fleet.nodes().size();
    System.out.printf(
        "%d nodes, %d partitions, idle and loaded:%n%s%n%s%n", nodes, partitions, idle, loaded);
    return new Census(nodes, idle, loaded, afterADeath, story.oracle.reclaimed().objects());
  }

  /** Every commit makes one object and orphans another. */
  private static void replaceDocument(Story story, long folder) {
    story.client.loop().sleep(story.world.random().nextInt(EDIT_EVERY_MS / 10));
    long document = story.newId();
    Draft draft = new Draft(story.oracle.graph()).create(document);
    draft.write(folder).clear();
    story.client.commit(
        draft.link(folder, document).finish("document-" + document, () -> new byte[100]));
  }
}
