package winnow.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.Workers;
import winnow.platform.Libc;

/** A folder on disks that differ from the one that the tests run on. */
class FolderStorageTest {
  @TempDir Path path;

  @Test
  void aFileThatTheDiskGivesBackChangedGetsNoName() {
    Storage folder =
        on(
            new FolderStorage.Disk() {
              @Override
              public void dropFromCache(Path file) throws IOException {
                Files.write(file, new byte[] {1, 3});
              }
            });

    assertThatThrownBy(() -> folder.create("log/part", new byte[] {1, 2}))
        .hasMessageContaining("log/part is damaged as soon as it is written");
    assertThat(folder.list("log")).isEmpty();
  }

  @Test
  void withoutHardLinksEachNameStillGoesToOneWriter() {
    Storage folder = whoseLinksFailWith(Libc.EPERM);
    Map<String, Byte> winners = new ConcurrentHashMap<>();

    Workers.each(
        64,
        8,
        i -> {
          String name = "scan/" + i / 8;
          if (folder.create(name, new byte[] {(byte) i})) {
            assertThat(winners.put(name, (byte) i)).isNull();
          }
        });

    assertThat(folder.list("scan")).hasSize(8);
    assertThat(winners).hasSize(8);
    winners.forEach((name, winner) -> assertThat(folder.read(name)).containsExactly(winner));
  }

  @Test
  void aLinkThatFailsForAnotherReasonFailsTheWrite() {
    Storage folder = whoseLinksFailWith(Libc.ENOSPC);

    assertThatThrownBy(() -> folder.create("scan/part", new byte[1])).isInstanceOf(BadFile.class);
    assertThat(folder.list("scan")).isEmpty();
  }

  private Storage whoseLinksFailWith(int errno) {
    return on(
        new FolderStorage.Disk() {
          @Override
          public void link(Path name, Path file) throws IOException {
            throw new FileSystemException(name.toString(), file.toString(), Libc.describe(errno));
          }
        });
  }

  private Storage on(FolderStorage.Disk disk) {
    Storage folder = new FolderStorage(path, disk);
    folder.openForWriting().close();
    return folder;
  }
}
