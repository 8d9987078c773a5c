package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.testkit.LogErasureTest.SECRET;
import static winnow.testkit.LogErasureTest.holdsTheSecret;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.server.local.LocalCluster;
import winnow.v1.CommitRequest;
import winnow.v1.StageRequest;
import winnow.v1.Write;

class LedgerRowErasureTest {
  @TempDir Path dir;

  @Test
  void theLedgerLetsGoOfMetadataAndOfAStagedPart() {
    LocalCluster cluster = LocalCluster.up(dir, TestCluster.smallest());
    try (var client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token())) {
      ByteString secret = ByteString.copyFromUtf8(SECRET);
      client.commit(CommitRequest.newBuilder().setMetadata(secret).build());
      client.stage(
          StageRequest.newBuilder()
              .setRequestId("staged")
              .setLeaseMs(300_000)
              .addWrites(Write.newBuilder().setId(client.newId()).setData(secret))
              .build());
      Time.await(
          Duration.ofMinutes(2),
          () -> "the log is not cut",
          () -> !holdsTheSecret(dir, "ledger-1/raft"));
      assertThat(holdsTheSecret(dir, "ledger-1")).isTrue();

      client.abort("staged");
      client.operator().setGrace(Duration.ofSeconds(1));

      Time.await(
          Duration.ofMinutes(2), () -> "a file holds the text", () -> !holdsTheSecret(dir, "."));
    } finally {
      cluster.down();
    }
  }
}
