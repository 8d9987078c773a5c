package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
import winnow.server.backup.Import;
import winnow.server.backup.Visit;
import winnow.testkit.TestCluster;
import winnow.v1.ExplainReply;
import winnow.v1.ReferrersRequest;

/** The runbook's repair, for a reference that a program's own import has left dangling. */
class DanglingReferenceTest {
  private static final long MISSING = 8;

  @Test
  void droppingItAndRebuildingLeavesACleanAudit(@TempDir Path folder) {
    var options = TestCluster.smallest().grace(Duration.ofSeconds(1));
    try (TestCluster cluster = TestCluster.throwaway(folder, options);
        Visit visit = cluster.visit()) {
      WinnowClient client = cluster.client();
      Path dir = cluster.local().dir();
      load(visit);

      await(
          "the first audit pauses reclaiming",
          () -> client.status().getPauseReason().contains("audit"));
      assertThat(command("audit", "--dir", dir).out()).contains("do not exist: [8]");
      long auditsPause = client.status().getPausesList().getLast().getId();
      var refused = command("resume", "--dir", dir, auditsPause);
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.err()).contains("the index is wrong");
      assertThat(client.status().getPromiseKept()).isFalse();

      long referrer =
          client.referrers(ReferrersRequest.newBuilder().setId(MISSING).build()).getReferrers(0);
      client.update(edit -> edit.unlink(referrer, MISSING));
      command("rebuild", "--dir", dir);
      cluster.awaitHealthy();

      assertThat(command("audit", "--dir", dir).out()).contains("is clean");
      client.status().getPausesList().forEach(pause -> client.operator().resume(pause.getId()));
      assertThat(summaryAfterTheBuild(client)).endsWith("is being kept.");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/explain-calls-a-dangling-id-reachable.md",
      withExceptions = AssertionError.class)
  void theMissingObjectIsExplainedAsAbsent(@TempDir Path folder) {
    try (TestCluster cluster = TestCluster.throwaway(folder, TestCluster.smallest());
        Visit visit = cluster.visit()) {
      load(visit);
      WinnowClient client = cluster.client();
      await("the index is audited", () -> client.status().getPauseReason().contains("audit"));

      assertThat(client.explain(MISSING).getFate()).isEqualTo(ExplainReply.Fate.ABSENT);
    }
  }

  private static void load(Visit visit) {
    Import load = Import.begin(visit, 1, 0);
    Import.Writer writer = load.writer();
    writer.add(0, new long[] {7}, new byte[0]);
    writer.add(7, new long[] {MISSING}, new byte[0]);
    writer.flush();
    load.finish(2, 9, new IdSet());
  }

  /** The promise is suspended for a window after each build of the index. */
  private static String summaryAfterTheBuild(WinnowClient client) {
    await("that window is over", () -> !client.status().getSummary().contains("a new index"));
    return client.status().getSummary();
  }
}
