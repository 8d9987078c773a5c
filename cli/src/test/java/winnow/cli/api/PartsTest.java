package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.command;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cli.SharedCluster;
import winnow.client.Transaction;
import winnow.client.WinnowClient;
import winnow.testkit.TestCluster;
import winnow.v1.ChangesRequest;
import winnow.v1.StageRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** Transactions in parts, on nodes that could not hold one whole. */
class PartsTest {
  private static final Duration LEASE = Duration.ofMinutes(5);
  private static final int FAN_OUT = 8;

  @TempDir Path scratch;

  /** The figures are those of pasting 1,685 items in Plone. */
  @Test
  void aLargePasteShowsAtOneTid() {
    try (TestCluster cluster = start(512);
        WinnowClient client = patientClient(cluster)) {
      long before = client.status().getTid();
      var prepared = client.prepare(LEASE, it -> paste(it, 88_262, 431));
      assertThat(client.read(prepared.value()).getState()).isEqualTo(StoredObject.State.ABSENT);
      assertThat(prepared.renew()).isPositive();

      long tid = prepared.finish();

      assertThat(client.read(prepared.value()).getVersion()).isEqualTo(tid);
      assertThat(
              client.changes(ChangesRequest.newBuilder().setAfter(before).build()).getCommitsList())
          .singleElement()
          .matches(commit -> commit.getTid() == tid && commit.getWrittenCount() == 88_262);
      assertReachable(cluster, 88_262);
    }
  }

  @Test
  void aBackupRestoresALargeTransactionAndNothingOfAStagedOne() {
    Path folder = scratch.resolve("backup");
    long staged;
    try (TestCluster cluster = start(768);
        WinnowClient client = patientClient(cluster)) {
      Object[] backUp = {"backup", "--once", "--dir", cluster.local().dir(), "--to", folder};
      assertThat(command(backUp).exitCode()).isZero();
      client.prepare(LEASE, it -> paste(it, 200_000, 327)).finish();
      staged = client.newId();
      client.stage(
          StageRequest.newBuilder()
              .setRequestId("abandoned")
              .addWrites(Write.newBuilder().setId(staged))
              .build());
      cluster.awaitHealthy();
      assertThat(command(backUp).exitCode()).isZero();
    }

    try (TestCluster restored = start(1200)) {
      assertThat(command("restore", "--from", folder, "--dir", restored.local().dir()).exitCode())
          .isZero();
      assertThat(restored.client().read(staged).getState()).isEqualTo(StoredObject.State.ABSENT);
      assertReachable(restored, 200_000);
    }
  }

  private TestCluster start(int memoryMib) {
    TestCluster cluster =
        TestCluster.throwaway(scratch, TestCluster.smallest().memoryMib(memoryMib));
    cluster.awaitHealthy();
    return cluster;
  }

  private static void assertReachable(TestCluster cluster, int objects) {
    cluster.awaitHealthy();
    SharedCluster.Output audit = command("audit", "--json", "--dir", cluster.local().dir());
    assertThat(audit.exitCode()).as(audit.err()).isZero();
    assertThat(audit.out()).containsPattern("\"reachable\": ?\"" + objects + "\"");
  }

  private static WinnowClient patientClient(TestCluster cluster) {
    TestCluster.Access access = cluster.access();
    return WinnowClient.builder(access.gateways(), access.token()).timeout(LEASE).connect();
  }

  /** Links a new tree under the root, in so many writes, and returns one of its leaves. */
  private static long paste(Transaction transaction, int writes, int bodyBytes) {
    ByteString body = ByteString.copyFrom(new byte[bodyBytes]);
    ArrayDeque<Long> tops = new ArrayDeque<>();
    long leaf = transaction.create(List.of(), body);
    tops.add(leaf);
    for (int i = 2; i < writes; i++) {
      int children = i % FAN_OUT == 0 ? Math.min(FAN_OUT - 1, tops.size()) : 0;
      tops.add(transaction.create(Stream.generate(tops::remove).limit(children).toList(), body));
    }
    transaction.write(0, List.copyOf(tops), body);
    return leaf;
  }
}
