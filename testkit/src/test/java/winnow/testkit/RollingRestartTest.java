package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.server.local.RollingRestart;

class RollingRestartTest {
  @TempDir Path folder;

  @Test
  void itStartsAStoppedNodeWithoutWhichThereIsNoStatus() {
    try (TestCluster cluster = TestCluster.throwaway(folder, TestCluster.smallest())) {
      cluster.local().kill("ledger-1");
      List<String> notes = new ArrayList<>();

      new RollingRestart(cluster.local(), notes::add).restart(_ -> false);

      assertThat(notes).containsExactly("Starting ledger-1, which was not running.");
      assertThat(cluster.local().process("ledger-1")).isPresent();
    }
  }
}
