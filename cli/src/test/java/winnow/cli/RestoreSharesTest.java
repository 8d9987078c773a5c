package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.command;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.DirectClient;
import winnow.backup.Import;
import winnow.backup.continuous.Backup;
import winnow.cli.SharedCluster.Output;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.testkit.TestCluster;
import winnow.v1.StoredObject.State;

/** Several runs of restore each load a share of one backup. */
class RestoreSharesTest {
  private static final long[] IDS =
      LongStream.range(20, 40).map(it -> it << Ids.BLOCK_BITS).toArray();
  private static final long RECLAIMED = Ids.FIRST;
  private static final ByteString EDITED = ByteString.copyFromUtf8("in the log");

  @TempDir Path scratch;

  private long tid;

  @Test
  void theDatabaseOpensOnlyOnceEveryShareIsLoaded() {
    backUp();
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      long objects = load(fresh, "1/3") + load(fresh, "3/3");
      assertThat(restore(fresh, "--finish", objects).err()).contains("were not added");
      objects += load(fresh, "2/3");
      load(fresh, "1/3");

      assertThat(objects).isEqualTo(IDS.length + 1);
      assertThat(restore(fresh, "--finish", objects).exitCode()).isZero();
      for (int i = 0; i < IDS.length; i++) {
        assertThat(fresh.client().read(IDS[i]).getData())
            .isEqualTo(i < 10 ? EDITED : ByteString.copyFrom(new byte[] {7}));
      }
      assertThat(fresh.client().read(RECLAIMED).getState()).isEqualTo(State.RECLAIMED);
    }
  }

  @Test
  void aShareNeedsATidAndANumberInItsRange() {
    assertThat(command("restore", "--from", scratch, "--share", "1/2").err()).contains("with --at");
    assertThat(command("restore", "--from", scratch, "--at", 1, "--share", "3/2").err())
        .contains("from 1/N to N/N");
  }

  private void backUp() {
    try (TestCluster live = TestCluster.throwaway(scratch, TestCluster.smallest().partitions(3));
        DirectClient visit = live.visit()) {
      Import load = Import.begin(visit, 1, 0);
      Import.Writer writer = load.writer();
      writer.add(Ids.ROOT, IDS, new byte[0]);
      LongStream.of(IDS).forEach(id -> writer.add(id, new long[0], new byte[] {7}));
      writer.flush();
      load.finish(IDS.length + 1, 1 << 20, IdSet.of(RECLAIMED));
      try (Backup backup = new Backup(visit, folder(), Backup.Retention.STANDARD, _ -> {})) {
        assertThat(
                command(
                        "backup",
                        "--assist",
                        "--once",
                        "--dir",
                        live.local().dir(),
                        "--to",
                        folder())
                    .err())
            .isEmpty();
        assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
        tid =
            live.client()
                .update(
                    tx ->
                        LongStream.of(IDS)
                            .limit(10)
                            .forEach(id -> tx.write(id, tx.read(id).getRefsList(), EDITED)));
        assertThat(backup.catchUpWithin(Duration.ofMinutes(2))).isTrue();
      }
    }
  }

  private long load(TestCluster into, String share) {
    Output output = restore(into, "--share", share);
    assertThat(output.exitCode()).as(output.err()).isZero();
    return Long.parseLong(output.out().replaceAll("\\D", ""));
  }

  private Output restore(TestCluster into, String option, Object value) {
    return command(
        "restore", "--dir", into.local().dir(), "--from", folder(), "--at", tid, option, value);
  }

  private Path folder() {
    return scratch.resolve("backup");
  }
}
