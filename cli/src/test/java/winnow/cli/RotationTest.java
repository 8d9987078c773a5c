package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.SharedCluster.command;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.DirectClient;
import winnow.client.WinnowClient;
import winnow.platform.security.Secret;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;

/** A cluster under load, with a secret of 0.2.0, is rotated by commands that are killed. */
@Timeout(value = 20, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RotationTest {
  @TempDir Path dir;
  private volatile boolean writing = true;

  @Test
  void noCommitFailsAndTheOldCredentialsEnd() throws Exception {
    Fixture.writeOldSecret(dir, "an old cluster");
    Secret old = Secret.read(dir.resolve(Secret.FILE));
    LocalCluster cluster =
        LocalCluster.up(dir, TestCluster.smallest().ledgers(3).stores(2).gateways(2));
    List<String> gateways = cluster.file().gateways();

    try (WinnowClient client =
            WinnowClient.builder(gateways, () -> cluster.file().applicationToken())
                .timeout(Duration.ofMinutes(3))
                .connect();
        DirectClient backup = DirectClient.local(dir);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(backup.declare(false)).isFalse();
      Future<Integer> commits = threads.submit(() -> write(client));
      try {
        killRotationAt("Step 1", "Restarting store-2");
        assertThat(rotate("--step")).contains("under way", "ca.pem").doesNotContain("Step 2");
        assertThat(cluster.file().token()).isEqualTo(old.token());

        killRotationAt("Step 2", "Restarting gateway-2");
        assertThat(cluster.file().token()).isNotEqualTo(old.token());
        askStatus(gateways, old.token());
        askStatus(gateways, cluster.file().monitoringToken());
        assertThat(rotate("--step")).contains("the new tokens").doesNotContain("Step 3");
        askStatus(gateways, old.token());
        cluster.kill("ledger-1");

        killRotationAt("Step 3", "Restarting ledger");
        assertThat(rotate()).contains("is done").doesNotContain("Step 1");
      } finally {
        writing = false;
      }

      int made = commits.get();
      assertThat(client.read(0).getData().size()).isPositive().isEqualTo(made);
      assertThat(backup.declare(false)).isFalse();
      assertRefused(cluster, old);
      assertThat(Files.readString(dir.resolve(Secret.FILE))).doesNotContain("authorityKey");
    } finally {
      cluster.down();
    }
  }

  private static void assertRefused(LocalCluster cluster, Secret old) {
    for (String gateway : cluster.file().gateways()) {
      for (String token : old.tokens().keySet()) {
        assertThatThrownBy(() -> askStatus(List.of(gateway), token))
            .hasMessageContaining("not one of this cluster's");
      }
    }
  }

  private static void askStatus(List<String> gateways, String token) {
    try (WinnowClient client = WinnowClient.connect(gateways, token)) {
      assertThat(client.status().getTid()).isPositive();
    }
  }

  private String rotate(String... options) {
    SharedCluster.Output output =
        command(
            Stream.concat(Stream.of("rotate", "--dir=" + dir, "--timeout=3m"), Stream.of(options))
                .toArray());
    assertThat(output.exitCode()).as(output.toString()).isZero();
    return output.out();
  }

  private void killRotationAt(String step, String line) throws Exception {
    Programs.Result result =
        Programs.run(
            dir,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            KilledRotation.class.getName(),
            "(?s).*" + step + ".*" + line + ".*");
    assertThat(result.exit()).as(result.output()).isEqualTo(KilledRotation.KILLED);
  }

  /** Halts soon after its output matches, which is usually while it waits for a node to stop. */
  public static final class KilledRotation {
    static final int KILLED = 137;

    private KilledRotation() {}

    public static void main(String[] pattern) {
      StringWriter printed =
          new StringWriter() {
            @Override
            public void flush() {
              if (toString().matches(pattern[0])) {
                CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS)
                    .execute(() -> Runtime.getRuntime().halt(KILLED));
              }
            }
          };
      PrintWriter output = new PrintWriter(printed, true);
      Main.commandLine().setOut(output).setErr(output).execute("rotate", "--dir=.", "--timeout=3m");
      System.out.println(printed);
      Runtime.getRuntime().halt(0);
    }
  }

  /** Each commit makes the root's body one byte longer. */
  private int write(WinnowClient client) throws InterruptedException {
    int commits = 0;
    for (; writing; commits++) {
      client.update(
          edit ->
              edit.write(
                  0, List.of(), edit.read(0).getData().concat(ByteString.copyFromUtf8("x"))));
      Thread.sleep(50);
    }
    return commits;
  }
}
