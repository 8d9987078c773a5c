package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.continuous.Restore;
import winnow.client.WinnowClient;
import winnow.server.local.ClusterFile;
import winnow.server.local.LocalCluster;
import winnow.testkit.Time;
import winnow.v1.StoredObject;

/** Two of three ledger disks are lost on real processes, and the third is out of date. */
class ForceRecoveryTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @TempDir Path backup;
  @TempDir Path stoppedBackup;

  @Test
  void copiesThatAreAheadGiveUpWhatTheLedgerLost() throws IOException {
    LocalCluster cluster = LocalCluster.up(dir, new LocalCluster.Options().port(0).partitions(4));
    try (WinnowClient client = connect(cluster.file())) {
      assertThat(forceRecovery("--lose-commits")).as("refused while healthy").isOne();
      long kept = child(client, "kept");
      cluster.kill("store-1");
      cluster.kill("collector-1");
      // One more record, so that the ledger member is left no older than those two.
      client.allocate(1);
      cluster.kill("ledger-1");
      long lost = child(client, "lost");
      long lostTid = client.status().getTid();
      backUp();
      SharedCluster.command("backup", "--once", "--dir", dir, "--to", stoppedBackup);
      loseTwoLedgerDisks(cluster);
      List.of("ledger-1", "ledger-2", "ledger-3", "collector-1").forEach(cluster::start);
      long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      awaitRefusal("no store that answers and can go on");

      cluster.start("store-1");
      while (forceRecovery("--lose-commits") != 0) {
        assertThat(System.nanoTime()).as("the members have started").isLessThan(deadline);
      }
      cluster.up();
      // Before any new commit, so that the new base begins below the lost TIDs.
      assertThat(backUp()).contains("a new base is taken");

      assertThat(client.read(0).getRefsList()).containsExactly(kept);
      assertThat(client.read(lost).getState()).isEqualTo(StoredObject.State.ABSENT);
      assertThat(client.allocate(1)).isGreaterThan(1L << 40);
      assertThat(client.read(child(client, "new")).getVersion()).isGreaterThan(lostTid);
      assertThat(client.status().getPauseReason()).contains("forced recovery");
      assertThat(Main.commandLine().execute("audit", "--dir", dir.toString())).isZero();

      backUp();
      assertThat(backedUp(OptionalLong.of(lostTid))).containsOnly(0L, kept, lost);
      assertThatThrownBy(() -> backedUp(OptionalLong.of(lostTid + 1_000)))
          .hasMessageContaining("may have lost commits");
      assertThat(backedUp(OptionalLong.empty())).hasSize(3).contains(kept).doesNotContain(lost);
      assertNoSubtreeComesFromTheLostCommits(client, kept);
    } finally {
      cluster.down();
    }
  }

  @Test
  void itRefusesToRelyOnACopyThatIsNotWhole() throws IOException {
    LocalCluster cluster = LocalCluster.up(dir, new LocalCluster.Options().port(0).partitions(1));
    try (WinnowClient client = connect(cluster.file())) {
      long document = child(client, "only the stores that are ahead have it");
      // A store that is shut down saves all that it has applied.
      cluster.down();
      cluster.up();
      cluster.kill("store-1");
      client.allocate(1);
      cluster.kill("ledger-1");
      child(client, "lost");
      loseTwoLedgerDisks(cluster);
      List.of("store-2", "store-3").forEach(cluster::kill);
      MoreFiles.deleteDirectoryContents(
          cluster.folder("store-1").resolve("data/partitions/0/1/files"));
      List.of("ledger-1", "ledger-2", "ledger-3", "store-1").forEach(cluster::start);

      awaitRefusal("lacks the body of object " + document);
    } finally {
      cluster.down();
    }
  }

  private void assertNoSubtreeComesFromTheLostCommits(WinnowClient client, long top) {
    client.operator().setGrace(Duration.ofSeconds(2));
    SharedCluster.command("resume", "--dir", dir);
    client.update(transaction -> transaction.unlink(0, top));
    Time.await(
        Time.PROMISE,
        () -> top + " is not reclaimed",
        () -> client.read(top).getState() == StoredObject.State.RECLAIMED);

    Object[] words = {"restore-subtree", top, "--under", 0, "--from", stoppedBackup, "--dir", dir};
    assertThat(SharedCluster.command(words).err()).contains("recovery has lost", "--at");
  }

  private static WinnowClient connect(ClusterFile file) {
    return WinnowClient.builder(file.gateways(), file.token())
        .timeout(Duration.ofMinutes(2))
        .connect();
  }

  private static void loseTwoLedgerDisks(LocalCluster cluster) throws IOException {
    for (String ledger : List.of("ledger-2", "ledger-3")) {
      cluster.kill(ledger);
      MoreFiles.deleteDirectoryContents(cluster.folder(ledger));
    }
  }

  private void awaitRefusal(String reason) {
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    for (String given = refusal(); !given.contains(reason); given = refusal()) {
      assertThat(System.nanoTime()).as(given).isLessThan(deadline);
    }
  }

  private String backUp() {
    return SharedCluster.command("backup", "--once", "--dir", dir, "--to", backup).out();
  }

  private Set<Long> backedUp(OptionalLong at) {
    Set<Long> ids = ConcurrentHashMap.newKeySet();
    new Restore(backup, at, (_, _, _) -> {}).read(items -> items.forEach(it -> ids.add(it.id())));
    return ids;
  }

  private String refusal() {
    StringWriter errors = new StringWriter();
    int exit =
        Main.commandLine()
            .setErr(new PrintWriter(errors, true))
            .execute("force-recovery", "--dir", dir.toString(), "--lose-commits");
    assertThat(exit).as("the only store that is not ahead cannot go on").isOne();
    return errors.toString();
  }

  private int forceRecovery(String option) {
    return Main.commandLine().execute("force-recovery", "--dir", dir.toString(), option);
  }

  private static long child(WinnowClient client, String body) {
    return client
        .transact(
            transaction -> {
              long id = transaction.create(List.of(), ByteString.copyFromUtf8(body));
              transaction.link(0, id);
              return id;
            })
        .value();
  }
}
