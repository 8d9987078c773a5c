package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Backup;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Stretch;
import winnow.cli.Programs.Result;
import winnow.client.WinnowClient;
import winnow.model.codec.Codec;
import winnow.runtime.ClusterVersion;
import winnow.server.local.LocalCluster;
import winnow.server.node.VersionFile;
import winnow.testkit.TestCluster;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * What the real programs of the earlier releases do with a folder that this one has used, and what
 * this one does beside theirs.
 */
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OlderReleasesTest {
  private static final String[] SMALLEST = {
    "--ledgers=1", "--stores=1", "--collectors=1", "--gateways=1"
  };

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "59c3cdb, 0.1.0-final.zip, reads only format 1",
    "fd991a4, fd991a4.zip, reads only format 1",
    "fa252377, 0.2.0.zip, reads only formats 1 to 2",
    "e2d49607, 0.3.0.zip, this program is too old",
    "42a5cac3, 0.4.0.zip, this program is too old",
    "ec9a704a, 0.5.0.zip, this program is too old"
  })
  void anUpgradedFolderIsRefusedUntouched(String commit, String fixture, String reason)
      throws Exception {
    OlderRelease older = OlderRelease.of(commit);
    Path dir = Files.createDirectory(folder.resolve("cluster"));
    Fixture.unpack(Fixture.FOLDER.resolve(fixture), dir);
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try {
      assertThat(command("forget-backups", "--dir", dir).exitCode()).isZero();
      SharedCluster.Output finalized =
          command("upgrade", "--finalize", "--dir", dir, "--timeout=2m");
      assertThat(finalized.exitCode()).as(finalized.err()).isZero();
      await(
          "every folder is marked",
          () ->
              Fixture.NODES.stream()
                  .allMatch(
                      node ->
                          contentOf(dir.resolve(node + "/version.json").toFile())
                              .contains(": " + Codec.SCHEMA)));
    } finally {
      local.down();
    }
    Map<Path, HashCode> upgraded = contents(dir, Fixture.NODES);

    Result salvage = older.run("salvage", folder.resolve("salvaged"), dir + "/store-1");
    assertThat(contents(dir, Fixture.NODES)).as(salvage.output()).isEqualTo(upgraded);
    assertRefused(salvage, reason);

    for (String node : Fixture.NODES) {
      Result start =
          older.run(
              "node",
              "--role=" + node.replace("-1", ""),
              "--name=" + node,
              "--dir=" + dir.resolve(node),
              "--secret=" + dir.resolve("secret.json"),
              "--address=127.0.0.1:1",
              "--ledgers=127.0.0.1:" + (node.startsWith("ledger") ? 1 : 9));
      assertThat(contents(dir, Fixture.NODES)).as(start.output()).isEqualTo(upgraded);
      assertRefused(start, reason);
    }
  }

  @Test
  void theLastReleaseCanUseItsBackupUntilTheUpgradeIsFinalized() throws Exception {
    OlderRelease last = OlderRelease.of(OlderRelease.V_0_5_0);
    Path dir = Files.createDirectory(folder.resolve("cluster"));
    last.up(dir, SMALLEST);
    Path backup = folder.resolve("backup");
    Object[] backUp = {"backup", "--once", "--dir", dir, "--to", backup, "--base-every", "1s"};
    LocalCluster local = LocalCluster.open(dir);
    try (TestCluster cluster = TestCluster.in(dir)) {
      last.run(backUp).succeeded();
      assertThat(command("upgrade", "--dir", dir, "--timeout=2m").exitCode()).isZero();
      WinnowClient client = cluster.client();
      long list = publish(client, 100);
      long tid = 0;
      try (DirectClient visit = cluster.visit();
          Backup running = new Backup(visit, backup, Backup.Retention.STANDARD, _ -> {})) {
        for (int step = 0; step < 3; step++) {
          BackedUpCluster.catchUp(running);
          tid = client.update(edit -> edit.link(list, edit.create(List.of(), ByteString.EMPTY)));
        }
        BackedUpCluster.catchUp(running);
      }
      assertThat(last.run("restore", "--check", "--from", backup).output())
          .contains("is sound for", "as of TID " + tid);
      assertThat(command(backUp).err()).isEmpty();

      tid = client.update(edit -> edit.link(list, 0));
      last.run(backUp).succeeded();
      assertThat(last.run("restore", "--check", "--from", backup).output())
          .contains("is sound for", "as of TID " + tid);

      assertThat(command(backUp).err()).isEmpty();
      assertThat(command("upgrade", "--finalize", "--dir", dir, "--timeout=2m").err()).isEmpty();
      tid = client.update(edit -> edit.unlink(list, 0));
      assertThat(command(backUp).err()).isEmpty();
      assertThat(command("restore", "--check", "--from", backup).out())
          .contains("as of TID " + tid);
    } finally {
      local.down();
    }
  }

  @Test
  void aBackupInAnOlderFormatGoesOnInTheNewest() throws Exception {
    Path dir = Files.createDirectory(folder.resolve("cluster"));
    Fixture.unpack(Fixture.FOLDER.resolve("0.4.0.zip"), dir);
    Path backup = dir.resolve(Fixture.BACKUP);
    assertThat(Catalog.isOld(BackupFiles.in(backup))).isTrue();
    LocalCluster local = LocalCluster.up(dir, TestCluster.smallest());
    try (TestCluster cluster = TestCluster.in(dir)) {
      WinnowClient client = cluster.client();
      long list = publish(client, 100);
      assertThat(
              command("backup", "--once", "--dir", dir, "--to", backup, "--base-every", "1s").err())
          .isEmpty();
      client.update(edit -> edit.link(list, edit.create(List.of(), ByteString.EMPTY)));
      long tid;
      Stretch.Start oldest = Catalog.read(backup).stretches().getFirst().start();
      var brief = new Backup.Retention(Duration.ofSeconds(1), Duration.ofDays(1));
      try (DirectClient visit = cluster.visit();
          Backup running = new Backup(visit, backup, brief, _ -> {})) {
        await(
            "the first base has expired",
            () -> !running.catalog().stretches().getFirst().start().equals(oldest));
        await("it changes its format", () -> !Catalog.isOld(BackupFiles.in(backup)));
        tid = client.update(edit -> edit.link(list, 0));
        BackedUpCluster.catchUp(running);
      }
      assertThat(command("restore", "--check", "--from", backup).out())
          .contains("as of TID " + tid);
      OlderRelease older = OlderRelease.of(OlderRelease.V_0_4_0);
      assertThat(older.run("restore", "--check", "--from", backup).output())
          .contains("has format 5");
    } finally {
      local.down();
    }
  }

  @Test
  void aClusterOfTheReleaseBeforeTheLastNeedsAStop() throws Exception {
    Path dir = folder.resolve("cluster");
    OlderRelease older = OlderRelease.of(OlderRelease.V_0_4_0);
    older.up(dir, SMALLEST);
    LocalCluster local = LocalCluster.open(dir);
    try (TestCluster cluster = TestCluster.in(dir)) {
      long top = publish(cluster.client(), 1);
      assertRollingIsRefused(local);

      local.down();
      local.up();

      assertThat(cluster.client().status().getClusterVersion()).isEqualTo(Codec.PREVIOUS_SCHEMA);
      assertThat(cluster.client().read(top).getRefsCount()).isOne();
      assertThat(VersionFile.isRecent(local.folder("ledger-1"))).isTrue();
    } finally {
      local.down();
    }
  }

  @Test
  void aClusterThatWasNeverFinalizedNeedsAStopAndKeepsWhatAwaitsApproval() throws Exception {
    Path dir = folder.resolve("cluster");
    OlderRelease.of(OlderRelease.V_0_3_0).up(dir, SMALLEST);
    OlderRelease last = OlderRelease.of(OlderRelease.V_0_4_0);
    LocalCluster local = LocalCluster.open(dir);
    try (TestCluster cluster = TestCluster.in(dir)) {
      WinnowClient client = cluster.client();
      client.operator().setSweepLimit(10);
      long top = publish(client, 30);
      long document = client.read(client.read(top).getRefs(0)).getRefs(0);
      client.update(edit -> edit.unlink(0, top));
      await("the sweep limit asks", () -> !FixtureWriter.questions(client).isEmpty());
      long detach = FixtureWriter.questions(client).getFirst();
      client.update(edit -> edit.write(top, List.of(), ByteString.EMPTY));
      awaitALaterSweep(client);

      assertRollingIsRefused(local);
      last.run("upgrade", "--dir", dir).succeeded();
      assertRollingIsRefused(local);
      last.run("up", "--dir", dir).succeeded();
      client.operator().rebuild();
      await("the rebuild asks too", () -> FixtureWriter.questions(client).size() == 2);
      FixtureWriter.questions(client).stream()
          .filter(id -> id != detach)
          .forEach(client.operator()::approveSweep);
      awaitALaterSweep(client);
      assertThat(isReclaimed(client, document)).isFalse();

      local.down();
      local.up();

      assertThat(client.status().getClusterVersion()).isEqualTo(Codec.PREVIOUS_SCHEMA);
      assertThat(client.status().getPauseReason()).contains(Long.toString(detach));
      assertThat(isReclaimed(client, document)).isFalse();
      client.operator().approveSweep(detach);
      client.operator().resume();
      await("the approved orphans go", () -> isReclaimed(client, document));
    } finally {
      local.down();
    }
  }

  /** It leaves the collector stopped. */
  private static void assertRollingIsRefused(LocalCluster local) throws IOException {
    local.kill("collector-1");
    Map<Path, HashCode> before = contents(local.dir(), List.of("collector-1"));
    long store = local.process("store-1").orElseThrow().pid();

    assertThat(command("upgrade", "--dir", local.dir()).err())
        .contains(ClusterVersion.CLUSTER_TOO_OLD);
    assertThatThrownBy(local::up).hasMessageContaining(ClusterVersion.CLUSTER_TOO_OLD);

    assertThat(contents(local.dir(), List.of("collector-1"))).isEqualTo(before);
    assertThat(local.process("store-1").orElseThrow().pid()).isEqualTo(store);
    assertThat(VersionFile.isRecent(local.folder("ledger-1"))).isFalse();
  }

  /** Returns an object under the root that has a folder of documents. */
  private static long publish(WinnowClient client, int documents) {
    return client
        .transact(
            edit -> {
              List<Long> ids =
                  Stream.generate(() -> edit.create(List.of(), ByteString.EMPTY))
                      .limit(documents)
                      .toList();
              long top = edit.create(List.of(edit.create(ids, ByteString.EMPTY)), ByteString.EMPTY);
              edit.link(0, top);
              return top;
            })
        .value();
  }

  private static void awaitALaterSweep(WinnowClient client) {
    long top = publish(client, 0);
    client.update(edit -> edit.unlink(0, top));
    await("a later orphan has gone", () -> isReclaimed(client, top));
  }

  private static boolean isReclaimed(WinnowClient client, long id) {
    return client.versions(ReadRequest.newBuilder().addIds(id).build()).getObjects(0).getState()
        == StoredObject.State.RECLAIMED;
  }

  private static void assertRefused(Result result, String reason) {
    assertThat(result.exit()).isOne();
    assertThat(result.output()).contains(reason);
  }

  private static Map<Path, HashCode> contents(Path dir, List<String> nodes) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    for (String node : nodes) {
      try (Stream<Path> paths = Files.walk(dir.resolve(node))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          hashes.put(file, Hashing.sha256().hashBytes(Files.readAllBytes(file)));
        }
      }
    }
    return hashes;
  }
}
