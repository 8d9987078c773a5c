package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.testkit.TestCluster;

class RestoredFlagTest {
  @TempDir Path scratch;

  @Test
  void itPausesAStoppedClusterAndIsRefusedForARunningOne() {
    try (TestCluster cluster = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      Path dir = cluster.local().dir();
      assertThat(command("up", "--restored", "--dir", dir).err()).contains("'winnow pause'");
      assertThat(cluster.client().status().getPauseReason()).isEmpty();

      cluster.local().down();
      assertThat(command("up", "--restored", "--dir", dir).exitCode()).isZero();

      assertThat(cluster.client().status().getPauseReason()).contains("restored");
    }
  }

  @Test
  void itOutlastsAStartThatFails() throws IOException {
    try (TestCluster cluster = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      Path dir = cluster.local().dir();
      cluster.local().down();
      // The member cannot open its table, so it stops before it can lead.
      Path data = dir.resolve("ledger-1/data");
      Path aside = Files.move(data, scratch.resolve("aside"));
      Files.createFile(data);
      assertThat(command("up", "--restored", "--dir", dir).err()).contains("ledger-1 stopped");
      Files.delete(data);
      Files.move(aside, data);

      assertThat(command("up", "--dir", dir).exitCode()).isZero();

      assertThat(cluster.client().status().getPauseReason()).contains("restored");
    }
  }
}
