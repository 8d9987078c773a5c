package winnow.store.objects;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.log.Write;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;
import winnow.store.Totals;

/**
 * The newest headers of consecutive ids, as one row. Objects are made and die in runs, so a row for
 * each would multiply the work of a purge, and the tombstones that it leaves.
 *
 * <p>Most callers want one header of a page, or only some bodies, so a header is made when it is
 * asked for. A page is two arrays, which change in place.
 */
public final class HeaderPage {
  private static final int BITS = 4;
  private static final int SLOTS = 1 << BITS;

  /** No row is larger: each number takes at most ten bytes. */
  public static final int MAX_ROW_BYTES =
      SLOTS * (Totals.HEADER_BYTES + 10 * Headers.MAX_INLINE_REFS);

  private static final byte[] NO_ROW = {};

  /**
   * Added to a header's tag, which is twice its slot, and one more if its references are inline.
   */
  private static final int EDITED = 2 * SLOTS;

  /**
   * Added to the tag if an original version follows the version. Rows have it from cluster version
   * 5 on.
   */
  private static final int IMPORTED = 2 * EDITED;

  // What is kept for each slot that the row has. A wide object's references end where they start.
  private static final int VERSION = 0;
  private static final int ADDRESS = 1;
  private static final int SIZE_AND_CHECKSUM = 2;
  private static final int REFS_START_AND_END = 3;
  private static final int FIELDS = 4;

  private final long number;
  private long[] fields = LongArrays.EMPTY_ARRAY;

  /** By slot. It is empty until the page has an imported version. */
  private long[] originalVersions = LongArrays.EMPTY_ARRAY;

  /** Holds the encoded references. At first it is the row, which is not the page's to change. */
  private byte[] refs;

  /** Where more references may go, or -1 while they are in the row. */
  private int refsEnd = -1;

  /** A bit for each slot that has a header. */
  private int present;

  /** A bit for each slot whose header is {@link Header#edited}. */
  private int edited;

  private HeaderPage(long number, byte[] row) {
    this.number = number;
    refs = row;
    fields = row.length == 0 ? fields : new long[FIELDS * SLOTS];
    Decoder in = new Decoder(row);
    for (long version = 0, original = 0, address = 0; in.remaining() > 0; ) {
      int flagged = (int) in.number();
      int tag = flagged % EDITED;
      edited |= (flagged % IMPORTED / EDITED) << (tag / 2);
      int at = FIELDS * (tag / 2);
      present |= 1 << (tag / 2);
      version += in.signed();
      fields[at + VERSION] = version;
      if (flagged >= IMPORTED) {
        original += in.signed();
        setOriginalVersion(tag / 2, original);
      }
      int size = (int) in.number();
      if (size > 0) {
        fields[at + ADDRESS] = address + in.signed();
        fields[at + SIZE_AND_CHECKSUM] = pair(size, (int) in.signed());
        address = fields[at + ADDRESS] + size;
      }
      int refsStart = row.length - in.remaining();
      if (tag % 2 == 1) {
        in.skipNumbers();
      }
      fields[at + REFS_START_AND_END] = pair(refsStart, row.length - in.remaining());
    }
  }

  public static long numberOf(long id) {
    return id >>> BITS;
  }

  /** The most that the pages take which are written again because these objects change. */
  public static long mostBytesRewrittenBy(List<Write> writes) {
    LongSet pages = new LongOpenHashSet();
    for (Write write : writes) {
      if (!write.creates()) {
        pages.add(numberOf(write.id()));
      }
    }
    return (long) pages.size() * MAX_ROW_BYTES;
  }

  static long lastIdBeside(long id) {
    return id | (SLOTS - 1);
  }

  /** Reads the row of this id's page, and decodes nothing. */
  public static void touch(KeyValueReader rows, long id) {
    rows.get(key(numberOf(id)));
  }

  /** The same for so many pages from this id on, by a scan. */
  public static void touchFrom(KeyValueReader rows, long id, int count) {
    try (KeyValueReader.Scan scan = rows.scan(key(numberOf(id)), Keys.after(Kinds.HEADERS))) {
      int left = count;
      while (left >= 0 && scan.next()) {
        left--;
      }
    }
  }

