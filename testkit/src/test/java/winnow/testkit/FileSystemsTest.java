package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.platform.disk.Ballast;
import winnow.platform.disk.FolderDisk;
import winnow.runtime.Damaged;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.server.local.LocalCluster;
import winnow.testkit.chaos.fault.Volume;
import winnow.v1.ReferrersRequest;

/** A store's use of files, with its data folder on a file system of its own. It needs root. */
class FileSystemsTest {
  private static final int REGION_BYTES = 1 << 20;
  private static final int MOVED_BYTES = REGION_BYTES / 4;
  private static final int REGIONS = 32;

  @TempDir Path scratch;

  @BeforeEach
  void requireLoopDevices() {
    assumeTrue(
        System.getenv("CI") != null || Files.isWritable(Path.of("/dev/loop-control")),
        "needs root, and loop devices");
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-1", "collector-1", "ledger-1"})
  void aNodeStartsAndServesOnADiskWithNoByteLeftMoreThanOnce(String node) throws IOException {
    try (Volume volume = new Volume(scratch)) {
      LocalCluster cluster = upWithOneNodeOn(volume, node);
      try (var client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token())) {
        client.update(tx -> tx.link(0, tx.create(List.of(), ByteString.EMPTY)));
        for (int start = 0; start < 2; start++) {
          cluster.kill(node);
          volume.exhaust();

          cluster.up();

          var child = ReferrersRequest.newBuilder().setId(client.read(0).getRefs(0)).build();
          assertThat(client.referrers(child).getReferrersList()).containsExactly(0L);
          assertThat(cluster.process(node)).isPresent();
        }
      } finally {
        cluster.down();
      }
    }
  }

