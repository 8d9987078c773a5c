package winnow.collector.index;

import java.util.Arrays;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * The two referrers that a walk tries first. They may differ from one copy of a row to another.
 *
 * @param supports whether {@code first} is known to rank lower than the object. While it refers to
 *     the object, losing any other referrer cannot make an orphan that nobody will find
 * @param displaced whether {@code second} was first until a sweep found another support. In a set
 *     that is already detached, it is the one that leads to the top
 */
public record Hints(long first, long second, boolean supports, boolean displaced) {
  public static final long ABSENT = -1;
  static final Hints NONE = new Hints(ABSENT, ABSENT, false, false);

  private static final int CODE_ABSENT = 0;
  private static final int CODE_SPILLED = 1;
  private static final int CODE_INLINE = 2;

  /** A newborn referrer may well be a child with a parent pointer, so it displaces no other. */
  Hints offered(long referrer, boolean newborn) {
    if (first == ABSENT && !newborn) {
      return new Hints(referrer, second, false, displaced);
    }
    return second == ABSENT || !newborn ? new Hints(first, referrer, supports, false) : this;
  }

  Hints supportedBy(long referrer) {
    return second == referrer
        ? new Hints(referrer, ABSENT, true, false)
        : new Hints(referrer, second, true, displaced);
  }

  /** Like {@link #supportedBy}, but the first hint that is displaced is remembered. */
  Hints turnedTo(long referrer) {
    return displaced || first == ABSENT || first == referrer
        ? supportedBy(referrer)
        : new Hints(referrer, first, true, true);
  }

  Hints unproven() {
    return new Hints(first, second, false, displaced);
  }

  /** The ids must ascend. */
  Hints without(long[] dropped) {
    boolean keepsFirst = Arrays.binarySearch(dropped, first) < 0;
    boolean keepsSecond = Arrays.binarySearch(dropped, second) < 0;
    return new Hints(
        keepsFirst ? first : ABSENT,
        keepsSecond ? second : ABSENT,
        supports && keepsFirst,
        displaced && keepsSecond);
  }

  static void write(Encoder out, long hint, long owner, Links referrers) {
    int at = Arrays.binarySearch(referrers.inline(), hint);
    if (hint == ABSENT) {
      out.number(CODE_ABSENT);
    } else if (at < 0) {
      out.number(CODE_SPILLED).signed(hint - owner);
    } else {
      out.number(CODE_INLINE + at);
    }
  }

  static long read(Decoder in, long owner, Links referrers) {
    int code = (int) in.number();
    return switch (code) {
      case CODE_ABSENT -> ABSENT;
      case CODE_SPILLED -> owner + in.signed();
      default -> referrers.inline()[code - CODE_INLINE];
    };
  }
}
