package winnow.platform.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import winnow.platform.Folders;
import winnow.runtime.Damaged;
import winnow.runtime.DataFile;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;

/**
 * A stopped node's tables and files, for tools. It changes nothing, since it may be the last copy.
 */
public final class ReadOnlyDisk implements Disk, AutoCloseable {
  private final Path root;
  private final Rocks rocks;
  private final List<RocksTable> tables = new CopyOnWriteArrayList<>();

  public ReadOnlyDisk(Path folder, long tablesBytes) {
    root = folder.resolve("data");
    rocks = new Rocks(tablesBytes);
  }

  @Override
  public KeyValues openKeyValues(String path) {
    RocksTable table = RocksTable.readOnly(root.resolve(path), rocks.options());
    tables.add(table);
    return table;
  }

  @Override
  public DataFile openFile(String path) {
    Path file = root.resolve(path);
    try {
      return new SparseFile(file, FileChannel.open(file));
    } catch (NoSuchFileException e) {
      throw new Damaged(file + " is missing");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open " + file + ": " + e, e);
    }
  }

  @Override
  public boolean ranOutOfSpace(UncheckedIOException failure) {
    return FolderDisk.lackedSpace(failure);
  }

  @Override
  public List<String> list(String path) {
    return Folders.list(root.resolve(path));
  }

  @Override
  public void delete(String path) {
    throw new UnsupportedOperationException(root + " is open for reading only");
  }

  @Override
  public long size(String path) {
    try (DataFile file = openFile(path)) {
      return file.size();
    } catch (Damaged missing) {
      return 0;
    }
  }

  @Override
  public long allocatedBytes(String path) {
    return Folders.allocatedBytes(root.resolve(path));
  }

  @Override
  public long freeBytes() {
    return 0;
  }

  @Override
  public long totalBytes() {
    return 0;
  }

  @Override
  public void close() {
    tables.forEach(RocksTable::close);
    rocks.close();
  }
}
