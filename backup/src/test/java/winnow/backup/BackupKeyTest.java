package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.BackupKey;
import winnow.backup.folder.Catalog;
import winnow.backup.storage.FolderStorage;

/** What a key adds to the checksums, which anyone can compute. */
class BackupKeyTest {
  private static final int COVER_AT = 20;

  @TempDir Path scratch;

  @Test
  void aChangeIsRefusedEvenIfItsChecksumIsRight() throws IOException {
    BackupFiles files = withAKey();
    writeACatalog(files);
    assertThat(Catalog.read(files).bodiesHoldIds()).isTrue();
    Files.delete(scratch.resolve("backup/contents/000000000001-copy"));
    Path catalog = scratch.resolve("backup/contents/000000000001");
    byte[] sound = Files.readAllBytes(catalog);
    int end = COVER_AT + ByteBuffer.wrap(sound).getInt(COVER_AT - Integer.BYTES);

    for (int at = COVER_AT; at < end; at++) {
      byte[] changed = sound.clone();
      changed[at] ^= 1;
      CRC32C checksum = new CRC32C();
      checksum.update(changed, 0, end);
      Files.write(catalog, ByteBuffer.wrap(changed).putInt(end, (int) checksum.getValue()).array());

      assertThatThrownBy(() -> Catalog.read(files)).hasMessageContaining("has been altered");
    }
  }

  @Test
  void aPlainFileCannotStandInForAnEncryptedOne() throws IOException {
    BackupFiles files = withAKey();
    writeACatalog(BackupFiles.in(scratch.resolve("backup")));

    assertThatThrownBy(() -> Catalog.read(files)).hasMessageContaining("is not encrypted");
  }

  private BackupFiles withAKey() throws IOException {
    Path key = Files.writeString(Files.createTempFile(scratch, "key", ""), "5a".repeat(32));
    return new BackupFiles(
        new FolderStorage(scratch.resolve("backup")), Optional.of(BackupKey.read(key)));
  }

  private static void writeACatalog(BackupFiles files) {
    try (BackupFolder folder = BackupFolder.open(files, 1, 1, _ -> {})) {
      folder.noteBodiesHoldIds();
    }
  }
}