  public static HeaderPage read(KeyValueReader rows, long number) {
    return of(number, rows.get(key(number)));
  }

  public static HeaderPage of(long number, byte @Nullable [] row) {
    return new HeaderPage(number, row == null ? NO_ROW : row);
  }

  /** Consecutive pages, empty ones included, by one scan. */
  public static HeaderPage[] read(KeyValueReader rows, long first, int count) {
    HeaderPage[] pages = new HeaderPage[count];

    try (KeyValueReader.Scan scan = rows.scan(key(first), key(first + count))) {
      while (scan.next()) {
        long number = Keys.number(scan.key(), 0);
        pages[(int) (number - first)] = new HeaderPage(number, scan.value());
      }
    }
    Arrays.setAll(pages, i -> pages[i] == null ? new HeaderPage(first + i, NO_ROW) : pages[i]);
    return pages;
  }

  /** Up to {@code limit} headers of wanted ids, ascending from {@code from}. */
  public static List<Header> scan(KeyValueReader rows, LongPredicate wanted, long from, int limit) {
    List<Header> found = new ArrayList<>();
    walk(
        rows,
        from,
        _ -> true,
        Integer.MAX_VALUE,
        header -> {
          if (wanted.test(header.id())) {
            found.add(header);
          }
          return found.size() < limit;
        });
    return found;
  }

  /**
   * Visits headers, ascending from {@code from}, until the visitor returns false or so many pages
   * have been passed. Returns the id at which to go on, or a negative one at the end.
   *
   * @param wantedPage is asked about each page's first id
   */
  public static long walk(
      KeyValueReader rows,
      long from,
      LongPredicate wantedPage,
      int maxPages,
      Predicate<Header> visitor) {
    try (KeyValueReader.Scan scan = rows.scan(key(numberOf(from)), Keys.after(Kinds.HEADERS))) {
      for (int pages = 1; scan.next(); pages++) {
        long first = Keys.number(scan.key(), 0) * SLOTS;
        HeaderPage page =
            new HeaderPage(numberOf(first), wantedPage.test(first) ? scan.value() : NO_ROW);
        for (int slot = 0; slot < SLOTS; slot++) {
          if (page.has(slot) && first + slot >= from && !visitor.test(page.header(slot))) {
            return first + slot + 1;
          }
        }
        if (pages == maxPages) {
          // The next row is not read, since it may be damaged.
          return first + SLOTS;
        }
      }
    }
    return -1;
  }

  public long number() {
    return number;
  }

  /** How many headers it has. */
  public int count() {
    return Integer.bitCount(present);
  }

  public @Nullable Header get(long id) {
    return has(slot(id)) ? header(slot(id)) : null;
  }

  /** Cheaper than the whole header. */
  public @Nullable Body body(long id) {
    return has(slot(id)) ? bodyIn(slot(id)) : null;
  }

  /** 0 if it has no header. */
  public long version(long id) {
    return has(slot(id)) ? fields[FIELDS * slot(id) + VERSION] : 0;
  }

  /** Whether an object that the page has keeps its references in a row of their own. */
  public boolean isWide(long id) {
    return refsLength(slot(id)) == 0;
  }

  boolean isEdited(long id) {
    return (edited & (1 << slot(id))) != 0;
  }

  void set(long id, @Nullable Header header) {
    int slot = slot(id);
    present &= ~(1 << slot);
    edited &= ~(1 << slot);
    if (header == null) {
      return;
    }
    fields = fields.length == 0 ? new long[FIELDS * SLOTS] : fields;
    long[] inline = header.inlineRefs();
    setRefs(slot, inline == null ? NO_ROW : new Encoder(32).numbers(inline, id).toArray());
    fields[FIELDS * slot + VERSION] = header.version();
    fields[FIELDS * slot + ADDRESS] = header.body().address();
    fields[FIELDS * slot + SIZE_AND_CHECKSUM] =
        pair(header.body().size(), header.body().checksum());
    setOriginalVersion(slot, header.originalVersion());
    present |= 1 << slot;
    edited |= header.edited() ? 1 << slot : 0;
  }

