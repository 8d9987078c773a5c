package winnow.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Shape;
import winnow.testkit.graph.layout.Layout;
import winnow.testkit.measure.Report;

/** Scenarios at toy size, each on a new database so that its counts must be exact. */
class SummaryTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  @TempDir Path folder;

  @Test
  void aBurstOfRealBodiesWithSparseIdsGivesItsSpaceBack() {
    var graph = new Settings.Graph(6_000, Layout.SPARSE, 1, Shape.SUBTREE, Bodies.Sizes.REAL, true);
    Map<String, String> summary = run("burst", graph, 0, SECOND);

    assertThat(number(summary, "dead_mb")).isBetween(15.0, 40.0);
    assertThat(number(summary, "back_pct")).isGreaterThanOrEqualTo(90);
    assertThat(number(summary, "space_s")).isPositive();
    assertThat(number(summary, "peak_mb") - number(summary, "before_mb"))
        .as("the rise in MB, against the manual's 16 MiB for each of the two partitions")
        .isBetween(0.0, 2 * (16 << 20) / 1e6);
  }

  @Test
  void aBurstOfImportedDocumentsKeepsTheirPictures() {
    var graph = new Settings.Graph(6_000, Layout.AGED, 1, Shape.DOCUMENTS, Bodies.Sizes.REAL, true);
    Map<String, String> summary = run("burst", graph, 0, SECOND);
    assertThat(number(summary, "caught_up_s")).isGreaterThanOrEqualTo(number(summary, "verdict_s"));
  }

  @Test
  void documentsCanBeCommittedToo() {
    var graph =
        new Settings.Graph(6_000, Layout.AGED, 3, Shape.DOCUMENTS, Bodies.Sizes.SMALL, false);
    assertThat(run("linked-burst", graph, 0, SECOND)).containsEntry("check", "passed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "versions", "queue"})
  void aLiveChainCountsTheRowsReadForItsCommits(String name) {
    assertThat(number(run(name, graph(200, Layout.SHUFFLED), 0, SECOND), "rows_per_commit"))
        .isPositive();
  }

  @Test
  void theDeadChainChangesPartitionAtEveryLink() {
    var options = TestCluster.smallest().partitions(8).grace(SECOND);
    Map<String, String> summary = run("dead-chain", graph(6_000, Layout.YOUNG), 0, options);
    assertThat(number(summary, "crossing_pct")).isEqualTo(100);
  }

  @Test
  void thePloneLoadFreesItsOldVersions() {
    assertThat(number(run("plone", graph(100, Layout.AGED), 0, SECOND), "kept_x")).isLessThan(10);
  }

  @Test
  void aSubtreeThatIsCutAndPastedStaysWhole() {
    assertThat(run("cut-and-paste", graph(6_000, Layout.AGED), 20, Duration.ofSeconds(5)))
        .containsEntry("cuts", "6");
  }

  @Test
  void rangesAreDeletedFromABTree() {
    assertThat(run("hard-commits", graph(6_000, Layout.SHUFFLED), 20, SECOND))
        .containsEntry("hard_commits", "2");
  }

  private static Settings.Graph graph(long size, Layout layout) {
    return new Settings.Graph(size, layout, 3, Shape.SUBTREE, Bodies.Sizes.SMALL, true);
  }

  private static double number(Map<String, String> summary, String name) {
    return Double.parseDouble(summary.get(name));
  }

  private Map<String, String> run(String name, Settings.Graph graph, int rate, Duration window) {
    return run(name, graph, rate, TestCluster.smallest().grace(window));
  }

  /** Gives the pairs of the last line that the run prints. */
  private Map<String, String> run(
      String name, Settings.Graph graph, int rate, LocalCluster.Options options) {
    var calm = new Settings.Trouble(List.of(), SECOND, Optional.empty(), 0, true);
    var settings =
        new Settings(
            3,
            2_000,
            graph,
            Bodies.Sizes.EDITORIAL,
            rate,
            4,
            Duration.ZERO,
            SECOND,
            Time.PROMISE,
            calm,
            true);
    var printed = new StringWriter();
    var report = new Report(new PrintWriter(printed));
    try (TestCluster cluster = TestCluster.throwaway(folder, options)) {
      Scenario.named(name).run(cluster, settings, report);
    }
    report.print();
    String last = printed.toString().lines().toList().getLast();
    assertThat(last).startsWith("summary: ").endsWith(" check=passed").hasSizeLessThan(2_000);
    return Splitter.on(' ').withKeyValueSeparator('=').split(last.substring("summary: ".length()));
  }
}
