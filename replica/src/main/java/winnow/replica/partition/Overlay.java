package winnow.replica.partition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;

/**
 * A table with its unsaved changes on top. Changes go into the newest layer. A save freezes that
 * layer, and it stays visible until the table has it.
 */
final class Overlay implements Rows {
  private static final byte[] REMOVED = {};

  private static final int ENTRY_OVERHEAD_BYTES = 80;

  /** The changes between two saves. */
  static final class Layer {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private long bytes;

    /** More than the changes take in a table. */
    long bytes() {
      return bytes;
    }

    List<KeyValues.Change> changes() {
      List<KeyValues.Change> changes = new ArrayList<>(rows.size());
      rows.forEach(
          (key, value) -> changes.add(new KeyValues.Change(key, isRemoved(value) ? null : value)));
      return changes;
    }
  }

  private final Loop loop;
  private final KeyValues table;
  private final RowCache cache;

  /** Newest first. */
  private final List<Layer> layers = new ArrayList<>(List.of(new Layer()));

  Overlay(Loop loop, KeyValues table, LongSupplier cacheBytes) {
    this.cache = new RowCache(cacheBytes);
    this.loop = loop;
    this.table = table;
  }

  @SuppressWarnings("ReferenceEquality") // A row may be empty without being removed.
  static boolean isRemoved(byte[] value) {
    return value == REMOVED;
  }

  /** The change, as a layer would hold it. */
  static Map.Entry<byte[], byte[]> entry(KeyValues.Change change) {
    return Map.entry(change.key(), Objects.requireNonNullElse(change.value(), REMOVED));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = cache.get(key);
    if (value == null) {
      value = lookUp(key);
      cache.add(key, value);
    }
    return isRemoved(value) ? null : value;
  }

  private byte[] lookUp(byte[] key) {
    for (Layer layer : layers) {
      byte[] value = layer.rows.get(key);
      if (value != null) {
        return value;
      }
    }
    return Objects.requireNonNullElse(table.get(key), REMOVED);
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    Scan scan = table.scan(from, to);
    if (Arrays.compareUnsigned(from, to) < 0) {
      for (Layer layer : layers.reversed()) {
        Iterator<Map.Entry<byte[], byte[]>> changes =
            layer.rows.subMap(from, to).entrySet().iterator();
        scan = changes.hasNext() ? new MergedScan(scan, changes, () -> {}) : scan;
      }
    }
    return scan;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    if (cache.remove(key) && !isRemoved(value)) {
      cache.add(key, value);
    }
    Layer layer = layers.getFirst();
    byte[] before = layer.rows.put(key, value);
    layer.bytes +=
        value.length + (before == null ? key.length + ENTRY_OVERHEAD_BYTES : -before.length);
  }

  @Override
  public void delete(byte[] key) {
    put(key, REMOVED);
  }

  @Override
  public void compact(byte[] from, byte[] to) {
    loop.awaitOffloaded(() -> table.compact(from, to));
  }

  /**
   * Counts applied records as unsaved changes: the state holds them, whether or not rows show it.
   */
  void charge(long bytes) {
    layers.getFirst().bytes += bytes;
  }

  /** The memory taken by changes that no save has begun with. */
  long freshBytes() {
    return layers.getFirst().bytes;
  }

  /** The memory taken by all unsaved changes. */
  long unsavedBytes() {
    long bytes = 0;
    for (Layer layer : layers) {
      bytes += layer.bytes;
    }
    return bytes;
  }

  /** Ends the newest layer, which other threads may then read. */
  Layer freeze() {
    layers.addFirst(new Layer());
    return layers.get(1);
  }

  /** The table now has the oldest frozen layer. */
  void dropOldest() {
    layers.removeLast();
  }
}
