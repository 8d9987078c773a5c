package winnow.platform.disk;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValues;
import winnow.runtime.Unavailable;

/** A table in a RocksDB of its own. */
final class RocksTable implements KeyValues {
  /** Less than this in the write-ahead log is not worth a file. */
  private static final long WORTH_FLUSHING_BYTES = 64 << 10;

  /** What a deleted row is taken to hold on disk until its deletion is compacted. */
  private static final int DELETED_ROW_BYTES = 64;

  private final RocksHandle handle;
  private final HighWater highWater;
  private final Lock compactionTurn;
  private final Consumer<RocksTable> onClose;
  private final AtomicLong unflushedBytes = new AtomicLong();

  RocksTable(Path folder, Options options, Lock compactionTurn, Consumer<RocksTable> onClose) {
    this.compactionTurn = compactionTurn;
    handle = new RocksHandle(folder, options);
    highWater = new HighWater(folder);
    this.onClose = onClose;
    if (handle.use(RocksDB::getLatestSequenceNumber) < highWater.read()) {
      handle.close();
      throw new Damaged("the table in " + folder + " has lost writes that it had fsynced");
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return handle.<byte @Nullable []>use(db -> db.get(key));
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    return handle.use(db -> new RocksScan(handle, db, new ReadOptions(), from, to));
  }

  @Override
  public void write(List<Change> changes) {
    unflushedBytes.addAndGet(handle.use(db -> write(db, changes)));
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
      db.write(durably.setSync(true), batch);
      highWater.write(db.getLatestSequenceNumber());
      return batch.getDataSize() + deleted * DELETED_ROW_BYTES;
    }
  }

  @Override
  public Snapshot snapshot() {
    return handle.use(Frozen::new);
  }

  @Override
  public void compact(byte[] from, byte[] to) {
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

  /**
   * Starts to move recent writes out of the write-ahead log. RocksDB does so only when a write
   * buffer fills, so once writing stopped the log would stay, and so would all that it deletes.
   */
  void flushRecent() {
    if (unflushedBytes.get() < WORTH_FLUSHING_BYTES) {
      return;
    }
    unflushedBytes.set(0);
    try (FlushOptions options = new FlushOptions()) {
      handle.use(
          db -> {
            db.flush(options.setWaitForFlush(false).setAllowWriteStall(true));
            return true;
          });
    } catch (Unavailable | Damaged | UncheckedIOException e) {
      // It was closed meanwhile, or its owner meets the same failure at its next write.
    }
  }

  @Override
  public void close() {
    handle.close();
    onClose.accept(this);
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
      return part.use(db -> new RocksScan(handle, db, new ReadOptions(options), from, to));
    }

    @Override
    public void close() {
      part.close();
    }
  }
}
