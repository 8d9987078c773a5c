package winnow.platform.disk;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import winnow.platform.Folders;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.NotInMemory;
import winnow.runtime.Unavailable;

/** A table in a RocksDB of its own. */
final class RocksTable implements KeyValues {
  /** Less than this in the write-ahead log is not worth a file. */
  private static final long WORTH_FLUSHING_BYTES = 64 << 10;

  /** What a deleted row is taken to hold on disk until its deletion is compacted. */
  private static final int DELETED_ROW_BYTES = 64;

  /** The files that a table has only once it has been created whole. */
  private static final Pattern HOLDS_ROWS = Pattern.compile(".*\\.(sst|log)|" + HighWater.FILE);

  private static final Coldness COLDNESS = Coldness.OF_THE_PROCESS;

  private final Path folder;
  private final RocksHandle handle;
  private final HighWater highWater;
  private final Lock compactionTurn;
  private final Consumer<RocksTable> onClose;
  private final AtomicLong unflushedBytes = new AtomicLong();

  /** The size of the write-ahead logs when they were last measured, and what was written since. */
  private final AtomicLong logBytes = new AtomicLong();

  /** Held from a write's ordinal until it is durable, so that ordinals are in the log's order. */
  private final Lock writing = new ReentrantLock();

  private long writes;

  /** Empty after a change has failed: RocksDB applies it first, and may then fail to save it. */
  private Optional<TableShape> shape = Optional.of(TableShape.AT_REST);

  /** Opens or creates the table. A damaged one is refused, and its files are left as they are. */
  RocksTable(Path folder, Options options, Lock compactionTurn, Consumer<RocksTable> onClose) {
    this(folder, openToWrite(folder, options), compactionTurn, onClose);
  }

  private RocksTable(
      Path folder, RocksHandle handle, Lock compactionTurn, Consumer<RocksTable> onClose) {
    this.folder = folder;
    this.compactionTurn = compactionTurn;
    this.handle = handle;
    this.onClose = onClose;
    highWater = new HighWater(folder);
    writes = handle.use(WriteCount::newest);
  }

  /** Opens a table without changing any of its files. Writing to it fails. */
  static RocksTable readOnly(Path folder, Options options) {
    return new RocksTable(folder, openChecked(folder, options), new ReentrantLock(), _ -> {});
  }

  /** RocksDB deletes the files that its manifest does not name, as soon as it may write. */
  private static RocksHandle openToWrite(Path folder, Options options) {
    if (Folders.list(folder).stream().anyMatch(HOLDS_ROWS.asMatchPredicate())) {
      openChecked(folder, options).close();
    }
    return new RocksHandle(folder, options, false);
  }

