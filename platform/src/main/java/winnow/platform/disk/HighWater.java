package winnow.platform.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import winnow.platform.Folders;

/**
 * How far a table's fsynced writes have reached, kept outside RocksDB.
 *
 * <p>RocksDB opens a damaged write-ahead log as it does a torn one, at an earlier state and with no
 * error. Owners have by then freed files that the earlier state needs. The mark is written after
 * each fsync and is itself fsynced only on request: it may lag, but a sound table is never below
 * it.
 */
final class HighWater {
  static final String FILE = "high-water";

  private static final int BYTES = 2 * Long.BYTES;

  private final Path file;
  private volatile boolean nameIsDurable;

  HighWater(Path table) {
    file = table.resolve(FILE);
  }

  /** Zero if there is no mark, or a torn one. */
  long read() {
    try {
      if (!Folders.exists(file) || Files.size(file) != BYTES) {
        return 0;
      }
      ByteBuffer mark = ByteBuffer.wrap(Files.readAllBytes(file));
      long sequence = mark.getLong();
      return mark.getLong() == ~sequence ? sequence : 0;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e, e);
    }
  }

  /** It must have been written. */
  void sync() {
    try {
      Folders.sync(file);
      if (!nameIsDurable) {
        Folders.sync(Folders.parent(file));
        nameIsDurable = true;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot fsync " + file + ": " + e, e);
    }
  }

  void write(long sequence) {
    byte[] mark = ByteBuffer.allocate(BYTES).putLong(sequence).putLong(~sequence).array();
    try {
      // In place: ext4 flushes a file that is truncated and written again.
      Files.write(file, mark, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }
}
