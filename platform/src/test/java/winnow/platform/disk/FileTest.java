package winnow.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;
import winnow.runtime.DataFile;
import winnow.runtime.Unavailable;

class FileTest extends Stored {
  @Test
  void whatWasWrittenReadsBackAndAllElseIsZeros() {
    byte[] bytes = new byte[1_000_000];
    new Random(1).nextBytes(bytes);
    try (DataFile file = disk.openFile("a/b/segment")) {
      file.write(10, ByteBuffer.wrap(bytes, 5, bytes.length - 5));
      file.sync();
    }

    try (DataFile file = disk.openFile("a/b/segment")) {
      assertThat(file.size()).isEqualTo(1_000_005);
      assertThat(file.read(0, 10)).containsOnly(0);
      assertThat(file.read(10, 1_000_000)).isEqualTo(Arrays.copyOfRange(bytes, 5, 1_000_005));
    }
  }

  @Test
  void aGentleWriteOfManyPiecesReadsBackWhole() {
    byte[] bytes = new byte[1_000_000];
    new Random(1).nextBytes(bytes);
    try (DataFile file = disk.openFile("segment")) {
      file.writeGently(4_099, ByteBuffer.wrap(bytes, 7, 800_000));

      assertThat(file.size()).isEqualTo(804_099);
      assertThat(file.read(0, 4_099)).containsOnly(0);
      assertThat(file.read(4_099, 800_000)).isEqualTo(Arrays.copyOfRange(bytes, 7, 800_007));
    }
  }

  @Test
  void aFolderThatCannotHaveHolesIsRefusedInPlainWords() throws IOException {
    Holes.require(folder);
    assertThat(folder.resolve(Holes.PROBE)).doesNotExist();

    Files.createSymbolicLink(folder.resolve(Holes.PROBE), Path.of("/dev/null"));

    assertThatThrownBy(() -> Holes.require(folder))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContainingAll(folder.toString(), "cannot punch holes", "ext4");
  }

  @Test
  void aPunchGivesItsPagesBackAndSparesTheirNeighbours() throws IOException {
    byte[] ones = new byte[100 * DataFile.PAGE_BYTES];
    Arrays.fill(ones, (byte) 1);
    try (DataFile file = disk.openFile("segment")) {
      file.write(0, ByteBuffer.wrap(ones));
      file.sync();
      long before = allocatedBytes();

      file.punch(DataFile.PAGE_BYTES, 98 * DataFile.PAGE_BYTES);
      file.sync();

      assertThat(before - allocatedBytes()).isGreaterThan(90 * DataFile.PAGE_BYTES);
      assertThat(Folders.allocatedBytes(folder)).isEqualTo(allocatedBytes());
      Arrays.fill(ones, DataFile.PAGE_BYTES, 99 * DataFile.PAGE_BYTES, (byte) 0);
      assertThat(file.read(0, (int) file.size())).isEqualTo(ones);
    }
  }

  @Test
  void truncatingSetsTheSizeEitherWay() {
    try (DataFile file = disk.openFile("segment")) {
      file.write(0, ByteBuffer.wrap(new byte[] {1, 2, 3}));
      file.truncate(1);
      file.truncate(4);

      assertThat(file.size()).isEqualTo(4);
      assertThat(file.read(0, 4)).containsExactly(1, 0, 0, 0);
    }
  }

  @Test
  void aClosedFileCannotPunchTheOneThatTookItsName() {
    DataFile old = disk.openFile("segment");
    old.close();
    disk.delete("segment");
    try (DataFile file = disk.openFile("segment")) {
      file.write(0, ByteBuffer.wrap(new byte[] {7}));

      assertThatThrownBy(() -> old.punch(0, DataFile.PAGE_BYTES)).isInstanceOf(Unavailable.class);
      assertThat(file.read(0, 1)).containsExactly(7);
    }
  }

  @Test
  void foldersListSortedAndAreDeletedWhole() {
    Stream.of("p/b", "p/a/x", "q").forEach(path -> disk.openFile(path).close());
    assertThat(disk.list("p")).containsExactly("a", "b");

    disk.delete("p");
    disk.delete("p");

    assertThat(disk.list("p")).isEmpty();
    assertThat(disk.list("")).containsExactly("q");
    assertThat(folder.resolve("data/trash")).isEmptyDirectory();
  }

  /** A full disk can refuse a rename. No folder can move into itself, which stands in for that. */
  @Test
  void aDeleteThatFailsHalfwayLeavesNothingInTheTrash() {
    disk.openFile("q").close();

    assertThatThrownBy(() -> disk.deleteAll(List.of("q", "trash")))
        .isInstanceOf(UncheckedIOException.class);

    assertThat(disk.list("")).isEmpty();
    assertThat(folder.resolve("data/trash")).isEmptyDirectory();
  }

  @Test
  void aPathMayNotLeaveTheFolder() {
    assertThatThrownBy(() -> disk.openFile("../outside"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  /** Only root may read a real one. A loop of links makes this one unreadable for root too. */
  @Test
  void aVolumesLostAndFoundIsNotSearchedForSegments() throws IOException {
    Path lost = Files.createDirectories(folder.resolve("data/lost+found"));
    Files.createSymbolicLink(lost.resolve("loop"), lost);

    assertThatCode(() -> Holes.requireOwnSegments(folder.resolve("data")))
        .doesNotThrowAnyException();
  }

  @Test
  void segmentsThatAnotherFolderSharesAreRefused() throws IOException {
    disk.openFile("partitions/0/1/files/0.seg").close();
    Holes.requireOwnSegments(folder.resolve("data"));

    Files.createLink(folder.resolve("copy"), folder.resolve("data/partitions/0/1/files/0.seg"));

    assertThatThrownBy(() -> Holes.requireOwnSegments(folder.resolve("data")))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContainingAll("0.seg", "hard links");
  }

  @Test
  void aFailedLookIsNotTakenForAMissingFile() throws IOException {
    Files.createSymbolicLink(folder.resolve("data/loop"), Path.of("loop"));

    assertThatThrownBy(() -> disk.list("loop")).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> disk.delete("loop/file")).isInstanceOf(UncheckedIOException.class);
  }
}
