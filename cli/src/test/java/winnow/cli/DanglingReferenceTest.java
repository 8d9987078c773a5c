package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.DirectClient;
import winnow.client.WinnowClient;
import winnow.ledger.ImportCalls;
import winnow.model.Ids;
import winnow.model.log.Notice;
import winnow.store.BulkCalls.Item;
import winnow.testkit.TestCluster;
import winnow.transfer.Loading;
import winnow.v1.ExplainReply;
import winnow.v1.ReferrersRequest;

/** The runbook's repair, for a reference that an earlier release's import has left dangling. */
class DanglingReferenceTest {
  private static final long MISSING = 8;

  @Test
  void droppingItAndRebuildingLeavesACleanAudit(@TempDir Path folder) {
    var options = TestCluster.smallest().grace(Duration.ofSeconds(1));
    try (TestCluster cluster = TestCluster.throwaway(folder, options);
        DirectClient visit = cluster.visit()) {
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
  void theMissingObjectIsExplainedAsAbsent(@TempDir Path folder) {
    try (TestCluster cluster = TestCluster.throwaway(folder, TestCluster.smallest());
        DirectClient visit = cluster.visit()) {
      load(visit);
      WinnowClient client = cluster.client();
      await("the index is audited", () -> client.status().getPauseReason().contains("audit"));

      assertThat(client.explain(MISSING).getFate()).isEqualTo(ExplainReply.Fate.ABSENT);
      client.update(edit -> edit.link(0, edit.create(List.of(), ByteString.EMPTY)));
      assertThat(client.explain(client.read(0).getRefs(1)).getFate())
          .isEqualTo(ExplainReply.Fate.REACHABLE);
    }
  }

  @Test
  void anExportOfItIsImportedOnlyWithTheMissingObjectAsALostOne(@TempDir Path folder) {
    long aboveAllIds = 1L << 61;
    Path export = folder.resolve("export");
    Path backup = folder.resolve("backup");
    try (TestCluster cluster = TestCluster.throwaway(folder, TestCluster.smallest());
        DirectClient visit = cluster.visit()) {
      load(visit, aboveAllIds);
      command("export", "--dir", cluster.local().dir(), export);
      command("backup", "--once", "--dir", cluster.local().dir(), "--to", backup);
    }
    for (String[] words :
        new String[][] {{"import", export.toString()}, {"restore", "--from=" + backup}}) {
      try (TestCluster cluster = TestCluster.throwaway(folder, TestCluster.smallest())) {
        Path dir = cluster.local().dir();
        assertThat(command(words[0], words[1], "--dir", dir).err()).contains("--missing-as-lost");
        assertThat(command(words[0], words[1], "--dir", dir, "--missing-as-lost").exitCode())
            .isZero();

        WinnowClient client = cluster.client();
        assertThat(client.read(7).getRefsList()).containsExactly(aboveAllIds);
        assertThat(client.newId()).isGreaterThan(aboveAllIds);
        await("the status counts it", () -> client.status().getLostBodies() == 1);
      }
    }
  }

  private static void load(DirectClient visit) {
    load(visit, MISSING);
  }

  private static void load(DirectClient visit, long missing) {
    List<Item> items =
        List.of(
            new Item(0, new long[] {7}, new byte[0]),
            new Item(7, new long[] {missing}, new byte[0]));
    // Loading.finish would refuse these objects.
    visit.call(
        transferClient -> {
          Loading loading = Loading.begin(transferClient, 1, 0);
          long[] counts = new long[transferClient.partitions()];
          int partition = Ids.partition(Ids.ROOT, counts.length);
          loading.send(transferClient, partition, items);
          counts[partition] = items.size();
          var base = new Notice.Base(9, counts, new long[0]);
          return transferClient.askLedger(new ImportCalls.Finish(loading.tid(), base, "imported"));
        });
  }

  /** The promise is suspended for a window after a build that could not replay the window. */
  private static String summaryAfterTheBuild(WinnowClient client) {
    await("that window is over", () -> !client.status().getSummary().contains("a new index"));
    return client.status().getSummary();
  }
}
