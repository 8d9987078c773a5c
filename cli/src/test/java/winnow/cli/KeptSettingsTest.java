package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.testkit.TestCluster;
import winnow.v1.StatusReply;

/** The window and the sweep limit go with a database into its backups and exports, and back. */
class KeptSettingsTest {
  private static final Duration WEEK = Duration.ofDays(7);

  @TempDir Path scratch;

  @Test
  void everyKindOfRestoreBringsThemBack() {
    Path backup = scratch.resolve("backup");
    Path text = scratch.resolve("export.jsonl");
    Path binary = scratch.resolve("export.bin");
    try (TestCluster old = cluster(Duration.ofSeconds(5))) {
      run(old, "backup", "--once", "--to", backup, "--keep", "30d");
      // No commit follows these.
      old.client().operator().setGrace(WEEK);
      run(old, "sweep", "limit", 1234);
      run(old, "backup", "--once", "--to", backup);
      run(old, "export", "--jsonl", text);
      run(old, "export", binary);
    }
    assertThat(Catalog.lastKeepMs(BackupFiles.in(backup)))
        .isEqualTo(Duration.ofDays(30).toMillis());

    try (TestCluster fresh = cluster(Duration.ofSeconds(5))) {
      assertThat(run(fresh, "restore", "--from", backup)).contains("is 7d", "is 1234");
      assertSettings(fresh, WEEK, 1234);
    }
    try (TestCluster fresh = cluster(Duration.ofSeconds(5))) {
      run(fresh, "import", text);
      assertSettings(fresh, WEEK, 1234);
    }
    try (TestCluster fresh = cluster(WEEK.multipliedBy(2))) {
      run(fresh, "sweep", "limit", 99);
      assertThat(run(fresh, "import", binary)).contains("was 7d", "was 1234");
      assertSettings(fresh, WEEK.multipliedBy(2), 99);
    }
  }

  private static void assertSettings(TestCluster cluster, Duration grace, long limit) {
    StatusReply status = cluster.client().status();
    assertThat(status.getGraceMs()).isEqualTo(grace.toMillis());
    assertThat(status.getSweepLimit()).isEqualTo(limit);
  }

  private TestCluster cluster(Duration grace) {
    return TestCluster.throwaway(scratch, TestCluster.smallest().grace(grace));
  }

  private static String run(TestCluster cluster, Object... words) {
    StringWriter printed = new StringWriter();
    PrintWriter out = new PrintWriter(printed, true);
    String[] arguments =
        Stream.concat(Stream.of(words), Stream.of("--dir", cluster.local().dir()))
            .map(String::valueOf)
            .toArray(String[]::new);
    int exitCode = Main.commandLine().setOut(out).setErr(out).execute(arguments);
    assertThat(exitCode).as(printed.toString()).isZero();
    return printed.toString();
  }
}
