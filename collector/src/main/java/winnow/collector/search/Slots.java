package winnow.collector.search;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import winnow.model.Rank;

/** Evenly spaced ranks for a path. Its top has depth 1. */
public record Slots(Rank base, long step) {
  /** How far below the ceiling a path goes whose top has no lasting support. */
  private static final long FREE_FALL = 1L << 62;

  /** Asking for the square of its length makes it rare that a later path finds no room. */
  public static boolean fit(long count, Rank anchor, Rank ceiling) {
    return ceiling.above(anchor) > count * count;
  }

  /**
   * Just above the anchor, and as far apart as the longest path that would {@link #fit}. That
   * leaves room both for paths that hang from this one and for those that come in between.
   */
  public static Slots above(Rank anchor, Rank ceiling) {
    Rank base = anchor.equals(Rank.BOTTOM) ? new Rank(Math.min(ceiling.major(), 0) - 1, 0) : anchor;
    long room = ceiling.above(base);
    return new Slots(
        base, room == Long.MAX_VALUE ? Rank.GAP : LongMath.sqrt(room - 1, RoundingMode.DOWN));
  }

  /** For a path whose top will soon need another support, and so should pass few other objects. */
  static Slots below(Rank ceiling) {
    return above(ceiling.plus(-FREE_FALL), ceiling);
  }

  public Rank at(long depth) {
    return base.plus(depth * step);
  }
}
