package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.Restore;
import winnow.backup.folder.Catalog;
import winnow.cli.SharedCluster.Output;
import winnow.model.IdSet;
import winnow.platform.Folders;
import winnow.testkit.JavaProcess;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.v1.StoredObject.State;

/** The commands backup and restore, on real processes with a window of 2 s. */
class ContinuousBackupTest extends BackedUpCluster {
  private static final int COVER_LENGTH_AT = 16;

  @Test
  void editsOfAWideListCostTheLogLittleAndRestoreAtEachTid() throws IOException {
    client.operator().setGrace(LONG_GRACE);
    long wide = child(0, "folder");
    client.update(tx -> tx.write(wide, Collections.nCopies(20_000, 0L), text("folder")));
    assertThat(backUpOnce().err()).isEmpty();
    List<Long> children = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      children.add(child(wide, "document"));
    }
    long middle = client.update(tx -> tx.unlink(wide, children.get(3)));
    var then = client.read(wide);
    client.update(tx -> tx.unlink(wide, 0));
    child(wide, "last");
    assertThat(backUpOnce().err()).isEmpty();

    long logBytes = 0;
    for (Path file : filesIn(folder)) {
      logBytes += file.toString().contains("/log/") ? expanded(file).size() : 0;
    }
    assertThat(logBytes).isBetween(1L, 60_000L);
    try (TestCluster earlier = restored("--at", middle)) {
      assertThat(earlier.client().read(wide).getRefsList()).isEqualTo(then.getRefsList());
    }
    try (TestCluster now = restored()) {
      assertThat(now.client().read(wide).getRefsList())
          .hasSize(40)
          .isEqualTo(client.read(wide).getRefsList());
      assertThat(now.client().read(wide).getData()).isEqualTo(text("folder"));
    }
  }

  @Test
  void aBackupThatWasKilledAndFellBehindRestoresWhatItSaysItCovers() throws Exception {
    long kept = child(0, "first");
    long doomed = child(0, "doomed");
    client.operator().setGrace(LONG_GRACE);
    Process killed = startBackup();
    long early;
    try {
      awaitBackedUp();
      assertThat(backUpOnce().err()).contains("in use by another backup");
      early = rewrite(kept, "second");
      rewrite(kept, "third");
      awaitBackedUp();
    } finally {
      killed.destroyForcibly().waitFor();
    }
    client.operator().setGrace(GRACE);
    long missed = client.update(tx -> tx.unlink(0, doomed));
    rewrite(kept, "fourth");
    awaitReclaimed(doomed);
    Time.sleep(GRACE);
    assertThat(client.status().getBackupLagMs()).isGreaterThan(GRACE.toMillis() / 2);

    Process stopped = startBackup();
    long orphan;
    try {
      awaitBackedUp();
      client.operator().pause("keeps the orphan");
      orphan = client.transact(tx -> tx.create(List.of(kept), text("orphan"))).value();
    } finally {
      stopped.toHandle().destroy();
    }
    assertThat(stopped.waitFor()).isZero();
    assertThat(stopped.inputReader().lines()).anyMatch(line -> line.contains("are not covered"));
    assertThat(command("restore", "--check", "--from", folder, "--at", missed).err())
        .contains("cannot restore TID " + missed, "it covers the TIDs");

    try (TestCluster then = restored("--at", early)) {
      assertThat(then.client().read(kept).getData()).isEqualTo(text("second"));
      assertThat(then.client().read(doomed).getData()).isEqualTo(text("doomed"));
      assertThat(then.client().read(orphan).getState()).isEqualTo(State.ABSENT);
      assertThat(then.client().newId()).isGreaterThan(client.allocate(1) + (1L << 40));
      assertThat(command("backup", "--once", "--dir", then.local().dir(), "--to", folder).err())
          .contains("another database");
    }
    try (TestCluster now = restored()) {
      assertThat(now.client().read(0).getRefsList()).containsExactly(kept);
      assertThat(now.client().read(kept).getData()).isEqualTo(text("fourth"));
      assertThat(now.client().read(doomed).getState()).isEqualTo(State.RECLAIMED);
      assertThat(now.client().read(orphan).getRefsList()).containsExactly(kept);
    }
  }

  @Test
  void everyDamagedCutMissingOrForeignFileIsNamedAndTheClusterStaysNew() throws IOException {
    Path other = scratch.resolve("other");
    long id = child(0, "in the base");
    client.operator().setGrace(LONG_GRACE);
    try (DirectClient visit = live.visit();
        Backup one = new Backup(visit, folder, Backup.Retention.STANDARD, _ -> {});
        Backup two = new Backup(visit, other, Backup.Retention.STANDARD, _ -> {})) {
      catchUp(one, two);
      rewrite(id, "in the log");
      catchUp(one, two);
    }
    // With its copy, a damaged catalog does no harm.
    List<Path> files = neededOnceTheCopyIsDeleted(folder);
    List<Path> foreign = neededOnceTheCopyIsDeleted(other);
    assertThat(files).anyMatch(file -> file.toString().contains("/log/"));

    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      Object[] restore = {"restore", "--dir", fresh.local().dir(), "--from", folder};
      for (Path file : files) {
        byte[] sound = Files.readAllBytes(file);
        for (int i = 0; i < sound.length; i++) {
          int at = i;
          assertNamed(file, bytes -> Arrays.copyOf(bytes, at));
          assertNamed(file, bytes -> flipped(bytes, at));
        }
        if (!file.getParent().endsWith("contents")) {
          byte[] others = Files.readAllBytes(foreign.get(files.indexOf(file)));
          assertNamed(file, _ -> others);
        }
        Files.delete(file);
        assertThat(command(restore).err())
            .contains(
                (file.getParent().endsWith("contents") ? file.getParent() : file) + " is missing");
        Files.write(file, sound);
      }
      assertThat(command(restore).exitCode()).isZero();
      assertThat(fresh.client().read(id).getData()).isEqualTo(text("in the log"));
    }
  }

  @Test
  void aCheckCountsNoTidAsCoveredWhoseFilesAreUnsound() throws IOException {
    long id = child(0, "in the older base");
    long old = client.status().getTid();
    backUpOnce();
    rewrite(id, "in the newer base");
    var baseAtOnce = new Backup.Retention(Duration.ofDays(1), Duration.ZERO);
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, baseAtOnce, _ -> {})) {
      backup.finishOneRun();
    }
    assertThat(command("restore", "--check", "--from", folder).out()).contains("TIDs " + old);
    Path file = folder.resolve(Catalog.read(folder).stretches().getFirst().objectsFile(0));
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, flipped(sound, sound.length / 2));

    Output check = command("restore", "--check", "--from", folder);

    assertThat(check.exitCode()).isOne();
    assertThat(check.err())
        .contains(file + " ", "it covers the TIDs")
        .doesNotContain("TIDs " + old);
  }

  @Test
  void anInterruptedRestoreIsNotFinishedWithAnotherStateOfItsTid() {
    long doomed = reclaimedAfterTheLastCommit();
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest());
        DirectClient visit = fresh.visit()) {
      Path target = fresh.local().dir();
      long tid = interruptedRestore(visit).tid();

      Output other = command("restore", "--dir", target, "--from", folder, "--at", tid);
      assertThat(other.out()).contains("Loading 2 objects");
      assertThat(other.err()).contains("another import has begun");
      assertThat(command("restore", "--dir", target, "--from", folder).out())
          .contains("Restored 1 objects as of TID " + tid);
      assertThat(fresh.client().read(doomed).getState()).isEqualTo(State.RECLAIMED);
    }
  }

  @Test
  void anInterruptedRestoreIsFinishedWithoutWhatWentAfterItsTidAlthoughTheBackupHasGoneOn() {
    long doomed = reclaimedAfterTheLastCommit();
    try (TestCluster fresh = TestCluster.throwaway(scratch, TestCluster.smallest());
        DirectClient visit = fresh.visit()) {
      long tid = interruptedRestore(visit).tid();
      reclaimedAfterABackup();
      backUpOnce();

      assertThat(command("restore", "--dir", fresh.local().dir(), "--from", folder).out())
          .contains("Restored 1 objects as of TID " + tid);
      assertThat(fresh.client().read(doomed).getState()).isEqualTo(State.RECLAIMED);
    }
  }

  @Test
  void aMomentHasExactlyTheOrphansThatWereStillThere() {
    long doomed = reclaimedAfterTheLastCommit();
    long detached = client.status().getTid();
    client.operator().setGrace(LONG_GRACE);
    long next = rewrite(0, "later");
    backUpOnce();

    assertThat(stateAt(detached + 1).reclaimed()).isEqualTo(new IdSet());
    assertThat(stateAt(next - 1).reclaimed()).isEqualTo(IdSet.of(doomed));
  }

  @Test
  void aMomentGetsTheWindowAndTheSweepLimitThatItHad() {
    client.operator().setGrace(LONG_GRACE);
    command("sweep", "limit", 10, "--dir", dir());
    long moment = rewrite(0, "guarded");
    backUpOnce();
    command("sweep", "limit", 1_000, "--dir", dir());
    client.operator().setGrace(GRACE);
    rewrite(0, "unguarded");
    backUpOnce();

    try (TestCluster then = restored("--at", moment)) {
      assertThat(then.client().status().getGraceMs()).isEqualTo(LONG_GRACE.toMillis());
      assertThat(then.client().status().getSweepLimit()).isEqualTo(10);
    }
  }

  @Test
  void newBasesLetOldFilesExpire() throws IOException {
    long id = child(0, "a secret");
    var retention = new Backup.Retention(Duration.ofSeconds(1), Duration.ofSeconds(1));
    long first;
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, retention, _ -> {})) {
      catchUp(backup);
      first = client.status().getTid();
      Path oldest = folder.resolve(backup.catalog().stretches().getFirst().folder());
      rewrite(id, "public");
      await("the first base is deleted", () -> !Files.exists(oldest));
    }

    assertThat(Catalog.read(folder).coverage().getFirst().from()).isGreaterThan(first);
    assertThat(filesThatHold("a secret")).isEmpty();
    assertThat(filesThatHold("public")).isNotEmpty();
    assertThat(command("restore", "--check", "--from", folder).out())
        .contains("sound for 2 objects");
  }

  @Test
  void aRetiredBackupCanBeTakenOutOfTheStatus() {
    backUpOnce();
    child(0, "later");
    assertThat(client.status().getBackupLagMs()).isPositive();

    assertThat(command("forget-backups", "--dir", dir()).exitCode()).isZero();

    assertThat(client.status().getBackupLagMs()).isZero();
  }

  private long reclaimedAfterTheLastCommit() {
    long doomed = child(0, "doomed");
    client.operator().setGrace(LONG_GRACE);
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, Backup.Retention.STANDARD, _ -> {})) {
      catchUp(backup);
      client.update(tx -> tx.unlink(0, doomed));
      catchUp(backup);
      client.operator().setGrace(GRACE);
      await(
          "the backup has seen it reclaimed",
          () -> {
            catchUp(backup);
            return new Restore(folder, OptionalLong.empty(), (_, _, _) -> {}).objects() == 1;
          });
    }
    return doomed;
  }

  private List<Path> filesThatHold(String body) throws IOException {
    List<Path> holders = new ArrayList<>();
    for (Path file : filesIn(folder)) {
      if (!file.endsWith("claim") && expanded(file).toStringUtf8().contains(body)) {
        holders.add(file);
      }
    }
    return holders;
  }

  /** What follows the file's cover, without its compression. */
  private static ByteString expanded(Path file) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      in.skipNBytes(COVER_LENGTH_AT);
      in.skipNBytes((long) in.readInt() + Integer.BYTES);
      try (var pieces = new ZstdInputStream(in)) {
        return ByteString.readFrom(pieces);
      }
    }
  }

  private static List<Path> neededOnceTheCopyIsDeleted(Path backup) throws IOException {
    Path contents = backup.resolve("contents");
    Files.delete(contents.resolve(Folders.list(contents).getLast()));
    return filesIn(backup).stream()
        .filter(it -> !it.endsWith("claim") && !it.endsWith("catalog"))
        .toList();
  }

  private Restore stateAt(long tid) {
    return new Restore(folder, OptionalLong.of(tid), (_, _, _) -> {});
  }

  private void assertNamed(Path file, UnaryOperator<byte[]> harm) throws IOException {
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, harm.apply(sound.clone()));
    assertThatThrownBy(() -> new Restore(folder, OptionalLong.empty(), (_, _, _) -> {}))
        .hasMessageStartingWith(file + " ");
    Files.write(file, sound);
  }

  private static byte[] flipped(byte[] bytes, int at) {
    bytes[at] ^= 1;
    return bytes;
  }

  private Process startBackup() throws IOException {
    return JavaProcess.of(
            Main.class, "backup", "--dir", dir().toString(), "--to", folder.toString())
        .redirectErrorStream(true)
        .start();
  }

  private void awaitBackedUp() {
    long tid = client.status().getTid();
    await("the backup has TID " + tid, () -> client.status().getBackupTid() >= tid);
  }
}
