package winnow.collector.index;

import java.util.Arrays;
import winnow.model.ReferenceDiff;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * The two referrers that a walk tries first.
 *
 * @param support an object of lower rank, or {@link #ABSENT}. It stays when its reference is
 *     dropped, because the judge may still be reading the graph as it was before
 * @param holds whether the support refers to the object. While it does, losing any other referrer
 *     cannot make an orphan
 * @param likely another referrer that may well lead to the root, or {@link #ABSENT}
 */
public record Hints(long support, boolean holds, long likely) {
  public static final long ABSENT = -1;
  static final Hints NONE = new Hints(ABSENT, false, ABSENT);

  private static final int CODE_ABSENT = 0;
  private static final int CODE_SPILLED = 1;
  private static final int CODE_INLINE = 2;

  /** A newborn referrer may well be a child with a parent pointer, so it displaces no other. */
  Hints offered(long referrer, boolean newborn) {
    return referrer != support && (likely == ABSENT || !newborn)
        ? new Hints(support, holds, referrer)
        : this;
  }

  Hints supportedBy(long referrer, boolean refers) {
    return new Hints(referrer, refers, likely == referrer ? ABSENT : likely);
  }

  Hints withoutSupport() {
    return new Hints(ABSENT, false, holds ? support : likely);
  }

  Hints after(ReferenceDiff referrers) {
    return new Hints(
        support,
        holds ? !has(referrers.dropped(), support) : has(referrers.added(), support),
        has(referrers.dropped(), likely) ? ABSENT : likely);
  }

  private static boolean has(long[] ascending, long id) {
    return Arrays.binarySearch(ascending, id) >= 0;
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
