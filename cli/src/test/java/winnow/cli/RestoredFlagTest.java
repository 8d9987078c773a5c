package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.command;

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
}
