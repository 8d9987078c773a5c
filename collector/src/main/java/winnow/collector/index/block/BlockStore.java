package winnow.collector.index.block;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * One partition's stored blocks. A block is named by its bound, and holds the ids above the bound
 * before it, up to its own. It has a number of rows, however far apart their ids are.
 *
 * <p>A block is stored as a base and, if it has changed since, a small delta. Its bound is stored a
 * third time, with no value, so that all bounds can be loaded without the rows. They stay in
 * memory, and so a block is found by a lookup, which costs much less than a seek.
 */
public final class BlockStore {
  /** One block, as it is stored. */
  public record Stored(long bound, PackedRows base, PackedRows delta) {}

  /** The bound of the last block, which exists even if nothing is stored. */
  public static final long LAST = Long.MAX_VALUE;

  private static final char BOUND = 'l';
  public static final char BASE = 'm';
  public static final char DELTA = 'n';

  /** A block of longer rows than this has fewer. */
  private static final int BYTES_A_ROW = 48;

  /** Fewer blocks than this are not worth a scan, nor are those that lie further apart. */
  private static final int LEAST_SCANNED = 32;

  private static final int LONGEST_STEP = 3;

  private final Rows stored;
  private final int blockRows;
  private final LongArrayList bounds = new LongArrayList();

