package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.server.local.LocalCluster;

class LogErasureTest {
  static final String SECRET = "a body that the ledger must not keep";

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

  /**
   * It stays prepared until the log has been cut past it, so that only the members' tables have it.
   */
  @Test
  void theLedgerLetsGoOfAnAbortedTransactionsBodies() {
    var options = TestCluster.smallest().ledgers(3).grace(Duration.ofSeconds(1));
    LocalCluster cluster = LocalCluster.up(dir, options);
    try (var client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token());
        var prepared =
            client.prepare(
                Duration.ofMinutes(5),
                tx -> tx.create(List.of(), ByteString.copyFromUtf8(SECRET)))) {
      Time.await(
          Duration.ofMinutes(2), () -> "the log is not cut", () -> !holdsTheBody("ledger-1/raft"));
      assertThat(ledgersHoldTheBody()).isTrue();

      prepared.abort();

      Time.await(Duration.ofMinutes(2), () -> "a file holds the body", () -> !holdsTheBody("."));
    } finally {
      cluster.down();
    }
  }

  private boolean ledgersHoldTheBody() {
    return Stream.of("ledger-1", "ledger-2", "ledger-3").anyMatch(this::holdsTheBody);
  }

  private boolean holdsTheBody(String folder) {
    return holdsTheSecret(dir, folder);
  }

  static boolean holdsTheSecret(Path dir, String folder) {
    var search = new ProcessBuilder("grep", "-rqsF", SECRET, folder);
    try {
      return search.directory(dir.toFile()).start().onExit().join().exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
