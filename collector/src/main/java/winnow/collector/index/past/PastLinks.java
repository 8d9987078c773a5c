package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.SortedIds;
import winnow.runtime.Unavailable;

/**
 * One object's references as they were at a commit that is not yet judged, or at the last one that
 * is. It undoes the later {@link Dates}, also those that arrive between two of its calls.
 */
public final class PastLinks {
  /** Ascending ids. {@code next} is where the next page begins, or negative after the last. */
  public record Page(long[] ids, long next) {}

  private final Index index;
  private final long id;
  private final boolean pinned;
  private final long tid;
  private @Nullable LaterChanges later;

  /**
   * @param pinned whether the root counts as a referrer
   */
  public PastLinks(Index index, long id, long tid, boolean pinned) {
    this.index = index;
    this.id = id;
    this.pinned = pinned;
    this.tid = tid;
  }

  public boolean isOf(long object, boolean isPinned) {
    return id == object && pinned == isPinned;
  }

  /**
   * Undoes about so many of the present row's changes at most, and says whether that was all. The
   * other calls undo as many as it takes.
   */
  public boolean undoSome(Row present, long most) {
    return undo(present, most).after() <= tid;
  }

  /** The object's last use through the commit, or 0 if that has been judged. */
  public long lastUse(Row present) {
    return undo(present, Long.MAX_VALUE).earlierUse();
  }

  /** The row with its references and hints as they were. A wide row keeps some of those inline. */
  public Row of(Row present) {
    LaterChanges since = undo(present, Long.MAX_VALUE);
    IdSet otherReferrers = since.referrers;
    Hints hints = present.hints();
    Links referrers = past(present.referrers(), otherReferrers);
    boolean holds =
        hints.holds() ^ (hints.support() >= 0 && otherReferrers.contains(hints.support()));
    boolean isLikely = hints.likely() >= 0 && !otherReferrers.contains(hints.likely());
    if (pinned) {
      referrers = new Links(withRoot(referrers.inline()), referrers.spilled());
      holds |= hints.support() == Ids.ROOT;
    }
    return present
        .withLinks(past(present.referents(), since.referents), referrers)
        .with(
            new Hints(hints.support(), holds, isLikely ? hints.likely() : Hints.ABSENT),
            present.rank());
  }

  /** About {@code limit} of its referrers or referents, from an id on. */
  public Page page(boolean ofReferrers, long from, int limit) {
    Row row = index.row(id);
    if (row == null) {
      throw new Unavailable("object " + id + " was purged while its references were read");
    }
    LaterChanges since = undo(row, Long.MAX_VALUE);
    long[] present =
        ofReferrers
            ? index.referrers().list(id, row.referrers(), from, limit)
            : index.referents().list(id, row.referents(), from, limit);
    IdSet other = ofReferrers ? since.referrers : since.referents;
    long last = present.length < limit ? Long.MAX_VALUE : present[limit - 1];
    LongArrayList differing = new LongArrayList();
    for (long at = other.next(from); at >= 0 && at <= last; at = other.next(at + 1)) {
      differing.add(at);
      last = differing.size() == limit ? at : last;
    }
    long[] ids =
        inOne(
            Arrays.copyOf(present, SortedIds.countThrough(present, last)), differing.toLongArray());
    return new Page(
        pinned && ofReferrers && from == 0 ? withRoot(ids) : ids,
        last == Long.MAX_VALUE ? -1 : last + 1);
  }

  private LaterChanges undo(Row row, long most) {
    later = index.dates().sums().toward(row, tid, most, later);
    return later;
  }

  /** A row that has lost very many references since counts as wide. */
  private Links past(Links present, IdSet other) {
    if (other.isEmpty()) {
      return present;
    }
    if (present.isWhole() && other.size() <= index.limits().inlineLinks()) {
      return new Links(inOne(present.inline(), other.toArray()), 0);
    }
    return new Links(
        Arrays.stream(present.inline()).filter(each -> !other.contains(each)).toArray(),
        present.spilled() + other.size());
  }

  /** The ids that are in exactly one of two ascending lists. */
  public static long[] inOne(long[] some, long[] others) {
    return others.length == 0
        ? some
        : SortedIds.union(SortedIds.minus(some, others), SortedIds.minus(others, some));
  }

  private static long[] withRoot(long[] ids) {
    return SortedIds.union(new long[] {Ids.ROOT}, ids);
  }
}
