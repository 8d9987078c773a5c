package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.model.Ids;
import winnow.model.SortedIds;

/**
 * One object's references as they were at a TID of the epoch, or at the last verdict. It holds only
 * until the caller waits.
 *
 * @param present the row as it is now, whose last use the {@link Past} must know
 * @param pinned whether the root counts as a referrer
 */
public record PastLinks(Index index, Row present, long tid, boolean pinned) {
  /** Ascending ids. {@code next} is where the next page begins, or negative after the last. */
  public record Page(long[] ids, long next) {
    /** Those of the ids that are at or below the page's last. */
    static Page through(long[] ids, long last) {
      return new Page(
          Arrays.copyOf(ids, SortedIds.countThrough(ids, last)),
          last == Long.MAX_VALUE ? -1 : last + 1);
    }

    private long last() {
      return next < 0 ? Long.MAX_VALUE : next - 1;
    }
  }

  /** The row with its references and hints as they were. */
  public Row row() {
    Hints hints = present.hints();
    Links referrers = past(true, present.referrers());
    boolean holds = wasReferrer(hints.support(), hints.holds(), referrers);
    long likely = wasReferrer(hints.likely(), true, referrers) ? hints.likely() : Hints.ABSENT;
    if (pinned) {
      referrers = new Links(withRoot(referrers.inline()), referrers.spilled());
      holds |= hints.support() == Ids.ROOT;
    }
    return present
        .withLinks(past(false, present.referents()), referrers)
        .with(new Hints(hints.support(), holds, likely), present.rank());
  }

  /** About {@code limit} of its referrers or referents, from an id on. It may have none. */
  public Page page(boolean ofReferrers, long from, int limit) {
    long[] now =
        ofReferrers
            ? index.referrers().list(present.id(), present.referrers(), from, limit)
            : index.referents().list(present.id(), present.referents(), from, limit);
    Page other =
        differing(ofReferrers, from, now.length < limit ? Long.MAX_VALUE : now[limit - 1], limit);
    long[] ids = inOne(Page.through(now, other.last()).ids(), other.ids());
    return new Page(pinned && ofReferrers && from == 0 ? withRoot(ids) : ids, other.next());
  }

  public boolean hadReferrer(long id) {
    return has(page(true, id, 1).ids(), id);
  }

  /** A row that is wide now, or has very many changes, counts as wide and lists nothing inline. */
  private Links past(boolean ofReferrers, Links now) {
    if (present.used() <= tid) {
      return now;
    }
    int most = 2 * index.limits().inlineLinks() + 1;
    if (now.isWhole()) {
      Page other = differing(ofReferrers, 0, Long.MAX_VALUE, most);
      if (other.next() < 0) {
        return new Links(inOne(now.inline(), other.ids()), 0);
      }
    }
    return new Links(LongArrays.EMPTY_ARRAY, Math.max(now.count(), most));
  }

  private boolean wasReferrer(long id, boolean isNow, Links then) {
    if (id == Hints.ABSENT || present.used() <= tid) {
      return isNow;
    }
    boolean differs =
        then.isWhole()
            ? has(then.inline(), id) != has(present.referrers().inline(), id)
            : differing(true, id, id, 1).ids().length > 0;
    return isNow != differs;
  }

  private Page differing(boolean ofReferrers, long from, long through, int limit) {
    return present.used() <= tid
        ? Page.through(LongArrays.EMPTY_ARRAY, through)
        : index.past().differing(present, ofReferrers, tid, from, through, limit);
  }

  /** The ids that are in exactly one of two ascending lists. */
  public static long[] inOne(long[] some, long[] others) {
    return others.length == 0
        ? some
        : SortedIds.union(SortedIds.minus(some, others), SortedIds.minus(others, some));
  }

  private static boolean has(long[] ascending, long id) {
    return Arrays.binarySearch(ascending, id) >= 0;
  }

  private static long[] withRoot(long[] ids) {
    return SortedIds.union(new long[] {Ids.ROOT}, ids);
  }
}
