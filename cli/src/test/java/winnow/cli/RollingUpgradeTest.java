package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
import winnow.model.codec.Codec;
import winnow.model.message.LedgerCalls;
import winnow.platform.JsonFiles;
import winnow.server.local.LocalCluster;
import winnow.server.node.VersionFile;
import winnow.testkit.TestCluster;
import winnow.v1.StoredObject;

/**
 * A cluster under load goes to a newer release, back, and there again for good. This program is the
 * newer one beside 0.4.0, and the older one beside the {@link NextRelease}.
 */
@Timeout(value = 20, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingUpgradeTest {
  private static final int OLD = Codec.SCHEMA;
  private static final int NEW = OLD + 1;
  private static final int WRITERS = 4;
  private static final int DETACHED = 500;

  @TempDir Path folder;
  private volatile boolean writing = true;
  private int probes;

  /** An object that counts the commits made to it. Each of them also orphans its last child. */
  private record Tally(long id, long commits) {}

  private interface Journey {
    void make() throws Exception;
  }

  @Test
  void fromTheLastRelease() throws Exception {
    OlderRelease last = OlderRelease.of(OlderRelease.V_0_5_0);
    Path dir = folder.resolve("cluster");
    last.up(dir, "--ledgers=3", "--stores=2", "--collectors=2", "--gateways=2");
    try (TestCluster cluster = TestCluster.in(dir)) {
      assertNoCommitFailsAndAPendingSweepSurvives(
          cluster,
          () -> {
            upgrade(dir);
            awaitVersions(cluster, Codec.PREVIOUS_SCHEMA, Codec.SCHEMA);
            awaitReclaiming(cluster);

            // An operator has switched only one of the collectors, which stops reclaiming.
            cluster.local().kill("collector-1");
            last.run("up", "--dir", dir).succeeded();
            await(
                "the status names the mix",
                () ->
                    cluster.client().status().getBlockersList().stream()
                        .anyMatch(it -> it.endsWith("run an older one: collector-1")));
            awaitAnalysis(cluster);

            last.run("upgrade", "--dir", dir, "--timeout=2m").succeeded();
            awaitVersions(cluster, Codec.PREVIOUS_SCHEMA, Codec.PREVIOUS_SCHEMA);
            awaitReclaiming(cluster);

            // The same under the older ledger.
            cluster.local().kill("collector-1");
            cluster.local().up();
            awaitAnalysis(cluster);

            upgrade(dir, "--finalize");
            awaitVersions(cluster, Codec.SCHEMA, Codec.SCHEMA);
            awaitReclaiming(cluster);
          });
    } finally {
      LocalCluster.open(dir).down();
    }
  }

  @Test
  void toTheNextRelease() throws Exception {
    NextRelease next = new NextRelease(Files.createDirectory(folder.resolve("next")));
    LocalCluster.Options options =
        TestCluster.smallest().ledgers(3).stores(2).gateways(2).grace(Duration.ofSeconds(2));
    try (TestCluster cluster = TestCluster.throwaway(folder, options)) {
      assertNoCommitFailsAndAPendingSweepSurvives(
          cluster,
          () -> {
            goForwardAndBack(cluster, next);
            goForwardForGood(cluster, next);
            assertThisProgramIsRefused(cluster, next);
          });
    }
  }

  private static void upgrade(Path dir, Object... more) {
    SharedCluster.Output output =
        command(
            ObjectArrays.concat(
                new Object[] {"upgrade", "--dir", dir, "--timeout=2m"}, more, Object.class));
    assertThat(output.exitCode()).as(output.err()).isZero();
  }

  private static void awaitAnalysis(TestCluster cluster) {
    long tid = cluster.client().status().getTid();
    await(
        "the collectors have analysed the commits so far",
        () -> cluster.client().status().getAnalysedTid() >= tid);
  }

  /** A count would also rise by a sweep that was under way, so it waits for a new orphan. */
  private void awaitReclaiming(TestCluster cluster) {
    WinnowClient client = cluster.client();
    long orphan = client.transact(edit -> edit.create(List.of(), ByteString.EMPTY)).value();
    probes++;
    await(
        "a new orphan is reclaimed",
        () -> client.read(orphan).getState() == StoredObject.State.RECLAIMED);
  }

  private void assertNoCommitFailsAndAPendingSweepSurvives(TestCluster cluster, Journey journey)
      throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      WinnowClient client = cluster.client();
      long question = leaveASweepPending(client);
      List<Future<Tally>> writers =
          Stream.generate(() -> publish(client, 1))
              .limit(WRITERS)
              .map(id -> threads.submit(() -> write(client, id)))
              .toList();
      try {
        journey.make();
      } finally {
        writing = false;
      }

      long orphans = DETACHED + 1L + probes;
      for (Future<Tally> writer : writers) {
        Tally tally = writer.get();
        assertThat(count(client.read(tally.id()))).isPositive().isEqualTo(tally.commits());
        orphans += tally.commits();
      }
      assertThat(FixtureWriter.questions(client)).containsExactly(question);
      client.operator().approveSweep(question);
      assertReclaimsExactly(cluster, orphans);
    }
  }

  private static void goForwardAndBack(TestCluster cluster, NextRelease next) throws Exception {
    Path dir = cluster.local().dir();
    assertThat(next.run("upgrade", "--dir", dir, "--timeout=2m").succeeded())
        .contains("--finalize");
    awaitVersions(cluster, OLD, NEW);

    upgrade(dir);
    awaitVersions(cluster, OLD, OLD);
    assertThatThrownBy(() -> cluster.client().operator().finalizeUpgrade(NEW))
        .hasMessageContaining("not every node is ready");
  }

  private static void goForwardForGood(TestCluster cluster, NextRelease next) throws Exception {
    next.run("upgrade", "--finalize", "--dir", cluster.local().dir(), "--timeout=2m").succeeded();
    awaitVersions(cluster, NEW, NEW);
    await(
        "every folder is marked",
        () ->
            cluster.nodes().stream()
                .allMatch(
                    node ->
                        contentOf(node.folder().resolve("version.json").toFile())
                            .contains(": " + NEW)));
  }

  /** Afterwards the stopped nodes start again, on what the next release has stored. */
  private static void assertThisProgramIsRefused(TestCluster cluster, NextRelease next)
      throws Exception {
    LocalCluster local = cluster.local();
    String tooOld = "this program is too old: the cluster has version " + NEW;
    assertThat(command("upgrade", "--dir", local.dir()).err()).contains(tooOld);
    assertThatThrownBy(
            () -> {
              try (DirectClient visitor = DirectClient.local(local.dir())) {
                visitor.askLedger(new LedgerCalls.GetNewest());
              }
            })
        .hasMessageContaining(tooOld);
    for (String node : List.of("ledger-1", "store-1", "collector-1", "gateway-2")) {
      local.kill(node);
      assertThatThrownBy(() -> local.start(node)).hasMessageContaining(tooOld);
    }

    // This is a node that was away when the upgrade was finalized.
    JsonFiles.write(local.folder("gateway-2").resolve("version.json"), new VersionFile(OLD));
    local.start("gateway-2");
    Path printed = local.dir().resolve("logs/gateway-2.out");
    await("it says why it stops", () -> contentOf(printed.toFile()).contains(tooOld));
    await("it has stopped", () -> local.process("gateway-2").isEmpty());

    next.run("up", "--dir", local.dir()).succeeded();
    cluster.awaitHealthy();
  }

  private static void assertReclaimsExactly(TestCluster cluster, long orphans) {
    await("the orphans are gone", () -> cluster.client().status().getObjectsReclaimed() >= orphans);
    SharedCluster.Output audit = command("audit", "--dir", cluster.local().dir(), "--timeout=2m");
    assertThat(audit.exitCode()).as(audit.toString()).isZero();
    assertThat(cluster.client().status().getObjectsReclaimed()).isEqualTo(orphans);
  }

  private static void awaitVersions(TestCluster cluster, int ofCluster, int ofPrograms) {
    await(
        "every node reports version " + ofPrograms,
        () ->
            cluster.client().status().getNodesList().stream()
                .allMatch(node -> node.getNewestClusterVersion() == ofPrograms));
    assertThat(cluster.client().status().getClusterVersion()).isEqualTo(ofCluster);
  }

  private static long leaveASweepPending(WinnowClient client) {
    client.operator().setSweepLimit(DETACHED / 2);
    long top = publish(client, DETACHED);
    client.update(edit -> edit.unlink(0, top));
    await("the sweep limit asks", () -> !FixtureWriter.questions(client).isEmpty());
    return FixtureWriter.questions(client).getFirst();
  }

  private static long publish(WinnowClient client, int children) {
    return client
        .transact(
            edit -> {
              List<Long> ids =
                  Stream.generate(() -> edit.create(List.of(), ByteString.EMPTY))
                      .limit(children)
                      .toList();
              long parent = edit.create(ids, ByteString.copyFromUtf8("0"));
              edit.link(0, parent);
              return parent;
            })
        .value();
  }

  private Tally write(WinnowClient client, long id) throws InterruptedException {
    long commits = 0;
    for (; writing; commits++) {
      client.update(
          edit ->
              edit.write(
                  id,
                  List.of(edit.create(List.of(), ByteString.EMPTY)),
                  ByteString.copyFromUtf8(Long.toString(count(edit.read(id)) + 1))));
      Thread.sleep(50);
    }
    return new Tally(id, commits);
  }

  private static long count(StoredObject tally) {
    return Long.parseLong(tally.getData().toStringUtf8());
  }
}
