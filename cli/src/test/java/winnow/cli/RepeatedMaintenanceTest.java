package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.platform.security.CredentialsFolder;
import winnow.platform.security.CredentialsFolder.Step;
import winnow.platform.security.Secret;
import winnow.server.local.LocalCluster;
import winnow.server.local.RollingRestart;
import winnow.testkit.TestCluster;

/** Maintenance does not begin again what has ended. */
class RepeatedMaintenanceTest {
  @TempDir Path dir;

  @Test
  void aRollingRestartStartsADeadStoreButNotADrainedOne() {
    try (TestCluster cluster = TestCluster.throwaway(dir, TestCluster.smallest().stores(4))) {
      cluster.awaitHealthy();
      cluster.client().operator().drain("store-1");
      SharedCluster.await(
          "it is empty",
          () ->
              cluster.client().status().getNodesList().stream()
                  .anyMatch(node -> node.getDraining() && node.getCopies() == 0));
      cluster.local().kill("store-1");
      cluster.local().kill("store-2");

      new RollingRestart(cluster.local(), _ -> {}).restart(_ -> false);

      assertThat(cluster.local().process("store-1")).isEmpty();
      assertThat(cluster.local().process("store-2")).isPresent();
      Secret secret = new CredentialsFolder(cluster.local().dir()).secret();
      assertThat(RotateCommand.behind(cluster.client().status(), secret)).doesNotContain("store-1");
    }
  }

  @Test
  void aRotationIsUnderWayUntilItsEndHasBeenSaid() {
    Secret.create(dir);
    CredentialsFolder credentials = new CredentialsFolder(dir);
    while (credentials.step() != Step.DROP_OLD) {
      credentials.advance();
    }
    List<Step> whenSaid = new ArrayList<>();
    StringWriter printed =
        new StringWriter() {
          @Override
          public void flush() {
            if (toString().contains("The rotation is done")) {
              whenSaid.add(credentials.step());
            }
          }
        };
    LocalCluster cluster = LocalCluster.up(dir, TestCluster.smallest());
    try {
      Main.commandLine()
          .setOut(new PrintWriter(printed))
          .execute("rotate", "--dir=" + dir, "--timeout=3m");
    } finally {
      cluster.down();
    }

    assertThat(whenSaid).startsWith(Step.DROP_OLD);
    assertThat(printed.toString()).contains("This run made no new ones");
    assertThat(credentials.step()).isEqualTo(Step.NONE);
  }
}
