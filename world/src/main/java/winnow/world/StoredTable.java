package winnow.world;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValues;

/** A sorted table. Every write is durable; a replaced row takes space until it is compacted. */
final class StoredTable extends Stored {
  private final NavigableMap<byte[], Long> waste = new TreeMap<>(Arrays::compareUnsigned);
  private @Nullable Treap rows;
  private long bytes;
  private boolean damaged;

  /** How the keys begin whose rows cannot be read, if there are any. */
  private byte @Nullable [] damagedPrefix;

  @Nullable Treap rows() {
    return rows;
  }

  void apply(KeyValues.Change change) {
    byte[] key = change.key().clone();
    if (key.length == 0 || key[0] == (byte) 0xFF) {
      throw new IllegalArgumentException("a key must not be empty or start with 0xFF");
    }
    byte[] old = Treap.get(rows, key);
    if (old != null) {
      waste.merge(key, (long) key.length + old.length, Long::sum);
    }
    byte[] value = change.value();
    if (value == null) {
      rows = Treap.remove(rows, key);
    } else {
      rows = Treap.put(rows, key, value.clone());
      bytes += key.length + value.length;
    }
  }

  void compact(byte[] from, byte[] to) {
    Map<byte[], Long> freed = waste.subMap(from, to);
    freed.values().forEach(size -> bytes -= size);
    freed.clear();
  }

  /** What a compaction writes before it frees anything. */
  long liveBytes(byte[] from, byte[] to) {
    long live = 0;
    Treap row = Treap.seek(rows, from, true);
    while (row != null && Arrays.compareUnsigned(row.key(), to) < 0) {
      live += row.key().length + row.value().length;
      row = Treap.seek(rows, row.key(), false);
    }
    return live;
  }

  void damageRows(byte[] prefix) {
    damagedPrefix = prefix.clone();
  }

  void checkRow(byte[] key) {
    int length = damagedPrefix == null ? 0 : damagedPrefix.length;
    if (Arrays.equals(Arrays.copyOf(key, length), damagedPrefix)) {
      throw new Damaged("a row failed its checksum", new MemoryDisk.Failure("Bad checksum"));
    }
  }

  void checkIntact(String path) {
    if (damaged) {
      throw new Damaged(path + " failed its checksum", new MemoryDisk.Failure("Bad checksum"));
    }
  }

  @Override
  long allocatedBytes() {
    return bytes;
  }

  @Override
  Stored copy() {
    StoredTable copy = new StoredTable();
    copy.waste.putAll(waste);
    copy.rows = rows;
    copy.bytes = bytes;
    copy.damaged = damaged;
    copy.damagedPrefix = damagedPrefix;
    return copy;
  }

  @Override
  void losePower(RandomGenerator random, double keptShare) {
    // Nothing is unsynced.
  }

  @Override
  void damage(RandomGenerator random) {
    damaged = true;
  }
}
