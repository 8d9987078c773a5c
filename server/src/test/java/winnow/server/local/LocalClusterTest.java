package winnow.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.model.Role;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.net.FreePorts;
import winnow.platform.security.Secret;
import winnow.server.local.LocalCluster.Options;

class LocalClusterTest {
  @TempDir Path dir;

  @AfterEach
  void stopAll() {
    if (Files.exists(dir.resolve(Layout.FILE))) {
      LocalCluster.open(dir).down();
    }
  }

  @Test
  void upReplacesOnlyTheNodesThatAreLostDiskAndAll() throws IOException {
    LocalCluster cluster = LocalCluster.up(dir, new Options().port(0));
    ClusterFile before = cluster.file();
    assertThat(before.nodes()).hasSize(11);
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(dir.resolve("cluster.json"))))
        .isEqualTo("rw-------");
    writeRoot(cluster, "kept");

    List<String> lost = List.of("gateway-1", "ledger-2", "store-3", "collector-1");
    for (String name : lost) {
      cluster.kill(name);
      MoreFiles.deleteDirectoryContents(cluster.folder(name));
    }
    cluster.up();

    assertThat(cluster.file().nodes())
        .filteredOn(node -> !before.nodes().contains(node))
        .map(ClusterFile.Node::name)
        .isEqualTo(lost);
    try (WinnowClient client = connect(cluster)) {
      assertThat(client.status().getHealthy()).isTrue();
    }
    assertThat(readRoot(cluster)).isEqualTo("kept");
  }

  @Test
  void dataSurvivesDownAndTheClusterMayGrowButNotChange() {
    LocalCluster cluster = LocalCluster.up(dir, smallest().grace(Duration.ofSeconds(5)));
    writeRoot(cluster, "kept");
    List<ProcessHandle> processes =
        cluster.file().nodes().stream()
            .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
            .toList();

    assertThat(cluster.down()).isEqualTo(4);
    assertThat(processes).allMatch(Processes::ended);
    LocalCluster.up(dir, new Options().stores(2));

    assertThat(cluster.file().nodes(Role.STORE)).hasSize(2);
    assertThat(readRoot(cluster)).isEqualTo("kept");
    assertRefused(new Options().grace(Duration.ofSeconds(6)), "grace window is 5s");
    assertRefused(new Options().stores(1), "never removes");

    assertRefused(new Options().port(1234), "cannot change");
  }

  @Test
  void aPidThatNowBelongsToAStrangerIsNotSignalled() throws IOException {
    Process stranger = new ProcessBuilder("sleep", "600").start();
    try {
      Layout layout = Layout.found(smallest(), 20_000);
      JsonFiles.write(dir.resolve(Layout.FILE), layout);
      ClusterFile.publish(dir, layout, Secret.create(dir), Map.of("store-1", stranger.toHandle()));

      LocalCluster.open(dir).kill("store-1");

      assertThat(LocalCluster.open(dir).down()).isZero();
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void aTakenPortIsNamedAndLeavesNoClusterBehind() throws IOException {
    try (ServerSocket taken =
        new ServerSocket(FreePorts.reserve(dir, 10), 1, InetAddress.getLoopbackAddress())) {
      assertRefused(smallest().port(taken.getLocalPort()), "port " + taken.getLocalPort());
    }

    assertThatThrownBy(() -> LocalCluster.open(dir)).hasMessageContaining("there is no cluster");
  }

  @Test
  void aFolderFromAnotherClusterIsRefusedBeforeAnyNodeStarts() throws IOException {
    Files.createDirectory(dir.resolve("store-1"));
    Files.writeString(
        dir.resolve("store-1/node.json"),
        "{\"format\": 1, \"clusterId\": \"theirs\", \"role\": \"store\", \"name\": \"store-1\"}");

    assertRefused(smallest(), "store-1 belongs to another cluster");
    assertThat(dir.resolve("logs")).doesNotExist();
  }

  @Test
  void aNodeThatCannotStartIsQuotedAndTheRestAreStopped() {
    List<String> failing = List.of("sh", "-c", "echo out of luck; exit 1");

    assertRefused(
        smallest().wrappers(name -> name.equals("store-1") ? failing : List.of()),
        "store-1 stopped: out of luck");
    assertThat(LocalCluster.open(dir).down()).isZero();
  }

  @Test
  void impossibleShapesAreRefused() {
    assertRefused(smallest().stores(0), "--stores must be from 1");
    assertRefused(smallest().ledgers(2), "odd number");
    assertRefused(smallest().port(65_534), "leaves no room");
    assertRefused(smallest().partitions(0), "partitions");
  }

  private static Options smallest() {
    return new Options().port(0).ledgers(1).stores(1).collectors(1).gateways(1).partitions(2);
  }

  private void assertRefused(Options options, String cause) {
    assertThatThrownBy(() -> LocalCluster.up(dir, options))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining(cause);
  }

  private static void writeRoot(LocalCluster cluster, String text) {
    try (WinnowClient client = connect(cluster)) {
      client.update(transaction -> transaction.write(0, List.of(), ByteString.copyFromUtf8(text)));
    }
  }

  private static String readRoot(LocalCluster cluster) {
    try (WinnowClient client = connect(cluster)) {
      return client.read(0).getData().toStringUtf8();
    }
  }

  private static WinnowClient connect(LocalCluster cluster) {
    return WinnowClient.connect(cluster.file().gateways(), cluster.file().applicationToken());
  }
}
