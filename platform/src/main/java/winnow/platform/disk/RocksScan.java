package winnow.platform.disk;

import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import winnow.runtime.KeyValueReader;

/** A scan of a {@link RocksTable}. */
final class RocksScan implements KeyValueReader.Scan {
  private final RocksIterator rows;
  private final RocksHandle.Part part;
  private final byte[] from;
  private boolean started;
  private boolean onRow;

  /** Made inside a use of the handle. It owns the options. */
  RocksScan(RocksHandle handle, RocksDB db, ReadOptions options, byte[] from, byte[] to) {
    this.from = from;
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
          if (!started) {
            started = true;
            rows.seek(from);
          } else if (onRow) {
            rows.next();
          }
          onRow = rows.isValid();
          if (!onRow) {
            // Damage also ends an iterator, and must not pass for the end of the range.
            rows.status();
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
  public void close() {
    part.close();
  }

  private RocksIterator row() {
    if (!onRow) {
      throw new IllegalStateException("the scan is not on a row");
    }
    return rows;
  }
}
