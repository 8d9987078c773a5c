package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.DirectClient;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Census;
import winnow.testkit.graph.Imported;
import winnow.testkit.graph.Region;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Shape;
import winnow.testkit.graph.layout.Layout;

/** A node that runs out of heap stops, and nothing here starts it again. */
class SmallHeapTest {
  private static final int HEAP_MIB = 80;
  private static final int ORPHANS = 2_200_000;

  @Test
  void oneComponentOfOrphansThatIsLargerThanEveryHeapIsReclaimed(@TempDir Path folder) {
    var options =
        TestCluster.smallest()
            .partitions(4)
            .grace(Duration.ofSeconds(1))
            // This variable outranks the command line. ZGC needs room to spare.
            .wrappers(
                _ ->
                    List.of(
                        "env",
                        "_JAVA_OPTIONS=-Xms%dm -Xmx%dm -XX:-UseZGC -XX:-UseG1GC -XX:+UseSerialGC"
                            .formatted(HEAP_MIB, HEAP_MIB)));
    try (TestCluster cluster = TestCluster.throwaway(folder, options);
        DirectClient nodes = cluster.visit()) {
      var bodies = new Bodies(1, Bodies.Sizes.SMALL);
      var session = Session.of(cluster.client(), bodies);
      Imported graph =
          Imported.load(
              nodes, session, new Region.Plan(Shape.PARENTS, ORPHANS, Layout.YOUNG, 0, bodies));
      cluster.awaitHealthy();
      // By default, a commit that orphans nearly everything waits for approval.
      cluster.client().operator().setSweepLimit(2L * ORPHANS);

      graph.archive().detach(session.edit());
      Census census = graph.site().check();

      assertThat(census.dead()).isGreaterThanOrEqualTo(ORPHANS);
      assertThat(census.deadBytes()).isGreaterThan((2L * HEAP_MIB) << 20);
      assertThat(cluster.client().status().getNodesList())
          .allSatisfy(
              node ->
                  assertThat(node.getCountersOrThrow("heap_bytes"))
                      .isLessThanOrEqualTo((long) HEAP_MIB << 20));
      assertThat(cluster.nodes())
          .allMatch(node -> cluster.local().process(node.name()).isPresent());
    }
  }
}
