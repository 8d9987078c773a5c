package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.Commit;
import winnow.model.log.SweepRecord;
import winnow.simulator.cluster.Layout;
import winnow.simulator.workload.Draft;

/**
 * The ledger's traffic must follow the commit rate, not the node count. Slow, so it needs -Dscale.
 */
@EnabledIfSystemProperty(named = "scale", matches = "true")
class ScaleTest {
  private static final int EDITORS = 40;
  private static final long EDIT_EVERY_MS = 40;
  private static final long MEASURED_MS = 3_000;

  /** Messages sent or received while measuring, requests and replies alike. */
  private record Traffic(
      long commits, long reclaimed, long leader, long leaderBytes, long busiestRelay, long all) {}

  @Test
  void theLeaderOfAThousandNodesHandlesAboutAsManyMessagesAsThatOfSixtyFour() {
    Traffic small = measure(new Layout(5, 4, 24, 24, 7, 64, 200, CollectorTuning.STANDARD));
    Traffic large = measure(new Layout(5, 16, 486, 486, 7, 512, 200, CollectorTuning.STANDARD));
    System.out.printf("64 nodes: %s%n1,000 nodes: %s%n", small, large);

    assertThat(large.reclaimed()).isGreaterThan(large.commits() / 2);
    assertThat((double) large.leader() / large.commits())
        .isLessThan(1.5 * small.leader() / small.commits());
  }

  private static Traffic measure(Layout layout) {
    Story story = new Story(1, layout);
    long[] folders = story.newIds(EDITORS);
    story.commit(
        draft -> Arrays.stream(folders).forEach(folder -> draft.create(folder).link(ROOT, folder)));
    story.rest.await("a healthy cluster", () -> story.client.status().healthy());
    Arrays.stream(folders)
        .forEach(
            folder ->
                story.client.loop().repeat(EDIT_EVERY_MS, () -> replaceDocument(story, folder)));
    story.runUntil(record -> record instanceof SweepRecord.Execute);
    story.world.runFor(500);

    Map<String, Long> messages = new TreeMap<>();
    String leader = story.fleet.quorum().leader().orElseThrow();
    long[] counts = new long[3];
    story.oracle.watch(entry -> counts[0] += entry.record() instanceof Commit ? 1 : 0);
    story
        .world
        .wires()
        .watch(
            message -> {
              if (!message.from().equals(message.to())) {
                messages.merge(message.from(), 1L, Long::sum);
                messages.merge(message.to(), 1L, Long::sum);
                counts[1] +=
                    message.from().equals(leader) || message.to().equals(leader)
                        ? message.bytes()
                        : 0;
                counts[2]++;
              }
            });
    long reclaimedBefore = story.oracle.reclaimed().objects();
    story.world.runFor(MEASURED_MS);
    long relay =
        story.fleet.nodes(Role.RELAY).stream()
            .mapToLong(node -> messages.getOrDefault(node.name(), 0L))
            .max()
            .orElseThrow();
    return new Traffic(
        counts[0],
        story.oracle.reclaimed().objects() - reclaimedBefore,
        messages.get(leader),
        counts[1],
        relay,
        counts[2]);
  }

  /** Every commit makes one object and orphans another. */
  private static void replaceDocument(Story story, long folder) {
    long document = story.newId();
    Draft draft = new Draft(story.oracle.graph()).create(document);
    draft.write(folder).clear();
    story.client.commit(
        draft.link(folder, document).finish("document-" + document, () -> new byte[100]));
  }
}
