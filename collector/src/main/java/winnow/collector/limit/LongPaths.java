package winnow.collector.limit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Follows long paths to the root, and remembers some objects on each. It is soft state of one copy,
 * which spares each deletion from a live list a walk along the whole of it.
 *
 * <p>A path that was read after a commit shows that its objects are no orphans of that commit or of
 * any earlier one, whatever happens to it later. Commits are counted a window after they were made,
 * so one walk serves for a window.
 */
public final class LongPaths {
  /** One object in so many of a path is remembered. */
  private static final int SPACING = 16;

  private static final int MOST_REMEMBERED = 1 << 18;

  /** The root reached each of the ids by references that all existed at or after the position. */
  private record Proven(long position, IdSet ids) {}

  private Proven proven = new Proven(0, new IdSet());

  /**
   * Whether the root is known to reach the object, if references dropped after the commit count.
   */
  boolean reaches(long id, long commit) {
    return commit <= proven.position() && proven.ids().contains(id);
  }

  /**
   * In a fiber: whether it has found a path from the root to the object. False proves nothing. It
   * goes depth first, since a live list has many dead ends in the links that were deleted lately.
   *
   * @param commit no later than the position of the neighbours
   * @param mayEnter is asked about each referrer that the walk would go on to
   */
  boolean find(long start, long commit, Neighbours neighbours, LongPredicate mayEnter) {
    if (commit > proven.position()) {
      proven = new Proven(neighbours.position(), new IdSet());
    }
    Proven known = proven;
    boolean readsAreNewer = neighbours.position() >= known.position();
    LongArrayList path = LongArrayList.of(start);
    if (!extend(path, known.ids(), neighbours, mayEnter)) {
      return false;
    }
    for (int i = 0;
        readsAreNewer && i < path.size() && known.ids().size() < MOST_REMEMBERED;
        i += SPACING) {
      known.ids().add(path.getLong(i));
    }
    return true;
  }

  /** Gives up once it has gone back more than ahead, as it soon does in a wide detached set. */
  private static boolean extend(
      LongArrayList path, IdSet goals, Neighbours neighbours, LongPredicate mayEnter) {
    for (long stepsBack = 0; !path.isEmpty() && stepsBack <= path.size() + SPACING; ) {
      long[] referrers =
          neighbours.above(IdSet.of(path.topLong())).stream()
              .flatMapToLong(row -> Arrays.stream(row.referrers()))
              .toArray();
      if (Arrays.stream(referrers).anyMatch(id -> id == Ids.ROOT || goals.contains(id))) {
        return true;
      }
      OptionalLong next = Arrays.stream(referrers).filter(mayEnter).findFirst();
      if (next.isPresent()) {
        path.push(next.getAsLong());
      } else {
        path.popLong();
        stepsBack++;
      }
    }
    return false;
  }
}
