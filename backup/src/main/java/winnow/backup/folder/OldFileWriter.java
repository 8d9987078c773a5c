package winnow.backup.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.FolderStorage;
import winnow.platform.Folders;

/**
 * Writes an {@link OldFile} in format 4, which is that of 0.4.0. A folder gets those until the
 * upgrade is finalized, so that one can go back.
 */
final class OldFileWriter implements PieceWriter {
  static final int VERSION = 4;

  /** An assistant of 0.4.0 may be writing the one that ends in only ".partial". */
  static final String UNPUBLISHED = ".second.partial";

  private final BackupFiles files;
  private final String name;
  private final Path path;
  private final FileChannel file;
  private Extent written;

  private OldFileWriter(BackupFiles files, String name, String suffix, Extent kept) {
    this.files = files;
    this.name = name;
    Path root = files.storage().folder().orElseThrow();
    path = root.resolve(name + suffix);
    written = kept;
    if (!Folders.exists(root.resolve(FolderStorage.LOCK))) {
      // The file would go to the disk below the mount point.
      throw files.bad(FolderStorage.LOCK, BadFile.MISSING);
    }
    if (files.storage().size(name + suffix).orElse(0) < kept.bytes()) {
      throw files.bad(name, BadFile.CUT);
    }
    try {
      Folders.create(Folders.parent(path));
      var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      file = FileChannel.open(path, Set.of(CREATE, WRITE), mode);
      file.truncate(kept.bytes()).position(kept.bytes());
    } catch (IOException e) {
      throw failure(e);
    }
    if (kept.bytes() == 0) {
      write(ByteBuffer.allocate(OldFile.FIRST).put(BackupFiles.SIGNATURE).put((byte) VERSION), 0);
      add(new Piece.Label(name));
    }
  }

  /** For a file of the log. It drops whatever follows the durable part. */
  static OldFileWriter after(BackupFiles files, String name, Extent durable) {
    return new OldFileWriter(files, name, "", durable);
  }

  /** For any other file, which takes the place of an earlier one when it is published. */
  static OldFileWriter whole(BackupFiles files, String name) {
    return new OldFileWriter(files, name, UNPUBLISHED, Extent.NONE);
  }

  @Override
  public synchronized void add(Piece piece) {
    byte[] bytes = OldFile.PIECE.encodeIn(VERSION + 1, piece);
    int checksum = OldFile.checksum(name, VERSION, written.bytes(), bytes);
    ByteBuffer frame = ByteBuffer.allocate(OldFile.HEAD_BYTES + bytes.length);
    write(frame.putInt(bytes.length).putInt(checksum).put(bytes), checksum);
  }

  /** Makes all that was added durable. */
  synchronized Extent sync() {
    try {
      file.force(false);
      Folders.sync(Folders.parent(path));
      return written;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void publish() {
    add(new Piece.End());
    sync();
    OldFile.readBack(files, name, name + UNPUBLISHED);
    try {
      Path named = path.resolveSibling(Path.of(name).getFileName());
      Files.move(path, named, StandardCopyOption.ATOMIC_MOVE);
      Folders.sync(Folders.parent(path));
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** A file that was not published gives its room back. */
  @Override
  public void close() {
    try {
      file.close();
      if (path.toString().endsWith(UNPUBLISHED)) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private void write(ByteBuffer filled, int checksum) {
    try {
      for (filled.flip(); filled.hasRemaining(); ) {
        file.write(filled);
      }
      written = written.plus(filled.limit(), checksum);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private BadFile failure(IOException cause) {
    return new BadFile(path, cause);
  }
}
