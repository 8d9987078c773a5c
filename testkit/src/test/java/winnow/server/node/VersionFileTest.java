package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.codec.Codec;
import winnow.model.codec.StoredSchema;
import winnow.platform.disk.Ballast;
import winnow.platform.disk.FolderDisk;
import winnow.runtime.ClusterVersion;
import winnow.testkit.chaos.fault.Volume;

class VersionFileTest {
  @TempDir Path scratch;

  @Test
  void theFoldersOfOneProcessAllHaveTheVersionThatItWrites() throws IOException {
    List<Path> dirs = List.of(scratch.resolve("ledger"), scratch.resolve("store"));
    for (Path dir : dirs) {
      Files.createDirectories(FolderDisk.dataFolder(dir));
    }
    VersionFile.save(dirs.getLast(), Codec.SCHEMA);

    VersionFile.follow(dirs, new ClusterVersion());

    assertThat(dirs).map(VersionFile::read).containsOnly(StoredSchema.get());
    assertThat(StoredSchema.get()).isEqualTo(Codec.SCHEMA);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRiseIsSavedOnADiskWithNoByteLeft(boolean holdsData) throws IOException {
    assumeTrue(
        System.getenv("CI") != null || Files.isWritable(Path.of("/dev/loop-control")),
        "needs root, and loop devices");
    try (Volume volume = new Volume(scratch);
        FolderDisk disk = new FolderDisk(volume.folder(), 1 << 20, Thread.ofPlatform().factory())) {
      VersionFile.follow(List.of(volume.folder()), new ClusterVersion());
      if (holdsData) {
        Ballast.adjust(volume.folder(), disk);
      }
      volume.exhaust();

      VersionFile.save(volume.folder(), 77);

      assertThat(volume.folder().resolve("version.json")).content().contains("77");
    } finally {
      StoredSchema.set(Codec.SCHEMA);
    }
  }
}
