package winnow.collector.index;

import java.util.Arrays;
import winnow.model.Ids;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * What the index knows about one object.
 *
 * @param size its body's length
 * @param used the last commit that created or wrote it, or added or dropped a reference to it
 * @param lost the greatest due TID with which it was queued, or 0; never above {@code used}
 * @param hint the referrer likeliest to lead to the root, or {@link #NO_HINT}
 * @param secondHint another referrer to try early, or {@link #NO_HINT}
 * @param drop is stored last, and only if there is one. Release 0.1.0 stored none
 */
public record Row(
    long id,
    int size,
    long used,
    long lost,
    Links referents,
    Links referrers,
    long hint,
    long secondHint,
    LastDrop drop) {

  public static final long NO_HINT = -1;

  private static final int HINT_ABSENT = 0;
  private static final int HINT_SPILLED = 1;
  private static final int HINT_INLINE = 2;

  /** The referrer to try first, or {@link #NO_HINT} if the row itself names none. */
  public long lead() {
    long[] inline = referrers.inline();
    if (inline.length > 0 && inline[0] == Ids.ROOT) {
      return Ids.ROOT;
    }
    if (hint != NO_HINT) {
      return hint;
    }
    return secondHint != NO_HINT || inline.length == 0 ? secondHint : inline[0];
  }

  static Row empty(long id) {
    return new Row(id, 0, 0, 0, Links.NONE, Links.NONE, NO_HINT, NO_HINT, LastDrop.NONE);
  }

  Row withLost(long due) {
    return new Row(
        id, size, used, Math.max(lost, due), referents, referrers, hint, secondHint, drop);
  }

  Row withDrop(LastDrop last) {
    return new Row(id, size, used, lost, referents, referrers, hint, secondHint, last);
  }

  Row withHint(long referrer) {
    return new Row(id, size, used, lost, referents, referrers, referrer, secondHint, drop);
  }

  /** The row with only these referrers left, which must be all but {@code dropped} (ascending). */
  Row withoutReferrers(long[] dropped, Links left) {
    long first = Arrays.binarySearch(dropped, hint) < 0 ? hint : NO_HINT;
    long second = Arrays.binarySearch(dropped, secondHint) < 0 ? secondHint : NO_HINT;
    return new Row(id, size, used, lost, referents, left, first, second, drop);
  }

  /**
   * All but the id and {@code used}, which its block holds. Short if references are near the id.
   */
  byte[] encode() {
    Encoder out = new Encoder(64).number(size);
    out.number(lost == 0 ? 0 : used - lost + 1);
    referents.write(out, id);
    referrers.write(out, id);
    writeHint(out, hint);
    writeHint(out, secondHint);
    if (!drop.equals(LastDrop.NONE)) {
      drop.write(out, id, used);
    }
    return out.toArray();
  }

  static Row decode(long id, long used, Decoder in, int length) {
    int after = in.remaining() - length;
    int size = (int) in.number();
    long sinceLost = in.number();
    long lost = sinceLost == 0 ? 0 : used - sinceLost + 1;
    Links referents = Links.read(in, id);
    Links referrers = Links.read(in, id);
    long hint = readHint(in, id, referrers);
    long secondHint = readHint(in, id, referrers);
    LastDrop drop = in.remaining() > after ? LastDrop.read(in, id, used) : LastDrop.NONE;
    return new Row(id, size, used, lost, referents, referrers, hint, secondHint, drop);
  }

  private void writeHint(Encoder out, long referrer) {
    int at = Arrays.binarySearch(referrers.inline(), referrer);
    if (referrer == NO_HINT) {
      out.number(HINT_ABSENT);
    } else if (at < 0) {
      out.number(HINT_SPILLED).signed(referrer - id);
    } else {
      out.number(HINT_INLINE + at);
    }
  }

  private static long readHint(Decoder in, long id, Links referrers) {
    int code = (int) in.number();
    return switch (code) {
      case HINT_ABSENT -> NO_HINT;
      case HINT_SPILLED -> id + in.signed();
      default -> referrers.inline()[code - HINT_INLINE];
    };
  }
}
