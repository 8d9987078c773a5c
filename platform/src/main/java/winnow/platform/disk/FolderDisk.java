package winnow.platform.disk;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.platform.SetupFailure;
import winnow.runtime.DataFile;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;

/** A node's tables and files, under {@code data} in its folder. */
public final class FolderDisk implements Disk, AutoCloseable {
  private static final int FLUSH_SECONDS = 10;

  /** What opening a table may write, apart from the rows of its write-ahead logs. */
  private static final long OPENING_BYTES = 1 << 20;

  private interface Operation<T> {
    T run() throws IOException;
  }

  private final Path node;
  private final Path root;
  private final Path trash;
  private final FileStore device;
  private final Supplier<Rocks> rocks;
  private final Set<RocksTable> tables = ConcurrentHashMap.newKeySet();

  /** After a burst every table asks to be compacted, and together they would swamp the disk. */
  private final Lock compactionTurn = new ReentrantLock(true);

  /** The size of the write-ahead logs of the tables that are being opened. */
  private final AtomicLong openingBytes = new AtomicLong();

  private final ScheduledExecutorService flusher;
  private volatile boolean rocksLoaded;
  private long second;

  public FolderDisk(Path folder, long tablesBytes, ThreadFactory threads) {
    node = folder;
    root = dataFolder(folder);
    // It is inside the data folder, which may be a file system of its own.
    trash = root.resolve("trash");
    try {
      Folders.create(root);
      // Version 0.1.0 kept its trash beside the data folder.
      for (Path old : List.of(trash, root.resolveSibling("trash"))) {
        if (Folders.exists(old)) {
          MoreFiles.deleteRecursively(old);
        }
      }
      Folders.create(trash);
      device = Files.getFileStore(root);
    } catch (IOException e) {
      throw new SetupFailure("cannot use the folder " + folder + ": " + e, e);
    }
    // Gateways and relays have no tables, and never load RocksDB.
    rocks = Suppliers.memoize(() -> new Rocks(tablesBytes));
    flusher = Executors.newSingleThreadScheduledExecutor(threads);
    var _ = flusher.scheduleWithFixedDelay(this::flushSome, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Makes all compactions in this process give way to its other threads, and to other processes.
   */
  public static void lowerCompactionPriority() {
    Rocks.lowerCompactionPriority();
  }

  /** Where the node with this folder keeps its tables and files. */
  public static Path dataFolder(Path folder) {
    return folder.toAbsolutePath().normalize().resolve("data");
  }

  @Override
  public KeyValues openKeyValues(String path) {
    Path folder = resolve(path);
    return attempt("open", folder, () -> openTable(folder));
  }

  private RocksTable openTable(Path folder) throws IOException {
    Folders.create(folder);
    rocksLoaded = true;
    long logBytes = RocksTable.logBytesIn(folder);
    long allLogBytes = openingBytes.addAndGet(logBytes);
    try {
      if (logBytes > 0 && freeBytes() < allLogBytes + OPENING_BYTES) {
        Ballast.makeRoom(node, allLogBytes);
      }
      RocksTable table =
          new RocksTable(folder, rocks.get().options(), compactionTurn, tables::remove);
      tables.add(table);
      return table;
    } finally {
      openingBytes.addAndGet(-logBytes);
    }
  }

  @Override
  public DataFile openFile(String path) {
    Path file = resolve(path);
    return attempt(
        "open",
        file,
        () -> {
          Folders.create(Folders.parent(file));
          SparseFile opened = new SparseFile(file);
          // Whoever created an empty file may have been killed before it made the name durable.
          if (opened.size() == 0) {
            opened.sync();
            Folders.sync(Folders.parent(file));
          }
          return opened;
        });
  }

  @Override
  public List<String> list(String path) {
    Path folder = resolve(path);
    return Folders.list(folder).stream()
        .filter(name -> !folder.resolve(name).equals(trash))
        .toList();
  }

  /** It is renamed away first, so no crash leaves half a table that might pass for a whole one. */
  @Override
  public void delete(String path) {
    deleteAll(List.of(path));
  }

  @Override
  public void deleteAll(List<String> paths) {
    paths.stream()
        .map(this::resolve)
        .collect(Collectors.groupingBy(Folders::parent))
        .forEach(
            (folder, doomed) ->
                attempt("delete", doomed.getFirst(), () -> deleteIn(folder, doomed)));
  }

  /** A full disk may refuse a rename. The node runs on, so those before it must still go. */
  private List<Path> deleteIn(Path folder, List<Path> doomed) throws IOException {
    List<Path> moved = new ArrayList<>();
    try {
      for (Path each : doomed) {
        if (Folders.exists(each)) {
          Path aside = trash.resolve(UUID.randomUUID().toString());
          moved.add(Files.move(each, aside, StandardCopyOption.ATOMIC_MOVE));
        }
      }
    } finally {
      if (!moved.isEmpty()) {
        Folders.sync(folder);
      }
      for (Path each : moved) {
        MoreFiles.deleteRecursively(each);
      }
    }
    return moved;
  }

  @Override
  public long size(String path) {
    Path file = resolve(path);
    return attempt(
        "measure",
        file,
        () -> {
          try {
            return Files.size(file);
          } catch (NoSuchFileException _) {
            return 0L;
          }
        });
  }

  @Override
  public long allocatedBytes(String path) {
    return Folders.allocatedBytes(resolve(path));
  }

  @Override
  public void dropFromPageCache(String folder) {
    for (String name : list(folder)) {
      Path file = resolve(folder).resolve(name);
      try {
        Libc.dropFromPageCache(file);
      } catch (IOException e) {
        // The cleaner and RocksDB delete files at any time.
        if (Folders.exists(file)) {
          throw new UncheckedIOException("cannot drop " + file + " from the page cache: " + e, e);
        }
      }
    }
  }

  @Override
  public boolean ranOutOfSpace(UncheckedIOException failure) {
    return lackedSpace(failure);
  }

  static boolean lackedSpace(UncheckedIOException failure) {
    return RocksHandle.lackedSpace(failure) || Libc.reports(failure, Libc.ENOSPC);
  }

  @Override
  public long freeBytes() {
    return attempt("measure", root, device::getUsableSpace);
  }

  @Override
  public long totalBytes() {
    return attempt("measure", root, device::getTotalSpace);
  }

  @Override
  public long startBytes() {
    return Ballast.START_BYTES;
  }

  @Override
  public long unflushedBytes() {
    return openingBytes.get() + tables.stream().mapToLong(RocksTable::logBytes).sum();
  }

  @Override
  public void close() {
    flusher.close();
    tables.forEach(RocksTable::close);
    if (rocksLoaded) {
      rocks.get().close();
    }
  }

  /**
   * Each table has its own second, so that their flushes do not all meet at the disk. A flush that
   * ran out of space would stop the node, so the largest logs may have to stay.
   */
  private void flushSome() {
    second++;
    long flushing = 0;
    for (RocksTable table : tables) {
      table.compactWhile(this::hasRoomToRewrite);
      table.measureLogs();
      long bytes = flushing + table.logBytes();
      if (Math.floorMod(table.hashCode() + second, FLUSH_SECONDS) == 0
          && table.flushRecent(() -> bytes < freeBytes())) {
        flushing = bytes;
      }
    }
  }

  private Path resolve(String path) {
    Path resolved = root.resolve(path).normalize();
    if (!resolved.startsWith(root)) {
      throw new IllegalArgumentException(path + " is outside the node's folder");
    }
    return resolved;
  }

  private static <T> T attempt(String verb, Path path, Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot " + verb + " " + path + ": " + e, e);
    }
  }
}
