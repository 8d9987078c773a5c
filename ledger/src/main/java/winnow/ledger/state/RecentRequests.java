package winnow.ledger.state;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.ledger.CommitCalls.Ground;
import winnow.model.codec.Codec;
import winnow.model.log.LedgerRecord;
import winnow.model.log.RequestKey;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The request ids that committed lately: 12 million of them at 20,000 commits a second.
 *
 * <p>They are in rows of the member's table. The heap holds only the rows that are not yet durable,
 * and a {@link RequestIndex}. So a new id is told at once, and a repeated one costs a read.
 *
 * <p>Clients date a request by the newest commit. So a refusal or an abort is forgotten only with a
 * later commit: until then, a late copy of its request would have the same date as a new request.
 * Those of requests with no date are also among the {@link LastingOutcomes}.
 */
public final class RecentRequests {
  /** The most heap that an id takes. */
  public static final int BYTES_EACH = 12;

  /** The interface promises ten minutes. The rest covers a tick that was under way. */
  private static final long LIFE_MS = 605_000;

  private static final char REQUESTS = 'r';
  private static final byte[] FORGOTTEN_KEY = Keys.of('g');
  private static final int IDS_A_ROW = 256;
  private static final Codec<Stored> STORED = Codec.of(Stored.class);

  /** The content in a lasting abort's entry. */
  private static final long LASTING_ABORT = -2;

  /** The date of an id that was already in use at its first refusal. */
  private static final long LONG_AGO = 1;

  // An entry is four longs.
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int CONTENT = 2;
  private static final int TID = 3;
  private static final int WIDTH = 4;

  /**
   * How a request id committed. Under {@link RequestKey#ofRefusal} the content is the ground, and a
   * negative TID is the complement of an id at fault. For the refusal of an id with no content, the
   * content is a TID before which that id did not commit.
   */
  public record Known(long content, long tid) {
    /** Whether the id was aborted, and so has no commit. */
    public boolean aborted() {
      return tid == 0;
    }

    /** Whether it is a certain abort that will be forgotten. */
    public boolean isPassingAbort() {
      return aborted() && content != RequestKey.IN_DOUBT && content != LASTING_ABORT;
    }

    /** The object that a refusal named, if that is known. */
    public long[] atFault() {
      return tid < 0 ? new long[] {~tid} : new long[0];
    }
  }

  /** A row as it is saved, under a TID that is at or after its last. */
  private record Stored(long clockMs, long[] entries) {}

  private static final class Row {
    long tid;
    int ids;

    /** 0 if it has only refusals and aborts. */
    long newestCommit;

    /** When it was saved. */
    long clockMs = Long.MAX_VALUE;

    /** Null once it is durable. */
    @Nullable LongArrayList entries;
  }

  private final KeyValueReader table;
  private final ReadDamage damage;
  private final LastingOutcomes lasting;

  /** By number, oldest first. */
  private final Int2ObjectLinkedOpenHashMap<Row> rows = new Int2ObjectLinkedOpenHashMap<>();

  private final RequestIndex index = new RequestIndex(rows::containsKey);
  private List<Row> unsaved = new ArrayList<>();
  private List<Row> inLastSave = List.of();
  private int newestRow;
  private long count;
  private long newestAdded;
  private long newestForgotten;
  private long overdue;

  RecentRequests(KeyValueReader table, ReadDamage damage) {
    this.table = table;
    this.damage = damage;
    lasting = new LastingOutcomes(table);
    byte[] forgotten = table.get(FORGOTTEN_KEY);
    newestForgotten = forgotten == null ? 0 : Longs.fromByteArray(forgotten);
    try (KeyValueReader.Scan scan = table.scan(Keys.of(REQUESTS), Keys.after(REQUESTS))) {
      while (scan.next()) {
        Stored stored = STORED.decode(scan.value());
        Row row = startRow();
        row.tid = Keys.number(scan.key(), 0);
        row.clockMs = stored.clockMs();
        long[] entries = stored.entries();
        for (int at = 0; at < entries.length; at += WIDTH) {
          addToNewestRow(row, entries[at + HIGH], entries[at + LOW], entries[at + TID]);
        }
      }
    }
  }

  public long count() {
    return count;
  }

  /** How many ids are past their ten minutes, and are kept because no later commit is. */
  public long overdue() {
    return overdue;
  }

  /** Every outcome that the log gave after this TID is remembered. */
  public long newestForgotten() {
    return newestForgotten;
  }

  public Lookup lookUp(RequestKey key) {
    return new Lookup(key);
  }

  /** The search for one id. It may be repeated, and reads no row twice. */
  public final class Lookup {
    private final RequestKey key;
    private final IntSet read = new IntArraySet();
    private @Nullable Known found;

    /** The id has no lasting outcome from this TID or before. */
    private long noneLastsThrough;

    private Lookup(RequestKey key) {
      this.key = key;
    }

