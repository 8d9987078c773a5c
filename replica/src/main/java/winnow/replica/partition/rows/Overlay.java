package winnow.replica.partition.rows;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.NotInMemory;
import winnow.runtime.Promise;

/**
 * A table with its unsaved changes on top. Changes go into the newest layer. A save freezes that
 * layer, and it stays visible until the table has it.
 */
public final class Overlay implements Rows {
  private static final byte[] REMOVED = {};

  static final int ENTRY_OVERHEAD_BYTES = 80;

  /** The changes between two saves. */
  public static final class Layer {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private long bytes;

    /** More than the changes take in a table. */
    public long bytes() {
      return bytes;
    }

    public List<KeyValues.Change> changes() {
      List<KeyValues.Change> changes = new ArrayList<>(rows.size());
      rows.forEach((key, value) -> changes.add(change(key, value)));
      return changes;
    }
  }

  /** As {@link winnow.replica.Replica#readOffLoop}. */
  public interface Fetcher {
    Promise<Boolean> start(List<Integer> numbers, Consumer<List<Integer>> read);
  }

  private final Loop loop;
  private final Fetcher fetcher;
  private final KeyValues table;
  private final RowCache cache;
  private final LongSupplier cacheBytes;

  /** While the table is cold they are cached here too, since that is how they are read ahead. */
  private final BitSet kindsCachedElsewhere = new BitSet();

  /** Newest first. */
  private final List<Layer> layers = new ArrayList<>(List.of(new Layer()));

  private long layersDropped;

  /** By kind, and as a list: the rows that are stored in runs. They enter a layer once packed. */
  private final @Nullable RunBuffer[] runsByKind = new RunBuffer[1 << Byte.SIZE];

  private final List<RunBuffer> runs = new ArrayList<>();

  /** During a look-up that may not wait for the disk: what it and those before it have missed. */
  private @Nullable Map<byte[], NotInMemory> missed;

  /** It reads ahead on one thread. */
  public Overlay(Loop loop, KeyValues table, LongSupplier cacheBytes) {
    this(loop, table, cacheBytes, (all, read) -> loop.startOffloaded(() -> read.accept(all)));
  }

  public Overlay(Loop loop, KeyValues table, LongSupplier cacheBytes, Fetcher fetcher) {
    this.cacheBytes = cacheBytes;
    this.cache = new RowCache(this::ownCacheBytes);
    this.fetcher = fetcher;
    this.loop = loop;
    this.table = table;
  }

  @SuppressWarnings("ReferenceEquality") // A row may be empty without being removed.
  static boolean isRemoved(byte[] value) {
    return value == REMOVED;
  }

  /** The change, as a layer would hold it. */
  public static Map.Entry<byte[], byte[]> entry(KeyValues.Change change) {
    return Map.entry(change.key(), Objects.requireNonNullElse(change.value(), REMOVED));
  }

  /** The reverse of {@link #entry}. */
  static KeyValues.Change change(byte[] key, byte[] value) {
    return new KeyValues.Change(key, isRemoved(value) ? null : value);
  }

  @Override
  public void keepInRuns(char kind, BooleanSupplier packs) {
    KeyValueReader stored =
        new KeyValueReader() {
          @Override
          public byte @Nullable [] get(byte[] key) {
            return getStored(key);
          }

          @Override
          public Scan scan(byte[] from, byte[] to) {
            return scanStored(from, to);
          }
        };
    runsByKind[kind] =
        new RunBuffer(kind, stored, it -> putStored(it.key(), entry(it).getValue()), packs);
    runs.add(runsByKind[kind]);
  }

  @Override
  public LongSupplier shareCache(char... kinds) {
    for (char kind : kinds) {
      kindsCachedElsewhere.set(kind);
    }
    return () -> cacheBytes() - Math.min(cache.bytes(), ownCacheBytes());
  }

  @Override
  public long cacheBytes() {
    return cacheBytes.getAsLong();
  }

  private long ownCacheBytes() {
    return cacheBytes.getAsLong() / (kindsCachedElsewhere.isEmpty() ? 1 : 2);
  }

  private boolean isToCache(byte[] key) {
    return !kindsCachedElsewhere.get(Byte.toUnsignedInt(key[0])) || table.isCold();
  }

  private @Nullable RunBuffer runsOf(byte[] key) {
    return key.length == 0 ? null : runsByKind[Byte.toUnsignedInt(key[0])];
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    RunBuffer buffer = runsOf(key);
    return buffer == null ? getStored(key) : buffer.get(key);
  }

  private byte @Nullable [] getStored(byte[] key) {
    byte[] value = cache.get(key);
    if (value == null) {
      value = lookUp(key);
      if (isToCache(key)) {
        cache.add(key, value);
      }
    }
    return isRemoved(value) ? null : value;
  }

  private byte[] lookUp(byte[] key) {
    byte[] value = unsaved(key);
    if (value != null) {
      return value;
    }
    if (missed != null && missed.containsKey(key)) {
      throw new NotInMemory(key);
    }
    return Objects.requireNonNullElse(saved().get(key), REMOVED);
  }

  private KeyValueReader saved() {
    return missed == null ? table : table.inMemory();
  }

