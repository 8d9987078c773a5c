package winnow.collector.limit;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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
 * any earlier one, whatever happens to it later. So one walk serves for all commits that were made
 * before it began, however long it takes and however many of them wait.
 */
public final class LongPaths {
  /** One object in so many of a path is remembered. */
  private static final int SPACING = 16;

  private static final int MOST_REMEMBERED = 1 << 17;

  /** For each id, a position at or after which all references of a path from the root existed. */
  private final Long2LongOpenHashMap provenAt = new Long2LongOpenHashMap();

  /**
   * Whether the root is known to reach the object, if references dropped after the commit count.
   */
  boolean reaches(long id, long commit) {
    return id == Ids.ROOT || provenAt.getOrDefault(id, -1) >= commit;
  }

  /**
   * In a fiber: whether it has found a path from the root to the object. False proves nothing. It
   * goes depth first, since a live list has many dead ends in the links that were deleted lately.
   *
   * @param commit no later than the position of the neighbours
   * @param mayEnter is asked about each referrer that the walk would go on to
   */
  boolean find(long start, long commit, Neighbours neighbours, LongPredicate mayEnter) {
    long began = neighbours.position();
    LongArrayList path = LongArrayList.of(start);
    OptionalLong goal = extend(path, commit, neighbours, mayEnter);
    goal.ifPresent(id -> remember(path, Math.min(began, provenAt.getOrDefault(id, began))));
    return goal.isPresent();
  }

  private void remember(LongArrayList path, long position) {
    if (provenAt.size() + path.size() / SPACING > MOST_REMEMBERED) {
      provenAt.clear();
    }
    for (int i = 0; i < path.size() && i / SPACING < MOST_REMEMBERED; i += SPACING) {
      provenAt.mergeLong(path.getLong(i), position, Math::max);
    }
  }

  /**
   * Returns the reachable object that the path ends below. Gives up once it has gone back more than
   * ahead, as it soon does in a wide detached set.
   */
  private OptionalLong extend(
      LongArrayList path, long commit, Neighbours neighbours, LongPredicate mayEnter) {
    for (long stepsBack = 0; !path.isEmpty() && stepsBack <= path.size() + SPACING; ) {
      long[] referrers =
          neighbours.above(IdSet.of(path.topLong())).stream()
              .flatMapToLong(row -> Arrays.stream(row.referrers()))
              .toArray();
      OptionalLong goal = Arrays.stream(referrers).filter(id -> reaches(id, commit)).findFirst();
      if (goal.isPresent()) {
        return goal;
      }
      OptionalLong next = Arrays.stream(referrers).filter(mayEnter).findFirst();
      if (next.isPresent()) {
        path.push(next.getAsLong());
      } else {
        path.popLong();
        stepsBack++;
      }
    }
    return OptionalLong.empty();
  }
}
