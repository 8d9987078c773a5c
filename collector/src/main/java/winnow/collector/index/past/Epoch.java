package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The references that the first unjudged commits changed, by object and in memory. It takes whole
 * commits until it is full, so all copies that have the same verdict can reach the same one. With
 * borrowed memory it goes further. A commit that would fill it alone is its last, and most of that
 * is looked up in its pages.
 */
final class Epoch {
  private static final int BYTES_AN_OBJECT = 96;
  private static final int BYTES_A_FLIP = 2 * Long.BYTES;

  private static final int DROPPED = 1;
  private static final int OF_REFERRERS = 2;
  private static final int FLAG_BITS = 2;
  private static final LongArrayList NO_FLIPS = new LongArrayList(0);

  private final Dates dates;
  private final long mostBytes;

  /**
   * Oldest first, two numbers for each added or dropped reference: TID and flags, and other end.
   */
  private final Long2ObjectOpenHashMap<LongArrayList> flips = new Long2ObjectOpenHashMap<>();

  private long flipCount;
  private long lastTid;
  private long lastCommitBytes;

  /** Of the last commit, it holds the changes of objects through this id. */
  private long heldThrough;

  Epoch(Dates dates, long mostBytes) {
    this.dates = dates;
    this.mostBytes = mostBytes;
  }

  long bytes() {
    return BYTES_AN_OBJECT * (long) flips.size() + BYTES_A_FLIP * flipCount;
  }

  /** Whether a few objects have most of its changes. */
  boolean isOfHubs() {
    return 2 * BYTES_A_FLIP * flipCount > bytes();
  }

  boolean hasRoom() {
    return hasRoomWithin(mostBytes);
  }

  boolean hasRoomWithin(long bytes) {
    return bytes() < bytes && !endsWithLargeCommit();
  }

  /**
   * Is shown the pages from the first on, and says of each whether an epoch that has borrowed no
   * memory would begin a commit with it.
   */
  Predicate<Dates.Page> gauge() {
    if (hasRoom()) {
      return _ -> true;
    }
    LongSet objects = new LongOpenHashSet();
    long[] bytes = {0};
    return page -> {
      boolean fits = bytes[0] < mostBytes;
      for (Dates.Change change : page.changes()) {
        boolean isNew = change.references() > 0 && objects.add(change.id());
        bytes[0] += (isNew ? BYTES_AN_OBJECT : 0) + BYTES_A_FLIP * (long) change.references();
      }
      return fits;
    };
  }

  private boolean endsWithLargeCommit() {
    return lastCommitBytes > mostBytes;
  }

  /** The next page. */
  void add(Dates.Page page) {
    if (page.tid() != lastTid) {
      lastTid = page.tid();
      lastCommitBytes = 0;
      heldThrough = -1;
    }
    for (Dates.Change change : page.changes()) {
      if (change.references() > 0) {
        lastCommitBytes += BYTES_AN_OBJECT + BYTES_A_FLIP * (long) change.references();
        if (!endsWithLargeCommit()) {
          hold(change);
        }
      }
    }
  }

  private void hold(Dates.Change change) {
    LongArrayList own =
        flips.computeIfAbsent(change.id(), _ -> new LongArrayList(2 * change.references()));
    change.forEachReference(
        (tid, ofReferrers, other, added) -> {
          own.add(tid << FLAG_BITS | (ofReferrers ? OF_REFERRERS : 0) | (added ? 0 : DROPPED));
          own.add(other);
        });
    flipCount += change.references();
    heldThrough = change.id();
  }

  void forgetThrough(long tid) {
    for (var each = Long2ObjectMaps.fastIterator(flips); each.hasNext(); ) {
      LongArrayList own = each.next().getValue();
      int judged = indexAfter(own, tid);
      flipCount -= judged / 2;
      if (judged == own.size()) {
        each.remove();
      } else if (judged > 0) {
        own.removeElements(0, judged);
        own.trim();
      }
    }
    flips.trim();
    if (lastTid <= tid) {
      lastCommitBytes = 0;
    }
  }

  /**
   * Visits, oldest first, what the commits after a TID did to the object, apart from its {@link
   * #unheldChange}. Returns how many references that was.
   */
  int forEachHeld(long id, long after, Dates.ReferenceVisitor visitor) {
    LongArrayList own = flipsOf(id);
    return visit(own, indexAfter(own, after), own.size(), visitor);
  }

  private static int visit(LongArrayList own, int first, int end, Dates.ReferenceVisitor visitor) {
    for (int at = first; at < end; at += 2) {
      long head = own.getLong(at);
      visitor.visit(
          head >>> FLAG_BITS,
          (head & OF_REFERRERS) != 0,
          own.getLong(at + 1),
          (head & DROPPED) == 0);
    }
    return (end - first) / 2;
  }

  /** What a large last commit did to the object, if that commit is after one TID and by another. */
  Optional<Dates.Change> unheldChange(long id, long after, long through) {
    return endsWithLargeCommit() && id > heldThrough && after < lastTid && lastTid <= through
        ? Optional.ofNullable(dates.find(lastTid, id)).filter(change -> change.references() > 0)
        : Optional.empty();
  }

  /**
   * Visits, oldest first, what the commits after one TID and through another did to the object. It
   * stops before a commit that would take it past so many references, and returns how far it came.
   */
  long forEachChange(long id, long after, long through, int most, Dates.ReferenceVisitor visitor) {
    LongArrayList own = flipsOf(id);
    int first = indexAfter(own, after);
    boolean fits = (indexAfter(own, through) - first) / 2 <= most;
    long last = fits ? through : (own.getLong(first + 2 * most) >>> FLAG_BITS) - 1;
    int visited = visit(own, first, indexAfter(own, last), visitor);
    Optional<Dates.Change> unheld = unheldChange(id, after, last);
    if (unheld.isPresent() && visited + unheld.get().references() > most) {
      return lastTid - 1;
    }
    unheld.ifPresent(change -> change.forEachReference(visitor));
    return last;
  }

  private LongArrayList flipsOf(long id) {
    return flips.getOrDefault(id, NO_FLIPS);
  }

  private static int indexAfter(LongArrayList own, long tid) {
    int low = 0;
    for (int high = own.size() / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (own.getLong(2 * middle) >>> FLAG_BITS <= tid) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }
}