  public BlockStore(Rows stored, int blockRows) {
    this.stored = stored;
    this.blockRows = blockRows;
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(BOUND), Keys.of(BOUND, LAST))) {
      while (scan.next()) {
        bounds.add(Keys.number(scan.key(), 0));
      }
    }
    bounds.add(LAST);
  }

  /** Shows the visitor each block's rows, from the block of this id on, while it returns true. */
  public static void scan(KeyValueReader stored, long from, Predicate<PackedRows> visitor) {
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(BASE, from), Keys.after(BASE))) {
      for (boolean more = true; more && scan.next(); ) {
        more = visitor.test(withDelta(stored, scan.key(), scan.value()));
      }
    }
  }

  /** The rows of the block whose base has this key and value. */
  static PackedRows withDelta(KeyValueReader stored, byte[] key, byte[] value) {
    PackedRows base = new PackedRows(value);
    byte[] delta = stored.get(Keys.of(DELTA, Keys.number(key, 0)));
    return delta == null ? base : PackedRows.present(base, new PackedRows(delta));
  }

  private static byte[] keyAfter(char kind, long bound) {
    return bound == LAST ? Keys.after(kind) : Keys.of(kind, bound + 1);
  }

  /** What stores a block that is new. */
  private static List<KeyValues.Change> creation(long bound, byte[] base) {
    return List.of(
        new KeyValues.Change(Keys.of(BOUND, bound), new byte[0]),
        new KeyValues.Change(Keys.of(BASE, bound), base));
  }

  /** The bound of the block that holds the id, or would. */
  public long boundOf(long id) {
    return bounds.getLong(indexOf(id));
  }

  /** The bound of the block before this one, or -1. */
  public long boundBefore(long bound) {
    int index = indexOf(bound);
    return index == 0 ? -1 : bounds.getLong(index - 1);
  }

  public Stored read(long bound) {
    return new Stored(
        bound, open(stored.get(Keys.of(BASE, bound))), open(stored.get(Keys.of(DELTA, bound))));
  }

  /** Reads a block's base, and decodes nothing. */
  public void touchBase(long bound) {
    stored.get(Keys.of(BASE, bound));
  }

  /** The same for its delta. */
  public void touchDelta(long bound) {
    stored.get(Keys.of(DELTA, bound));
  }

  /** In a fiber: reads ahead for those of these ascending ids whose blocks lie close together. */
  public void readAheadIfDense(long[] ids) {
    int[] places = Arrays.stream(ids).mapToInt(this::indexOf).toArray();
    long[] wanted = Arrays.stream(places).mapToLong(bounds::getLong).toArray();
    for (int from = 0, to = 1; to <= places.length; to++) {
      if (to == places.length || places[to] - places[to - 1] > LONGEST_STEP) {
        if (to - from >= LEAST_SCANNED) {
          stored.readAheadByScans(keysOf(BASE, wanted, from, to));
          stored.readAheadByScans(keysOf(DELTA, wanted, from, to));
        }
        from = to;
      }
    }
  }

  private static List<byte[]> keysOf(char kind, long[] bounds, int from, int to) {
    return Arrays.stream(bounds, from, to).mapToObj(bound -> Keys.of(kind, bound)).toList();
  }

  /** Up to so many blocks from this one on. A scan reads the disk in long pieces. */
  public List<Stored> readFrom(long bound, int most) {
    int first = indexOf(bound);
    LongList wanted = bounds.subList(first, Math.min(first + most, bounds.size()));
    Long2ObjectMap<byte[]> bases = readAll(BASE, wanted);
    Long2ObjectMap<byte[]> deltas = readAll(DELTA, wanted);
    return wanted
        .longStream()
        .mapToObj(each -> new Stored(each, open(bases.get(each)), open(deltas.get(each))))
        .toList();
  }

  private Long2ObjectMap<byte[]> readAll(char kind, LongList wanted) {
    Long2ObjectMap<byte[]> found = new Long2ObjectOpenHashMap<>();
    byte[] end = keyAfter(kind, wanted.getLong(wanted.size() - 1));
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(kind, wanted.getLong(0)), end)) {
      while (scan.next()) {
        found.put(Keys.number(scan.key(), 0), scan.value());
      }
    }
    return found;
  }

  /**
   * Looks at up to so many deltas from this id's on, and shows the visitor one id from each that
   * marks a row as removed. Returns where to go on, which is negative after the last.
   */
  public long findRemoved(long from, int most, LongConsumer visitor) {
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(DELTA, from), Keys.after(DELTA))) {
      for (int seen = 1; scan.next(); seen++) {
        PackedRows delta = new PackedRows(scan.value());
        if (delta.seekRemoved()) {
          visitor.accept(delta.id());
        }
        if (seen == most) {
          return Keys.number(scan.key(), 0) + 1;
        }
      }
    }
    return -1;
  }

  public void putDelta(long bound, PackedRows delta) {
    stored.put(Keys.of(DELTA, bound), delta.bytes());
  }

  public void removeDelta(long bound) {
    stored.delete(Keys.of(DELTA, bound));
  }

  /** Whether so few rows should join a neighbour's. */
  public boolean isTooSmall(PackedRows rows) {
    return 4L * rows.count() < blockRows
        && (rows.count() == 0 || 4L * rows.bytes().length < mostBytes());
  }

  /** Replaces a block's base. If the rows are too many, the lower ones go to new blocks. */
  public void putBase(long bound, PackedRows rows) {
    if (rows.count() <= blockRows && rows.bytes().length <= mostBytes()) {
      stored.put(Keys.of(BASE, bound), rows.bytes());
      return;
    }
    int pieces =
        Math.max(
            Math.ceilDiv(rows.count(), blockRows), Math.ceilDiv(rows.bytes().length, mostBytes()));
    int each = Math.ceilDiv(rows.count(), pieces);
    RowPacker piece = new RowPacker(rows.bytes().length / pieces);
    long last = -1;
    for (boolean more = rows.first(); more; more = rows.next()) {
      if (piece.count() == each || piece.size() >= mostBytes()) {
        splitOff(last, piece);
        piece = new RowPacker(piece.size());
      }
      rows.copyTo(piece);
      last = rows.id();
    }
    stored.put(Keys.of(BASE, bound), piece.toBytes());
  }

  /** Removes a block that has no delta. The next one takes over its ids. */
  public void remove(long bound) {
    bounds.removeLong(indexOf(bound));
    stored.delete(Keys.of(BOUND, bound));
    stored.delete(Keys.of(BASE, bound));
  }

  boolean isFull(RowPacker rows) {
    return rows.count() >= blockRows || rows.size() >= mostBytes();
  }

  /** Makes a new block of these rows, whose ids the block above gives up. */
  void splitOff(long bound, RowPacker rows) {
    creation(bound, rows.toBytes()).forEach(this::put);
    bounds.add(indexOf(bound), bound);
  }

  private void put(KeyValues.Change change) {
    stored.put(change.key(), Objects.requireNonNull(change.value()));
  }

  private int mostBytes() {
    return blockRows * BYTES_A_ROW;
  }

  private int indexOf(long id) {
    int found = Arrays.binarySearch(bounds.elements(), 0, bounds.size(), id);
    return found >= 0 ? found : -found - 1;
  }

  private static PackedRows open(byte @Nullable [] bytes) {
    return bytes == null ? PackedRows.none() : new PackedRows(bytes);
  }
}
