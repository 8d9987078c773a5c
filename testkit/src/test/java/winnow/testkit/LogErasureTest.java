package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.server.local.LocalCluster;

class LogErasureTest {
  private static final String SECRET = "a body that the ledger must not keep";

  @TempDir Path dir;

  @Test
  void anIdleLedgerLetsGoOfBodiesAndStillRestarts() {
    LocalCluster.Options options =
        new LocalCluster.Options()
            .port(0)
            .stores(1)
            .collectors(1)
            .gateways(1)
            .grace(Duration.ofSeconds(1));
    LocalCluster cluster = LocalCluster.up(dir, options);
    try (var client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token())) {
      client.update(tx -> tx.link(0, tx.create(List.of(), ByteString.copyFromUtf8(SECRET))));
      assertThat(ledgersHoldTheBody()).isTrue();

      for (int second = 0; second < 120 && ledgersHoldTheBody(); second++) {
        Time.sleep(Duration.ofSeconds(1));
      }

      assertThat(ledgersHoldTheBody()).isFalse();
      cluster.down();
      LocalCluster.up(dir, options);
      assertThat(client.read(client.read(0).getRefs(0)).getData().toStringUtf8()).isEqualTo(SECRET);
    } finally {
      cluster.down();
    }
  }

  private boolean ledgersHoldTheBody() {
    var search = new ProcessBuilder("grep", "-rqsF", SECRET, "ledger-1", "ledger-2", "ledger-3");
    try {
      return search.directory(dir.toFile()).start().onExit().join().exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
