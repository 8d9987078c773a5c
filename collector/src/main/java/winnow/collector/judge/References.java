package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.BiConsumer;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Hints;
import winnow.collector.index.past.PastLinks;
import winnow.model.Ids;

/**
 * One object's referrers or referents in a pass, each with the TIDs at which the reference existed.
 * The list of a wide row grows by pages.
 *
 * <p>Those come first that are likeliest to lead to the root: the root, a hint, and what the object
 * was moved to. Other new referrers come late, since a hub has thousands that cover few TIDs each.
 */
final class References {
  private static final int FIRST_PAGE = 16;
  private static final int MOST_MOVES = 8;

  final long owner;
  final boolean ofReferrers;

  private final long[] life;
  private final long[] unpaged;
  private final Long2ObjectMap<long[]> changed;
  private final Long2LongMap firstAdded;
  private final LongSet dropTids;
  private final long[] pinned;
  private final LongArrayList others;
  private final LongArrayList afterAPage = new LongArrayList(0);

  /** A wide row's referrers are read from its support onward, where the living are likeliest. */
  private long pageFrom = -1;

  private long wrapAt;
  private int pageSize = FIRST_PAGE;

  /**
   * @param after the TID from which the row's changes count
   * @param life the TIDs of the pass at which the object existed
   * @param pinned those at which the root counts as its referrer
   */
  References(JudgeCalls.DatedRow row, boolean ofReferrers, long after, long[] life, long[] pinned) {
    this.ofReferrers = ofReferrers;
    this.life = life;
    this.pinned = pinned;
    owner = row.id();
    JudgeCalls.Side side = ofReferrers ? row.referrers() : row.referents();
    unpaged = side.ids();
    others = new LongArrayList(unpaged.length + 1);
    boolean isStill = side.changed().length == 0;
    changed = isStill ? Long2ObjectMaps.emptyMap() : new Long2ObjectLinkedOpenHashMap<>(2);
    firstAdded = isStill ? Long2LongMaps.EMPTY_MAP : new Long2LongLinkedOpenHashMap(2);
    dropTids = isStill ? LongSet.of() : new LongOpenHashSet(2);
    for (int i = 0; i < side.changed().length; i++) {
      note(side.changed()[i], after + side.tidAt(i), side.isDropAt(i));
    }
    if (!Times.isEmpty(pinned)) {
      others.add(Ids.ROOT);
    }
    list(ofReferrers ? row.likely() : Hints.ABSENT);
    if (side.whole()) {
      endFirstPage();
    } else {
      pageFrom = ofReferrers ? Math.max(0, row.support()) : 0;
      wrapAt = pageFrom;
    }
  }

  private void note(long other, long tid, boolean isDrop) {
    long[] before = changed.getOrDefault(other, isDrop ? life : Times.NONE);
    long[] onward = Times.from(tid);
    changed.put(other, isDrop ? Times.minus(before, onward) : Times.or(before, onward));
    if (isDrop) {
      dropTids.add(tid);
    } else {
      firstAdded.putIfAbsent(other, tid);
    }
  }

  private void list(long likely) {
    if (!Times.isEmpty(realTimesOf(Ids.ROOT))) {
      others.add(Ids.ROOT);
    }
    if (likely > Ids.ROOT && !Times.isEmpty(realTimesOf(likely))) {
      others.add(likely);
    }
    for (var each : changed.long2ObjectEntrySet()) {
      long[] times = each.getValue();
      if (each.getLongKey() != Ids.ROOT && each.getLongKey() != likely && !Times.isEmpty(times)) {
        boolean isEarlyMove = dropTids.contains(times[0]) && others.size() < MOST_MOVES;
        (isEarlyMove ? others : afterAPage).add(each.getLongKey());
      }
    }
    for (long id : unpaged) {
      if (id != Ids.ROOT && id != likely && !changed.containsKey(id)) {
        others.add(id);
      }
    }
  }

  int size() {
    return others.size();
  }

  long at(int place) {
    return others.getLong(place);
  }

  long[] timesAt(int place) {
    if (place == 0 && !Times.isEmpty(pinned)) {
      return pinned;
    }
    return changed.getOrDefault(at(place), life);
  }

  /** For the object's support. */
  long[] timesOf(long other) {
    return Times.or(realTimesOf(other), other == Ids.ROOT ? pinned : Times.NONE);
  }

  private long[] realTimesOf(long other) {
    return changed.getOrDefault(other, isUnpaged(other) ? life : Times.NONE);
  }

  private boolean isUnpaged(long other) {
    return Arrays.binarySearch(unpaged, other) >= 0;
  }

  /** Visits those that a commit of the pass added, with their TIDs from that commit on. */
  void forEachGained(BiConsumer<Long, long[]> visitor) {
    firstAdded.forEach(
        (other, tid) -> visitor.accept(other, Times.and(realTimesOf(other), Times.from(tid))));
  }

  boolean lostOneAt(long tid) {
    return dropTids.contains(tid);
  }

  boolean isComplete() {
    return pageFrom < 0;
  }

  long pageFrom() {
    return pageFrom;
  }

  /** One referrer is often enough. Of referents, it takes enough to show that a commit is large. */
  int pageSize(CollectorTuning limits) {
    return Math.min(ofReferrers ? pageSize : limits.probeRows() + 1, limits.paging().linkIds());
  }

  void add(PastLinks.Page page) {
    for (long id : page.ids()) {
      if (!changed.containsKey(id) && !isUnpaged(id)) {
        others.add(id);
      }
    }
    endFirstPage();
    pageSize = Math.min(4 * pageSize, Short.MAX_VALUE);
    if (page.ids().length == 0 && pageFrom >= wrapAt && wrapAt > 0) {
      // It has come to those that later commits added, of which a backlog may have millions.
      pageFrom = 0;
      wrapAt = 0;
    } else if (pageFrom < wrapAt) {
      pageFrom = page.next() < wrapAt ? page.next() : -1;
    } else {
      pageFrom = page.next() < 0 && wrapAt > 0 ? 0 : page.next();
    }
  }

  private void endFirstPage() {
    others.addAll(afterAPage);
    afterAPage.clear();
  }
}