  private byte @Nullable [] unsaved(byte[] key) {
    for (Layer layer : layers) {
      byte[] value = layer.rows.get(key);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  @Override
  public boolean isCold() {
    return table.isCold();
  }

  @Override
  public void readAhead(long[] ids, LongConsumer... lookUps) {
    RowPrefetch.run(loop, this, ids, lookUps);
  }

  @Override
  public boolean isInMemory(long id, LongConsumer lookUp) {
    return attempt(id, lookUp, new TreeMap<>(Arrays::compareUnsigned));
  }

  /** Runs a look-up against memory. At a miss it adds that to the others, and returns false. */
  boolean attempt(long id, LongConsumer lookUp, Map<byte[], NotInMemory> misses) {
    Map<byte[], NotInMemory> outer = missed;
    missed = misses;
    try {
      lookUp.accept(id);
      return true;
    } catch (NotInMemory miss) {
      misses.put(miss.key(), miss);
      return false;
    } finally {
      missed = outer;
    }
  }

  /** In a fiber: reads what was missed, off the loop. */
  void fetch(List<NotInMemory> misses) {
    fetch(
        Lists.transform(misses, NotInMemory::key),
        (piece, values) -> piece.forEach(i -> values[i] = readToKeep(misses.get(i))));
  }

  @Override
  public void readAheadByScans(List<byte[]> keys) {
    List<byte[]> lacking = keys.stream().filter(this::isOnlyInTable).toList();
    if (2 * lacking.size() > keys.size()) {
      fetch(lacking, (piece, values) -> scanToKeep(lacking, piece, values));
    }
  }

  /** In a fiber. {@code read} gets some of the keys' places, and fills in those of the values. */
  private void fetch(List<byte[]> keys, BiConsumer<List<Integer>, byte[] @Nullable []> read) {
    byte[] @Nullable [] values = new byte[keys.size()][];
    long droppedBefore = layersDropped;
    fetcher
        .start(
            IntStream.range(0, values.length).boxed().toList(), piece -> read.accept(piece, values))
        .await();
    // If a save has ended meanwhile, it may have changed a row after that was read. The table's own
    // cache then has to do.
    for (int i = 0; i < values.length && layersDropped == droppedBefore; i++) {
      if (values[i] != null && isOnlyInTable(keys.get(i))) {
        cache.add(keys.get(i), values[i]);
      }
    }
  }

  private boolean isOnlyInTable(byte[] key) {
    return cache.get(key) == null && unsaved(key) == null;
  }

  /** It blocks. It leaves out a row that the cache would not take. */
  private void scanToKeep(List<byte[]> keys, List<Integer> piece, byte[] @Nullable [] values) {
    piece.forEach(i -> values[i] = REMOVED);
    byte[] last = keys.get(piece.getLast());
    try (Scan scan = table.scan(keys.get(piece.getFirst()), Arrays.copyOf(last, last.length + 1))) {
      while (scan.next()) {
        int place = Collections.binarySearch(keys, scan.key(), Arrays::compareUnsigned);
        if (place >= 0) {
          values[place] = ifSmall(scan.value());
        }
      }
    }
  }

  private static byte @Nullable [] ifSmall(byte[] value) {
    return value.length > RowCache.LARGEST_ROW_BYTES ? null : value;
  }

  /** It blocks. Null for a scan, and for a row that the cache would not take. */
  private byte @Nullable [] readToKeep(NotInMemory miss) {
    byte[] value = Objects.requireNonNullElse(miss.readFrom(table), REMOVED);
    return miss.isOfAScan() ? null : ifSmall(value);
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    RunBuffer buffer = runsOf(from);
    return buffer == null ? scanStored(from, to) : buffer.scan(from, to);
  }

  private Scan scanStored(byte[] from, byte[] to) {
    Scan scan = saved().scan(from, to);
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
    RunBuffer buffer = runsOf(key);
    if (buffer == null) {
      putStored(key, value);
    } else {
      buffer.put(key, value);
    }
  }

  private void putStored(byte[] key, byte[] value) {
    if (isRemoved(value) || !isToCache(key)) {
      cache.remove(key);
    } else {
      cache.replace(key, value);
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
  public void charge(long bytes) {
    layers.getFirst().bytes += bytes;
  }

  /** The memory taken by changes that no save has begun with. */
  public long freshBytes() {
    return layers.getFirst().bytes + unpackedBytes();
  }

  private long unpackedBytes() {
    long bytes = 0;
    for (RunBuffer buffer : runs) {
      bytes += buffer.pendingBytes();
    }
    return bytes;
  }

  /** The memory taken by all unsaved changes. */
  public long unsavedBytes() {
    long bytes = unpackedBytes();
    for (Layer layer : layers) {
      bytes += layer.bytes;
    }
    return bytes;
  }

  /** Ends the newest layer, which other threads may then read. */
  public Layer freeze() {
    runs.forEach(RunBuffer::flush);
    layers.addFirst(new Layer());
    return layers.get(1);
  }

  /** The table now has the oldest frozen layer. */
  public void dropOldest() {
    layers.removeLast();
    layersDropped++;
  }
}
