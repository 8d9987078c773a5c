package winnow.database.store.objects;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.database.store.Kinds;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * The newest headers of consecutive ids, as one row. Objects are made and die in runs, so a row for
 * each would multiply the work of a purge, and the tombstones that it leaves.
 */
public final class HeaderPage {
  private static final int BITS = 4;
  private static final int SLOTS = 1 << BITS;

  private final long number;
  private final @Nullable Header[] slots = new Header[SLOTS];

  private HeaderPage(long number) {
    this.number = number;
  }

  public static long numberOf(long id) {
    return id >>> BITS;
  }

  public static HeaderPage read(KeyValueReader rows, long number) {
    byte[] row = rows.get(key(number));
    return row == null ? new HeaderPage(number) : decode(number, row);
  }

  /** Consecutive pages, empty ones included, by one scan. */
  public static HeaderPage[] read(KeyValueReader rows, long first, int count) {
    HeaderPage[] pages = new HeaderPage[count];
    Arrays.setAll(pages, i -> new HeaderPage(first + i));
    try (KeyValueReader.Scan scan = rows.scan(key(first), key(first + count))) {
      while (scan.next()) {
        long number = Keys.number(scan.key(), 0);
        pages[(int) (number - first)] = decode(number, scan.value());
      }
    }
    return pages;
  }

  /** Up to {@code limit} headers of wanted ids, ascending from {@code from}. */
  public static List<Header> scan(KeyValueReader rows, LongPredicate wanted, long from, int limit) {
    List<Header> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = rows.scan(key(numberOf(from)), Keys.after(Kinds.HEADERS))) {
      while (found.size() < limit && scan.next()) {
        for (Header header : decode(Keys.number(scan.key(), 0), scan.value()).slots) {
          if (header != null
              && header.id() >= from
              && found.size() < limit
              && wanted.test(header.id())) {
            found.add(header);
          }
        }
      }
    }
    return found;
  }

  public long number() {
    return number;
  }

  public @Nullable Header get(long id) {
    return slots[(int) (id % SLOTS)];
  }

  void set(long id, @Nullable Header header) {
    slots[(int) (id % SLOTS)] = header;
  }

  /** Versions and addresses are written as steps from the header before, which are mostly zero. */
  void write(Rows rows) {
    Encoder out = new Encoder(32 * SLOTS);
    long version = 0;
    long address = 0;
    for (Header header : slots) {
      if (header == null) {
        continue;
      }
      Body body = header.body();
      long[] refs = header.inlineRefs();
      out.number((header.id() % SLOTS) * 2 + (refs == null ? 0 : 1));
      out.signed(header.version() - version).number(body.size());
      version = header.version();
      if (body.size() > 0) {
        out.signed(body.address() - address).signed(body.checksum());
        address = body.end();
      }
      if (refs != null) {
        out.numbers(refs, header.id());
      }
    }
    if (out.size() == 0) {
      rows.delete(key(number));
    } else {
      rows.put(key(number), out.toArray());
    }
  }

  private static HeaderPage decode(long number, byte[] row) {
    HeaderPage page = new HeaderPage(number);
    Decoder in = new Decoder(row);
    long version = 0;
    long address = 0;
    while (in.remaining() > 0) {
      long tag = in.number();
      long id = number * SLOTS + tag / 2;
      version += in.signed();
      int size = (int) in.number();
      Body body = Body.EMPTY;
      if (size > 0) {
        body = new Body(address + in.signed(), size, (int) in.signed());
        address = body.end();
      }
      page.set(id, new Header(id, version, body, tag % 2 == 0 ? null : in.numbers(id)));
    }
    return page;
  }

  private static byte[] key(long number) {
    return Keys.of(Kinds.HEADERS, number);
  }
}
