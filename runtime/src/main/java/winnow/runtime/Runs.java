package winnow.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.runtime.KeyValues.Change;
import winnow.runtime.RowPage.Row;

/**
 * Reads and writes small rows that are stored many to one row of the table, as a <em>run</em>. It
 * suits a kind of row that comes and goes in about the order of its keys: a run is then written
 * once and removed whole. Any other order works too, but rewrites the runs that it touches.
 *
 * <p>All keys come from {@link Keys#of}. A run's key is that of its last row and one more byte, so
 * a seek finds the run of any row. A row may also be stored plainly, between runs. Large ones are,
 * and so are all from before cluster version 6, which therefore need no conversion.
 */
public final class Runs implements KeyValueReader {
  /** The first cluster version at which runs may be written. */
  public static final int SINCE = 6;

  private static final int MOST_BYTES = 4_096;
  private static final int MOST_ROWS = 256;

  private final KeyValueReader table;

  public Runs(KeyValueReader table) {
    this.table = table;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return find(holding(key), key);
  }

  /** The rows of the first run that ends at this key or later in its kind. */
  public List<Row> holding(byte[] key) {
    try (Scan stored = table.scan(key, endOfKind(key))) {
      return stored.next() ? unpack(stored) : List.of();
    }
  }

  /** The value of a key among ascending rows. */
  public static byte @Nullable [] find(List<Row> rows, byte[] key) {
    int place = placeOf(rows, key);
    return place < 0 ? null : rows.get(place).value();
  }

  /** The range must lie in one kind. */
  @Override
  public Scan scan(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(to, endOfKind(from)) > 0) {
      throw new IllegalArgumentException("a scan of runs cannot leave its kind");
    }
    return new Unpacking(table.scan(from, endOfKind(from)), from, to);
  }

  /**
   * What to do to the table, in order, so that these changes take effect.
   *
   * @param changes of one kind, with keys that ascend
   * @param packs whether it may write runs
   */
  public List<Change> storing(List<Change> changes, boolean packs) {
    List<Change> stored = new ArrayList<>();
    int next = 0;
    while (next < changes.size()) {
      byte[] from = changes.get(next).key();
      try (Scan scan = table.scan(from, endOfKind(from))) {
        // It seeks again once it has come to a run that nothing changes.
        for (int before = -1; next > before && next < changes.size(); ) {
          before = next;
          List<Row> old = scan.next() ? unpack(scan) : List.of();
          int inside = old.isEmpty() ? changes.size() : skip(changes, next, old.getFirst(), 0);
          pack(merge(List.of(), changes.subList(next, inside)), packs, stored);
          next = old.isEmpty() ? inside : skip(changes, inside, old.getLast(), 1);
          if (next > inside) {
            stored.add(new Change(scan.key(), null));
            pack(merge(old, changes.subList(inside, next)), packs, stored);
          }
        }
      }
    }
    return stored;
  }

  /** The first place from one on whose key compares to the row's as {@code least} or more. */
  private static int skip(List<Change> changes, int from, Row row, int least) {
    int place = from;
    while (place < changes.size()
        && Arrays.compareUnsigned(changes.get(place).key(), row.key()) < least) {
      place++;
    }
    return place;
  }

  private static List<Row> merge(List<Row> old, List<Change> changes) {
    List<Row> rows = new ArrayList<>();
    int next = 0;
    for (Change change : changes) {
      for (int order; next < old.size(); next++) {
        order = Arrays.compareUnsigned(old.get(next).key(), change.key());
        if (order > 0) {
          break;
        } else if (order < 0) {
          rows.add(old.get(next));
        }
      }
      if (change.value() != null) {
        rows.add(new Row(change.key(), change.value()));
      }
    }
    rows.addAll(old.subList(next, old.size()));
    return rows;
  }

  private static void pack(List<Row> rows, boolean packs, List<Change> stored) {
    for (int from = 0, to; from < rows.size(); from = to) {
      int bytes = rows.get(from).value().length;
      for (to = from + 1; packs && to < Math.min(rows.size(), from + MOST_ROWS); to++) {
        bytes += rows.get(to).value().length;
        if (bytes > MOST_BYTES) {
          break;
        }
      }
      Row last = rows.get(to - 1);
      if (last.key().length % Long.BYTES != 1) {
        throw new IllegalArgumentException("a key in a run must be a kind and whole numbers");
      }
      stored.add(
          to == from + 1
              ? new Change(last.key(), last.value())
              : new Change(
                  Arrays.copyOf(last.key(), last.key().length + 1),
                  encode(rows.subList(from, to))));
    }
  }

  /** Each key is written without the start that it shares with the one before. */
  private static byte[] encode(List<Row> rows) {
    Encoder out = new Encoder(MOST_BYTES);
    byte[] previous = {};
    for (Row row : rows) {
      int shared = Arrays.mismatch(previous, row.key());
      int own = row.key().length - shared;
      out.number(shared).number(own).raw(row.key(), shared, own).bytes(row.value());
      previous = row.key();
    }
    return out.toArray();
  }

  private static List<Row> unpack(Scan stored) {
    byte[] key = stored.key();
    byte[] value = stored.value();
    if (!isRun(key)) {
      return List.of(new Row(key, value));
    }
    List<Row> rows = new ArrayList<>();
    for (Decoder in = new Decoder(value); in.remaining() > 0; ) {
      int shared = (int) in.number();
      int own = in.count();
      key = Arrays.copyOf(key, shared + own);
      System.arraycopy(value, value.length - in.remaining(), key, shared, own);
      in.skip(own);
      rows.add(new Row(key, in.bytes()));
    }
    return rows;
  }

  private static boolean isRun(byte[] storedKey) {
    return storedKey.length % Long.BYTES == 2;
  }

  private static int placeOf(List<Row> rows, byte[] key) {
    return Collections.binarySearch(
        rows, new Row(key, key), (one, other) -> Arrays.compareUnsigned(one.key(), other.key()));
  }

  private static byte[] endOfKind(byte[] key) {
    return Keys.after((char) key[0]);
  }

  private static final class Unpacking implements Scan {
    private final Scan stored;
    private final byte[] from;
    private final byte[] to;
    private Iterator<Row> run = Collections.emptyIterator();
    private byte[] key = {};

    /** Null for a plain row, which may be large, and is read only if it is asked for. */
    private byte @Nullable [] value;

    Unpacking(Scan stored, byte[] from, byte[] to) {
      this.stored = stored;
      this.from = from;
      this.to = to;
    }

    @Override
    public boolean next() {
      while (!run.hasNext()) {
        if (!stored.next()) {
          return false;
        }
        key = stored.key();
        if (!isRun(key)) {
          value = null;
          return Arrays.compareUnsigned(key, to) < 0;
        }
        List<Row> rows = unpack(stored);
        int place = placeOf(rows, from);
        run = rows.listIterator(place < 0 ? -place - 1 : place);
      }
      Row row = run.next();
      key = row.key();
      value = row.value();
      return Arrays.compareUnsigned(key, to) < 0;
    }

    @Override
    public byte[] key() {
      return key;
    }

    @Override
    public byte[] value() {
      return Objects.requireNonNullElseGet(value, stored::value);
    }

    @Override
    public void close() {
      stored.close();
    }
  }
}
