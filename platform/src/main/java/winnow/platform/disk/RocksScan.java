package winnow.platform.disk;

import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import winnow.runtime.KeyValueReader;
import winnow.runtime.NotInMemory;

/** A scan of a {@link RocksTable}. */
final class RocksScan implements KeyValueReader.Scan {
  private final RocksIterator rows;
  private final RocksHandle.Part part;
  private final byte[] from;
  private final byte[] to;
  private long rowsPassed;
  private boolean started;
  private boolean onRow;

  /** Made inside a use of the handle. It owns the options. */
  RocksScan(RocksHandle handle, RocksDB db, ReadOptions options, byte[] from, byte[] to) {
    this.from = from;
    this.to = to;
    // With the bound, RocksDB does not step over deletions beyond the range.
    Slice bound = new Slice(to);
    RocksIterator iterator = db.newIterator(options.setIterateUpperBound(bound));
    rows = iterator;
    part =
        handle
        .new Part(
            () -> {
              iterator.close();
              options.close();
              bound.close();
            });
  }

  @Override
  public boolean next() {
    return part.use(
        _ -> {
          long began = System.nanoTime();
          if (!started) {
            started = true;
            rows.seek(from);
          } else if (onRow) {
            rows.next();
          }
          Coldness.OF_THE_PROCESS.noteScanStep(began);
          onRow = rows.isValid();
          if (onRow) {
            rowsPassed++;
          } else {
            requireTrueEnd();
          }
          return onRow;
        });
  }

  @Override
  public byte[] key() {
    return part.use(_ -> row().key());
  }

  @Override
  public byte[] value() {
    return part.use(_ -> row().value());
  }

  @Override
  public int valueBytes() {
    return part.use(_ -> row().value(new byte[1]));
  }

  @Override
  public void close() {
    part.close();
  }

  /** Damage and a miss also end an iterator, and must not pass for the end of the range. */
  private void requireTrueEnd() throws RocksDBException {
    try {
      rows.status();
    } catch (RocksDBException e) {
      if (RocksHandle.isMiss(e)) {
        throw new NotInMemory(from, to, rowsPassed);
      }
      throw e;
    }
  }

  private RocksIterator row() {
    if (!onRow) {
      throw new IllegalStateException("the scan is not on a row");
    }
    return rows;
  }
}
