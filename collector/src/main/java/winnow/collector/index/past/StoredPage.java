package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.ReferenceDiff;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * A page of {@link Dates} as bytes. A look-up decodes only the change that it finds, and goes on
 * from where the last one ended.
 */
final class StoredPage {
  private static final int ADRIFT = 1;
  private static final int HARMLESS = 2;
  private static final int FIRST_LIST = 4;
  private static final int LISTS = 4;

  private final long tid;
  private final long bound;
  private final byte[] bytes;

  /** No earlier page of the commit has an id at or above this one. */
  private final long from;

  private Decoder in;
  private int created;

  // The change at hand. Its lists come next in the bytes, unless it is decoded.
  private boolean isAtAChange;
  private long id;
  private long previous;
  private long flags;
  private Dates.@Nullable Change decoded;

  /** Ids from this one on lie at the change at hand or after it. */
  private long aheadFrom;

  /** No earlier page has an id at or above {@code sought}. */
  StoredPage(long tid, long bound, byte[] bytes, long sought) {
    this.tid = tid;
    this.bound = bound;
    this.bytes = bytes;
    in = new Decoder(bytes);
    rewind();
    from = advance() ? Math.min(sought, id) : sought;
  }

  static byte[] encode(int created, List<Dates.Change> changes) {
    Encoder out = new Encoder().number(created);
    long id = 0;
    long previous = 0;
    for (Dates.Change change : changes) {
      long[][] lists = change.lists();
      int flags = (change.adrift() ? ADRIFT : 0) | (change.harmless() ? HARMLESS : 0);
      for (int i = 0; i < lists.length; i++) {
        flags |= lists[i].length > 0 ? FIRST_LIST << i : 0;
      }
      out.number(change.id() - id).signed(change.previous() - previous).number(flags);
      id = change.id();
      previous = change.previous();
      for (long[] list : lists) {
        if (list.length > 0) {
          out.numbers(list, id);
        }
      }
    }
    return out.toArray();
  }

  /** Whether no other page can have that commit's change of the object. */
  boolean covers(long commit, long object) {
    return commit == tid && from <= object && object <= bound;
  }

  Dates.@Nullable Change find(long object) {
    if (object < aheadFrom) {
      rewind();
    }
    boolean hasMore = true;
    while (hasMore && (!isAtAChange || id < object)) {
      hasMore = advance();
    }
    return isAtAChange && id == object ? change() : null;
  }

  Dates.Page whole() {
    List<Dates.Change> changes = new ArrayList<>();
    for (rewind(); advance(); ) {
      changes.add(change());
    }
    return new Dates.Page(tid, bound, created, changes);
  }

  private void rewind() {
    in = new Decoder(bytes);
    created = (int) in.number();
    id = 0;
    previous = 0;
    aheadFrom = 0;
    isAtAChange = false;
  }

  /** Moves to the next change, and says whether there is one. */
  private boolean advance() {
    if (isAtAChange) {
      aheadFrom = id + 1;
      for (int i = 0; decoded == null && i < LISTS; i++) {
        if (hasList(i)) {
          in.skipNumbers();
        }
      }
    }
    decoded = null;
    isAtAChange = in.remaining() > 0;
    if (isAtAChange) {
      id += in.number();
      previous += in.signed();
      flags = in.number();
    }
    return isAtAChange;
  }

  private Dates.Change change() {
    if (decoded == null) {
      decoded =
          new Dates.Change(
              tid,
              id,
              previous,
              (flags & ADRIFT) != 0,
              (flags & HARMLESS) != 0,
              new ReferenceDiff(list(0), list(1)),
              new ReferenceDiff(list(2), list(3)));
    }
    return decoded;
  }

  private long[] list(int number) {
    return hasList(number) ? in.numbers(id) : LongArrays.EMPTY_ARRAY;
  }

  private boolean hasList(int number) {
    return (flags & (FIRST_LIST << number)) != 0;
  }
}
