package winnow.replica.partition.rows;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that were looked up last. The table has a cache too, but a look-up through its levels
 * costs some twenty times one here. Scans pass it by, so a purge or an audit does not empty it.
 */
final class RowCache {
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  static final int LARGEST_ROW_BYTES = 64 << 10;

  /** Keys hold counters, and {@link Arrays#hashCode} gives one value to dozens of neighbours. */
  private static final class ByContent implements Hash.Strategy<byte[]> {
    @Override
    public int hashCode(byte[] key) {
      int hash = 0;
      for (byte next : key) {
        hash = hash * 0x01000193 + next;
      }
      return hash;
    }

    @Override
    public boolean equals(byte @Nullable [] one, byte @Nullable [] other) {
      return Arrays.equals(one, other);
    }
  }

  private final Object2ObjectLinkedOpenCustomHashMap<byte[], byte[]> rows =
      new Object2ObjectLinkedOpenCustomHashMap<>(new ByContent());
  private final LongSupplier limit;
  private long bytes;

  RowCache(LongSupplier limit) {
    this.limit = limit;
  }

  byte @Nullable [] get(byte[] key) {
    return rows.getAndMoveToLast(key);
  }

  void add(byte[] key, byte[] value) {
    if (value.length <= LARGEST_ROW_BYTES) {
      rows.put(key, value);
      bytes += weight(key, value);
      shrink();
    }
  }

  long bytes() {
    return bytes;
  }

  /** Gives a row that is there another value. It keeps its key and its place. */
  void replace(byte[] key, byte[] value) {
    if (value.length > LARGEST_ROW_BYTES) {
      remove(key);
      return;
    }
    byte[] old = rows.replace(key, value);
    if (old != null) {
      bytes += value.length - old.length;
      shrink();
    }
  }

  void remove(byte[] key) {
    byte[] value = rows.remove(key);
    bytes -= value == null ? 0 : weight(key, value);
  }

  private void shrink() {
    while (bytes > limit.getAsLong()) {
      remove(rows.firstKey());
    }
  }

  private static long weight(byte[] key, byte[] value) {
    return (long) key.length + value.length + ENTRY_OVERHEAD_BYTES;
  }
}
