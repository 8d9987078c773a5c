package winnow.replica.partition.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues.Change;
import winnow.runtime.Keys;
import winnow.runtime.RowPage.Row;
import winnow.runtime.Runs;

/**
 * One kind of row that is stored in {@link Runs}, with the changes that have yet to be packed. A
 * row that is removed before then is never stored, and reading the newest rows asks no table.
 */
final class RunBuffer implements KeyValueReader {
  /** Packing so much stops the loop for well under a millisecond. */
  private static final int MOST_PENDING_BYTES = 256 << 10;

  private static final int MOST_CACHED_ROWS = 4_096;

  private final KeyValueReader table;
  private final Consumer<Change> writer;
  private final BooleanSupplier packs;
  private final Runs runs = new Runs(new Stored());
  private final NavigableMap<byte[], byte[]> pending = new TreeMap<>(Arrays::compareUnsigned);
  private long pendingBytes;

  /** By their last keys, the runs in which rows were looked up since the last change of any. */
  private final NavigableMap<byte[], List<Row>> cached = new TreeMap<>(Arrays::compareUnsigned);

  private int cachedRows;

  /** The table has nothing of this kind at this key or above. */
  private byte[] emptyFrom;

  RunBuffer(char kind, KeyValueReader table, Consumer<Change> writer, BooleanSupplier packs) {
    this.table = table;
    this.writer = writer;
    this.packs = packs;
    emptyFrom = Keys.after(kind);
  }

  long pendingBytes() {
    return pendingBytes;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = pending.get(key);
    if (value == null) {
      return Runs.find(holding(key), key);
    }
    return Overlay.isRemoved(value) ? null : value;
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    Scan stored = runs.scan(from, to);
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return stored;
    }
    Iterator<Map.Entry<byte[], byte[]>> changes = pending.subMap(from, to).entrySet().iterator();
    return changes.hasNext() ? new MergedScan(stored, changes, () -> {}) : stored;
  }

  /** The value is as a layer would hold it. */
  void put(byte[] key, byte[] value) {
    boolean leavesNothing = Overlay.isRemoved(value) && isBeyondStored(key);
    byte[] before = leavesNothing ? pending.remove(key) : pending.put(key, value);
    pendingBytes += (leavesNothing ? 0 : weight(key, value)) - weight(key, before);
    if (pendingBytes > MOST_PENDING_BYTES) {
      flush();
    }
  }

  void flush() {
    if (pending.isEmpty()) {
      return;
    }
    List<Change> changes = new ArrayList<>(pending.size());
    pending.forEach((key, value) -> changes.add(Overlay.change(key, value)));
    for (Change change : runs.storing(changes, packs.getAsBoolean())) {
      writer.accept(change);
      if (isBeyondStored(change.key())) {
        emptyFrom = Arrays.copyOf(change.key(), change.key().length + 1);
      }
    }
    pending.clear();
    pendingBytes = 0;
    forgetCached();
  }

  private List<Row> holding(byte[] key) {
    Map.Entry<byte[], List<Row>> known = cached.ceilingEntry(key);
    if (known != null && Arrays.compareUnsigned(known.getValue().getFirst().key(), key) <= 0) {
      return known.getValue();
    }
    List<Row> run = runs.holding(key);
    if (run.size() > 1) {
      if (cachedRows >= MOST_CACHED_ROWS) {
        forgetCached();
      }
      cachedRows += cached.put(run.getLast().key(), run) == null ? run.size() : 0;
    }
    return run;
  }

  private void forgetCached() {
    cached.clear();
    cachedRows = 0;
  }

  private boolean isBeyondStored(byte[] key) {
    return Arrays.compareUnsigned(key, emptyFrom) >= 0;
  }

  private static long weight(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : (long) key.length + value.length + Overlay.ENTRY_OVERHEAD_BYTES;
  }

  /** The table, as {@link Runs} reads it: each scan goes to the end of the kind. */
  private final class Stored implements KeyValueReader {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return table.get(key);
    }

    @Override
    public Scan scan(byte[] from, byte[] to) {
      return new ToTheEnd(from, to);
    }
  }

  /** Learns where the kind ends, and opens no scan of the table beyond that. */
  private final class ToTheEnd implements Scan {
    private final byte[] from;
    private final byte[] to;
    private @Nullable Scan open;

    ToTheEnd(byte[] from, byte[] to) {
      this.from = from;
      this.to = to;
    }

    @Override
    public boolean next() {
      if (open != null) {
        return open.next();
      }
      if (isBeyondStored(from)) {
        return false;
      }
      open = table.scan(from, to);
      boolean found = open.next();
      emptyFrom = found ? emptyFrom : from;
      return found;
    }

    @Override
    public byte[] key() {
      return Objects.requireNonNull(open).key();
    }

    @Override
    public byte[] value() {
      return Objects.requireNonNull(open).value();
    }

    @Override
    public void close() {
      if (open != null) {
        open.close();
      }
    }
  }
}