    /** In a fiber: reads the saved rows that may hold the id. Returns whether it had to wait. */
    public boolean readRows(Loop loop) {
      int before = read.size();
      for (int number = unreadRow(); number != 0; number = unreadRow()) {
        byte[] rowKey = Keys.of(REQUESTS, rows.get(number).tid);
        // A row that has gone meanwhile was forgotten.
        byte[] value = damage.guard(() -> loop.offload(() -> valueOf(rowKey)).await());
        found = value.length == 0 ? null : search(STORED.decode(value).entries());
        read.add(number);
      }
      if (newestForgotten <= noneLastsThrough || !lasting.mayHave(key) || known() != null) {
        return read.size() > before;
      }
      noneLastsThrough = Math.max(newestAdded, newestForgotten);
      found = damage.guard(() -> loop.offload(() -> lasting.read(key)).await()).orElse(null);
      readRows(loop);
      return true;
    }

    /** Exact if the caller has not waited since {@link #readRows}. */
    public @Nullable Known known() {
      for (int number : index.rowsOf(key.high(), key.low())) {
        LongArrayList entries = rows.get(number).entries;
        if (found == null && entries != null) {
          found = search(entries.toLongArray());
        }
      }
      return found;
    }

    /** 0 if there is none, or no need for one. */
    private int unreadRow() {
      for (int number : index.rowsOf(key.high(), key.low())) {
        if (found == null && rows.get(number).entries == null && !read.contains(number)) {
          return number;
        }
      }
      return 0;
    }

    private @Nullable Known search(long[] entries) {
      for (int at = 0; at < entries.length; at += WIDTH) {
        if (entries[at + HIGH] == key.high() && entries[at + LOW] == key.low()) {
          return new Known(entries[at + CONTENT], entries[at + TID]);
        }
      }
      return null;
    }
  }

  void add(LedgerRecord.Refused refusal, long tid) {
    long named = refusal.atFault().length == 0 ? 0 : ~refusal.atFault()[0];
    long content = refusal.ground();
    if (refusal.request().content() == 0) {
      content = List.of(Ground.values()).get(refusal.ground()) == Ground.ID_REUSED ? LONG_AGO : tid;
    }
    add(refusal.request().ofRefusal().withContent(content), named, tid, refusal.lasts());
  }

  void add(LedgerRecord.Aborted abort, long tid) {
    add(
        abort.lasts() ? abort.request().withContent(LASTING_ABORT) : abort.request(),
        0,
        tid,
        abort.lasts());
  }

  /** The {@code parts} are those that were staged under its id. */
  void addCommit(RequestKey key, long tid, boolean lasts, long... parts) {
    add(key, tid, tid, lasts);
    for (long part : parts) {
      add(key.withContent(part).ofPart(), tid, tid, lasts);
    }
  }

  private void add(RequestKey key, long committedAt, long tid, boolean lasts) {
    if (lasts) {
      lasting.add(key, new Known(key.content(), committedAt));
    }
    // A row is saved under its last TID, so one TID's entries stay together.
    if (unsaved.isEmpty() || (unsaved.getLast().ids >= IDS_A_ROW && tid != newestAdded)) {
      unsaved.add(startRow());
      unsaved.getLast().entries = new LongArrayList();
    }
    Row row = unsaved.getLast();
    Objects.requireNonNull(row.entries)
        .addElements(
            row.ids * WIDTH, new long[] {key.high(), key.low(), key.content(), committedAt});
    row.tid = tid;
    addToNewestRow(row, key.high(), key.low(), committedAt);
  }

  /** Hands over the rows of the next save, and forgets the old. The last save must be durable. */
  void save(long clockMs, Consumer<KeyValues.Change> changes) {
    inLastSave.forEach(row -> row.entries = null);
    lasting.save(changes);
    long forgottenBefore = newestForgotten;
    long newestOldCommit = 0;
    overdue = 0;
    for (Row row : rows.values()) {
      if (row.clockMs >= clockMs - LIFE_MS) {
        break;
      }
      newestOldCommit = Math.max(newestOldCommit, row.newestCommit);
      overdue += row.ids;
    }
    while (!rows.isEmpty() && rows.get(rows.firstIntKey()).tid <= newestOldCommit) {
      Row old = rows.removeFirst();
      count -= old.ids;
      overdue -= old.ids;
      changes.accept(new KeyValues.Change(Keys.of(REQUESTS, old.tid), null));
      newestForgotten = old.tid;
    }
    if (newestForgotten != forgottenBefore) {
      changes.accept(new KeyValues.Change(FORGOTTEN_KEY, Longs.toByteArray(newestForgotten)));
    }
    for (Row row : unsaved) {
      row.clockMs = clockMs;
      Stored stored = new Stored(clockMs, Objects.requireNonNull(row.entries).toLongArray());
      changes.accept(new KeyValues.Change(Keys.of(REQUESTS, row.tid), STORED.encode(stored)));
    }
    inLastSave = unsaved;
    unsaved = new ArrayList<>();
  }

  private byte[] valueOf(byte[] rowKey) {
    return Objects.requireNonNullElse(table.get(rowKey), new byte[0]);
  }

  private Row startRow() {
    newestRow = newestRow % RequestIndex.LAST_ROW + 1;
    Row row = new Row();
    rows.put(newestRow, row);
    return row;
  }

  private void addToNewestRow(Row row, long high, long low, long committedAt) {
    index.add(high, low, newestRow);
    row.newestCommit = Math.max(row.newestCommit, committedAt);
    newestAdded = row.tid;
    row.ids++;
    count++;
  }
}
