package winnow.platform.disk;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Proves that no write is missing from the middle of a table.
 *
 * <p>RocksDB takes a manifest that has lost its end for a torn write. It then opens without the
 * files that the lost part named, and with all later writes. So each write both stores its own
 * ordinal, and adds one to a sum. After a gap the sum is short. Both rows lie above every key that
 * callers may use.
 */
final class WriteCount {
  private static final byte[] ORDINAL = {(byte) 0xFF, 'o'};
  private static final byte[] SUM = {(byte) 0xFF, 's'};

  private WriteCount() {}

  /** The ordinal of the newest write. It is 0 in a table that only 0.1.0 has written. */
  static long newest(RocksDB db) throws RocksDBException {
    return decode(db.get(ORDINAL));
  }

  static boolean hasGap(RocksDB db) throws RocksDBException {
    return decode(db.get(SUM)) != newest(db);
  }

  static void addTo(WriteBatch batch, long ordinal) throws RocksDBException {
    batch.put(ORDINAL, encode(ordinal));
    batch.merge(SUM, encode(1));
  }

  private static byte[] encode(long value) {
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array();
  }

  private static long decode(byte @Nullable [] row) {
    return row == null ? 0 : ByteBuffer.wrap(row).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }
}