  /** Lets go of the row, and leaves room for so many more bytes of references. */
  private void packRefs(int room) {
    int bytes = room;
    for (int slot = 0; slot < SLOTS; slot++) {
      bytes += has(slot) ? refsLength(slot) : 0;
    }
    byte[] packed = new byte[bytes + bytes / 2];
    refsEnd = 0;
    for (int slot = 0; slot < SLOTS; slot++) {
      int length = has(slot) ? refsLength(slot) : 0;
      System.arraycopy(refs, refsStart(slot), packed, refsEnd, length);
      fields[FIELDS * slot + REFS_START_AND_END] = pair(refsEnd, refsEnd + length);
      refsEnd += length;
    }
    refs = packed;
  }

  /** For a slot that has no header just now. */
  private void setRefs(int slot, byte[] encoded) {
    int start = refsStart(slot);
    if (refsEnd < 0 || encoded.length > refsLength(slot)) {
      if (refsEnd < 0 || refsEnd + encoded.length > refs.length) {
        packRefs(encoded.length);
      }
      start = refsEnd;
      refsEnd += encoded.length;
    }
    System.arraycopy(encoded, 0, refs, start, encoded.length);
    fields[FIELDS * slot + REFS_START_AND_END] = pair(start, start + encoded.length);
  }

  private long originalVersion(int slot) {
    return originalVersions.length == 0 ? 0 : originalVersions[slot];
  }

  private void setOriginalVersion(int slot, long version) {
    if (version != originalVersion(slot)) {
      originalVersions = LongArrays.ensureCapacity(originalVersions, SLOTS);
      originalVersions[slot] = version;
    }
  }

  /** Versions and addresses are written as steps from the header before, which are mostly zero. */
  void write(Rows rows) {
    if (present == 0) {
      rows.delete(key(number));
      return;
    }
    Encoder out = new Encoder(32 * SLOTS);
    long lastVersion = 0;
    long lastOriginal = 0;
    long address = 0;
    for (int slot = 0; slot < SLOTS; slot++) {
      if (!has(slot)) {
        continue;
      }
      long version = fields[FIELDS * slot + VERSION];
      long original = originalVersion(slot);
      Body body = bodyIn(slot);
      long id = number * SLOTS + slot;
      int flags = (isEdited(id) ? EDITED : 0) + (original == 0 ? 0 : IMPORTED);
      out.number(slot * 2L + (isWide(id) ? 0 : 1) + flags).signed(version - lastVersion);
      lastVersion = version;
      if (original != 0) {
        out.signed(original - lastOriginal);
        lastOriginal = original;
      }
      out.number(body.size());
      if (body.size() > 0) {
        out.signed(body.address() - address).signed(body.checksum());
        address = body.end();
      }
      out.raw(refs, refsStart(slot), refsLength(slot));
    }
    rows.put(key(number), out.toArray());
  }

  private boolean has(int slot) {
    return (present & (1 << slot)) != 0;
  }

  private Header header(int slot) {
    long id = number * SLOTS + slot;
    Decoder in = new Decoder(refs);
    in.skip(refsStart(slot));
    long[] inline = isWide(id) ? null : in.numbers(id);
    int at = FIELDS * slot;
    return new Header(
        id, fields[at + VERSION], originalVersion(slot), bodyIn(slot), inline, isEdited(id), null);
  }

  private Body bodyIn(int slot) {
    long both = fields[FIELDS * slot + SIZE_AND_CHECKSUM];
    return new Body(fields[FIELDS * slot + ADDRESS], (int) (both >> Integer.SIZE), (int) both);
  }

  private int refsStart(int slot) {
    return (int) (fields[FIELDS * slot + REFS_START_AND_END] >> Integer.SIZE);
  }

  private int refsLength(int slot) {
    return (int) fields[FIELDS * slot + REFS_START_AND_END] - refsStart(slot);
  }

  private static long pair(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }

  private static int slot(long id) {
    return (int) id & (SLOTS - 1);
  }

  private static byte[] key(long number) {
    return Keys.of(Kinds.HEADERS, number);
  }
}