  private static RocksHandle openChecked(Path folder, Options options) {
    if (!Folders.exists(folder.resolve("CURRENT"))) {
      throw new Damaged("the table in " + folder + " has lost its file CURRENT");
    }
    long fsynced = new HighWater(folder).read();
    RocksHandle handle = new RocksHandle(folder, options, true);
    try {
      if (handle.use(db -> db.getLatestSequenceNumber() < fsynced || WriteCount.hasGap(db))) {
        throw new Damaged("the table in " + folder + " has lost writes that it had fsynced");
      }
      return handle;
    } catch (RuntimeException e) {
      handle.close();
      throw e;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    long began = System.nanoTime();
    byte[] row = handle.<byte @Nullable []>use(db -> db.get(key));
    COLDNESS.noteRead(began);
    return row;
  }

  @Override
  public boolean isCold() {
    return COLDNESS.isCold();
  }

  @Override
  public KeyValueReader inMemory() {
    return isCold() ? cached() : this;
  }

  KeyValueReader cached() {
    return new Cached(handle);
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    return handle.use(db -> new RocksScan(handle, db, new ReadOptions(), from, to));
  }

  @Override
  public void write(List<Change> changes) {
    writing.lock();
    try {
      unflushedBytes.addAndGet(handle.use(db -> write(db, changes)));
    } finally {
      writing.unlock();
    }
  }

  private long write(RocksDB db, List<Change> changes) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch();
        WriteOptions durably = new WriteOptions()) {
      long deleted = 0;
      for (Change change : changes) {
        if (change.value() == null) {
          batch.delete(change.key());
          deleted++;
        } else {
          batch.put(change.key(), change.value());
        }
      }
      WriteCount.addTo(batch, writes + 1);
      db.write(durably.setSync(true), batch);
      writes++;
      logBytes.addAndGet(batch.getDataSize());
      highWater.write(db.getLatestSequenceNumber());
      return batch.getDataSize() + deleted * DELETED_ROW_BYTES;
    }
  }

  @Override
  public void forbidGoingBack() {
    highWater.sync();
  }

  @Override
  public Snapshot snapshot() {
    return handle.use(Frozen::new);
  }

  @Override
  public void compact(byte[] from, byte[] to) {
    // A file is smaller than its log, and can be written while another table has the turn.
    flushRecent(() -> true);
    compactionTurn.lock();
    try {
      compactNow(from, to);
    } finally {
      compactionTurn.unlock();
    }
  }

  private void compactNow(byte[] from, byte[] to) {
    handle.use(
        db -> {
          try (CompactRangeOptions options = new CompactRangeOptions()) {
            options
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(
                    CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
            db.compactRange(db.getDefaultColumnFamily(), from, to, options);
            return true;
          }
        });
  }

  /** The size of the write-ahead logs of the table in this folder. */
  static long logBytesIn(Path folder) {
    return Folders.list(folder).stream()
        .filter(name -> name.endsWith(".log"))
        .mapToLong(name -> Folders.allocatedBytes(folder.resolve(name)))
        .sum();
  }

  long logBytes() {
    return logBytes.get();
  }

  /** Notices the logs that RocksDB has deleted. */
  void measureLogs() {
    long known = logBytes.get();
    try {
      if (known >= WORTH_FLUSHING_BYTES) {
        logBytes.addAndGet(logBytesIn(folder) - known);
      }
    } catch (UncheckedIOException e) {
      // The figure stays too high until the next call.
    }
  }

  /**
   * Starts to move recent writes out of the write-ahead log. RocksDB does so only when a write
   * buffer fills, so once writing stopped the log would stay, and so would all that it deletes.
   * Returns whether it has started.
   */
  boolean flushRecent(BooleanSupplier hasRoom) {
    try (FlushOptions options = new FlushOptions()) {
      if (unflushedBytes.get() < WORTH_FLUSHING_BYTES || !hasRoom.getAsBoolean()) {
        return false;
      }
      unflushedBytes.set(0);
      return handle.use(
          db -> {
            db.flush(options.setWaitForFlush(false).setAllowWriteStall(true));
            return true;
          });
    } catch (Unavailable | Damaged | UncheckedIOException e) {
      // It was closed meanwhile, or its owner meets the same failure at its next write.
      return false;
    }
  }

  /** Lets RocksDB compact by itself only while there is room: running out would stop the node. */
  void compactWhile(LongPredicate hasRoomToRewrite) {
    try {
      boolean room = hasRoomToRewrite.test(handle.use(LargestCompaction::bytesIn));
      long bytes = handle.use(db -> db.getLongProperty("rocksdb.live-sst-files-size"));
      TableShape wanted = room ? TableShape.of(Math.max(bytes, logBytes())) : TableShape.AT_REST;
      if (!shape.equals(Optional.of(wanted))) {
        shape = Optional.empty();
        handle.use(
            db -> {
              db.setOptions(wanted.toOptions());
              return true;
            });
        shape = Optional.of(wanted);
      }
    } catch (Unavailable | Damaged | UncheckedIOException e) {
      // It was closed meanwhile, or the next call tries again.
    }
  }

  @Override
  public void close() {
    handle.close();
    onClose.accept(this);
  }

  /** What the write buffers and the block cache can answer. */
  private record Cached(RocksHandle handle) implements KeyValueReader {
    private static final ReadOptions OPTIONS =
        new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);

    @Override
    public byte @Nullable [] get(byte[] key) {
      Optional<byte[]> row = handle.use(db -> lookUp(db, key));
      // RocksDB reports some misses as an empty row.
      if (row.isPresent() && row.get().length == 0) {
        throw new NotInMemory(key);
      }
      COLDNESS.noteHit();
      return row.orElse(null);
    }

    private static Optional<byte[]> lookUp(RocksDB db, byte[] key) throws RocksDBException {
      try {
        return Optional.ofNullable(db.get(OPTIONS, key));
      } catch (RocksDBException e) {
        if (RocksHandle.isMiss(e)) {
          throw new NotInMemory(key);
        }
        throw e;
      }
    }

    @Override
    public Scan scan(byte[] from, byte[] to) {
      return handle.use(db -> new RocksScan(handle, db, new ReadOptions(OPTIONS), from, to));
    }
  }

  private final class Frozen implements Snapshot {
    private final ReadOptions options;
    private final RocksHandle.Part part;

    Frozen(RocksDB db) {
      org.rocksdb.Snapshot snapshot = db.getSnapshot();
      ReadOptions reading = new ReadOptions().setSnapshot(snapshot);
      options = reading;
      part =
          handle
          .new Part(
              () -> {
                reading.close();
                db.releaseSnapshot(snapshot);
              });
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return part.<byte @Nullable []>use(db -> db.get(options, key));
    }

    @Override
    public Scan scan(byte[] from, byte[] to) {
      // A pass over a whole snapshot would push the rows that commits need out of the cache.
      return part.use(
          db -> new RocksScan(handle, db, new ReadOptions(options).setFillCache(false), from, to));
    }

    @Override
    public void close() {
      part.close();
    }
  }
}