  @Test
  void aClusterWhoseWholeFolderHasNoByteLeftStarts() throws IOException {
    try (Volume volume = new Volume(scratch)) {
      var options =
          new LocalCluster.Options().port(0).ledgers(1).stores(1).collectors(1).gateways(1);
      LocalCluster cluster = LocalCluster.up(volume.folder().resolve("db"), options.partitions(2));
      try (var client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token())) {
        client.update(tx -> tx.link(0, tx.create(List.of(), ByteString.EMPTY)));
        cluster.down();
        volume.exhaust();

        cluster.up();

        assertThat(client.read(0).getRefsList()).hasSize(1);
      } finally {
        cluster.down();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-1", "ledger-1"})
  void aRunningNodeOutlastsWhateverTookItsLastByte(String node) throws IOException {
    try (Volume volume = new Volume(scratch)) {
      LocalCluster cluster = upWithOneNodeOn(volume, node);
      try (var client = WinnowClient.connect(cluster.file().gateways(), cluster.file().token())) {
        ProcessHandle process = cluster.process(node).orElseThrow();
        exhaustUntilBallastIsSpent(volume, process);
        assertThat(process.isAlive()).isTrue();
        assertThat(client.read(0).getRefsList()).isEmpty();

        volume.free();
        client.update(tx -> tx.link(0, tx.create(List.of(), ByteString.EMPTY)));
        assertThat(process.isAlive()).isTrue();
      } finally {
        cluster.down();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "It closes its log, so nobody leads",
      withExceptions = WinnowException.class)
  void readsGoOnWhileTheOnlyMemberWaitsForSpace() throws IOException {
    try (Volume volume = new Volume(scratch)) {
      LocalCluster cluster = upWithOneNodeOn(volume, "ledger-1");
      try (var client =
          WinnowClient.builder(cluster.file().gateways(), cluster.file().token())
              .timeout(Duration.ofSeconds(5))
              .connect()) {
        exhaustUntilBallastIsSpent(volume, cluster.process("ledger-1").orElseThrow());
        volume.exhaust();
        for (long began = System.nanoTime(); Time.since(began).toSeconds() < 60; ) {
          assertThat(client.read(0).getRefsList()).isEmpty();
        }
      } finally {
        cluster.down();
      }
    }
  }

  private static void exhaustUntilBallastIsSpent(Volume volume, ProcessHandle process) {
    Path ballast = FolderDisk.dataFolder(volume.folder()).resolve("ballast");
    long whole = 30 << 20;
    Time.await(
        Duration.ofMinutes(2), () -> "a ballast", () -> Folders.allocatedBytes(ballast) >= whole);
    volume.exhaust();
    Time.await(
        Duration.ofMinutes(2),
        () -> "room from the ballast",
        () -> Folders.allocatedBytes(ballast) < whole || !process.isAlive());
  }

  private LocalCluster upWithOneNodeOn(Volume volume, String node) throws IOException {
    Path dir = Files.createDirectory(scratch.resolve("cluster"));
    Files.createSymbolicLink(dir.resolve(node), volume.folder());
    return LocalCluster.up(
        dir, new LocalCluster.Options().port(0).ledgers(1).stores(1).collectors(1).gateways(1));
  }

  @Test
  void aTableWithALargeWriteAheadLogOpensOnADiskWithNoByteLeft() throws IOException {
    try (Volume volume = new Volume(scratch)) {
      byte[] row = leaveALargeLogAndItsBallast(volume);
      volume.exhaust();

      try (FolderDisk disk = open(volume.folder());
          KeyValues table = disk.openKeyValues("rows")) {
        assertThat(table.get(Keys.of('r', 39))).isEqualTo(row);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullDiskGetsTheBallastsSurplusBackUnlessEveryByteIsTaken(boolean everyByte)
      throws IOException {
    try (Volume volume = new Volume(scratch);
        FolderDisk disk = open(volume.folder())) {
      leaveALargeLogAndItsBallast(volume);
      disk.delete("rows");
      if (everyByte) {
        volume.exhaust();
      } else {
        volume.fill();
      }
      assertThat(disk.isFull()).isTrue();

      Ballast.adjust(volume.folder(), disk);

      assertThat(disk.allocatedBytes("ballast") >> 20).isEqualTo(everyByte ? 70 : 30);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theBallastGrowsWithLessFreeThanItsOwnSize(Volume.Format format) throws IOException {
    try (Volume volume = new Volume(scratch, format)) {
      try (FolderDisk disk = open(volume.folder())) {
        Path ballast = Files.createFile(FolderDisk.dataFolder(volume.folder()).resolve("ballast"));
        Libc.allocate(ballast, 25 << 20);
        volume.fill();
        for (int i = 0; disk.freeBytes() > 28 << 20; i++) {
          Libc.allocate(Files.createFile(volume.folder().resolve("more-" + i)), 2 << 20);
        }

        Ballast.adjust(volume.folder(), disk);

        assertThat(disk.allocatedBytes("ballast") >> 20).isEqualTo(30);
      }
    }
  }

  /** Writes the same MiB as 40 rows, and returns it. */
  private static byte[] leaveALargeLogAndItsBallast(Volume volume) throws IOException {
    byte[] row = new byte[1 << 20];
    new Random(1).nextBytes(row);
    List<KeyValues.Change> rows =
        IntStream.range(0, 40).mapToObj(i -> new KeyValues.Change(Keys.of('r', i), row)).toList();
    try (FolderDisk disk = open(volume.folder());
        KeyValues table = disk.openKeyValues("rows")) {
      table.write(rows);
      Ballast.adjust(volume.folder(), disk);
    }
    return row;
  }

  @Test
  void aTableThatLosesItsLastWriteInAPowerLossIsDamaged() throws IOException {
    try (Volume volume = new Volume(scratch)) {
      try (FolderDisk disk = open(volume.folder());
          KeyValues table = disk.openKeyValues("rows")) {
        table.write(List.of(new KeyValues.Change(new byte[] {1}, new byte[100])));
        table.forbidGoingBack();
      }
      volume.losePower();
      Path rows = FolderDisk.dataFolder(volume.folder()).resolve("rows");
      for (String name : Folders.list(rows)) {
        if (name.endsWith(".log")) {
          Files.write(rows.resolve(name), new byte[0]);
        }
      }

      try (FolderDisk disk = open(volume.folder())) {
        assertThatThrownBy(() -> disk.openKeyValues("rows")).isInstanceOf(Damaged.class);
      }
    }
  }

  private static FolderDisk open(Path node) {
    return new FolderDisk(node, 1 << 20, Thread.ofPlatform().factory());
  }

  @ParameterizedTest
  @EnumSource
  void aSpareFileTakesOnlyWhatIsWrittenAndCanBeDeleted(Volume.Format format) throws IOException {
    try (Volume volume = new Volume(scratch, format)) {
      Path node = Files.createDirectory(scratch.resolve("node"));
      Files.createSymbolicLink(node.resolve("data"), volume.folder());
      try (FolderDisk disk = open(node)) {
        for (long region = 0; region < REGIONS; region++) {
          try (DataFile file = disk.openFile("files/0-spare.seg")) {
            file.write(region * REGION_BYTES, ByteBuffer.allocate(MOVED_BYTES / 2));
            file.write(
                region * REGION_BYTES + MOVED_BYTES / 2, ByteBuffer.allocate(MOVED_BYTES / 2));
            file.sync();
          }
        }
        assertThat(Folders.allocatedBytes(volume.folder().resolve("files")))
            .isLessThan(REGIONS * MOVED_BYTES * 102L / 100);

        disk.delete("files/0-spare.seg");
        assertThat(disk.list("files")).isEmpty();
      }
    }
  }
}
