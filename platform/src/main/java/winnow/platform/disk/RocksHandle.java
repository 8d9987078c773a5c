package winnow.platform.disk;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import winnow.platform.Libc;
import winnow.runtime.Damaged;
import winnow.runtime.Unavailable;

/** An open RocksDB that any thread may use, or close, at any time. */
final class RocksHandle {
  /** A call into RocksDB. */
  interface Use<T extends @Nullable Object> {
    T on(RocksDB db) throws RocksDBException;
  }

  private final Path folder;
  private final RocksDB db;
  private final CloseGuard closeGuard;
  private final Set<Part> parts = ConcurrentHashMap.newKeySet();
  private volatile boolean closing;

  RocksHandle(Path folder, Options options, boolean readOnly) {
    this.folder = folder;
    closeGuard = new CloseGuard("the table in " + folder);
    try {
      db =
          readOnly
              ? RocksDB.openReadOnly(options, folder.toString())
              : RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  <T extends @Nullable Object> T use(Use<T> use) {
    return closeGuard.pass(() -> call(use));
  }

  void close() {
    closing = true;
    // A long compaction would keep the gate from closing.
    closeGuard.ifOpen(() -> db.cancelAllBackgroundWork(false));
    closeGuard.close(
        () -> {
          parts.forEach(Part::release);
          db.close();
        });
  }

  private <T extends @Nullable Object> T call(Use<T> use) {
    try {
      return use.on(db);
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  /** Whether a read failed only because it was kept to the cache. */
  static boolean isMiss(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Incomplete;
  }

  static boolean lackedSpace(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof RocksDBException cause
        && cause.getStatus() != null
        && cause.getStatus().getSubCode() == Status.SubCode.NoSpace;
  }

  private RuntimeException translate(RocksDBException failure) {
    String message = "the table in " + folder + ": " + failure.getMessage();
    if (closing) {
      return new Unavailable("closed " + message);
    }
    Status status = failure.getStatus();
    boolean damaged =
        (status != null && status.getCode() == Status.Code.Corruption)
            || message.contains("No such file") // RocksDB's own words, which no locale changes
            || Libc.reports(failure, Libc.ENOENT);
    return damaged
        ? new Damaged("damage in " + message, failure)
        : new UncheckedIOException("cannot use " + message, new IOException(failure));
  }

  /** A snapshot or an iterator, which must be freed before its database. Made inside a use. */
  final class Part {
    private final CloseGuard own = new CloseGuard("this snapshot or scan");
    private final Runnable free;

    Part(Runnable free) {
      this.free = free;
      parts.add(this);
    }

    <T extends @Nullable Object> T use(Use<T> use) {
      return closeGuard.pass(() -> own.pass(() -> call(use)));
    }

    void close() {
      closeGuard.ifOpen(this::release);
    }

    private void release() {
      own.close(free);
      parts.remove(this);
    }
  }
}
