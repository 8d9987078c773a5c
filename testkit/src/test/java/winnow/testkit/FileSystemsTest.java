package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.platform.Folders;
import winnow.platform.disk.FolderDisk;
import winnow.runtime.DataFile;
import winnow.testkit.chaos.fault.Volume;

/** A store's use of files, with its data folder on a file system of its own. It needs root. */
class FileSystemsTest {
  private static final int REGION_BYTES = 1 << 20;
  private static final int MOVED_BYTES = REGION_BYTES / 4;
  private static final int REGIONS = 32;

  @TempDir Path scratch;

  @ParameterizedTest
  @EnumSource
  void aSpareFileTakesOnlyWhatIsWrittenAndCanBeDeleted(Volume.Format format) throws IOException {
    assumeTrue(
        System.getenv("CI") != null || Files.isWritable(Path.of("/dev/loop-control")),
        "needs root, and loop devices");
    try (Volume volume = new Volume(scratch, format)) {
      Path node = Files.createDirectory(scratch.resolve("node"));
      Files.createSymbolicLink(node.resolve("data"), volume.folder());
      try (FolderDisk disk = new FolderDisk(node, 1 << 20, Thread.ofPlatform().factory())) {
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
