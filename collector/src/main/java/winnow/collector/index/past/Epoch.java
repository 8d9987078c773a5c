package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * The references that the first unjudged commits changed, by object and in memory. It takes whole
 * commits until it is full, and all copies that have the same verdict can reach the one that {@link
 * #gauge} names. With borrowed memory it goes further. A large commit is a {@link PagedCommit},
 * which takes little of that memory. If even that would fill the epoch alone, the commit is its
 * last.
 */
final class Epoch {
  private static final int BYTES_AN_OBJECT = 96;
  private static final int BYTES_A_FLIP = 2 * Long.BYTES;

  /** A commit is large if its changes would take more than this part of a usual epoch. */
  private static final int PART_FOR_A_COMMIT = 8;

  /** Bounds the pages that one read looks up. Fewer always fill what {@link #gauge} allows. */
  private static final int MOST_PAGED = 64;

  /**
   * After so many, a commit is large only if it would fill an epoch. If they all change the same
   * objects, far more of them fit in memory.
   */
  private static final int MANY_PAGED = 48;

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

  /** Oldest first. */
  private final Deque<PagedCommit> paged = new ArrayDeque<>();

  private long flipCount;
  private long pagedBytes;
  private long pagedReferences;

  private long lastTid;
  private long lastCommitBytes;

  /** While the last commit is held in memory, the objects that it changed. */
  private final LongArrayList lastIds = new LongArrayList();

  Epoch(Dates dates, long mostBytes) {
    this.dates = dates;
    this.mostBytes = mostBytes;
  }

  long bytes() {
    return BYTES_AN_OBJECT * (long) flips.size() + BYTES_A_FLIP * flipCount + pagedBytes;
  }

  /** Whether most of its changes are those of a few objects, or of large commits. */
  boolean isDense() {
    return 2 * BYTES_A_FLIP * (flipCount + pagedReferences) > bytes();
  }

  boolean hasRoom() {
    return hasRoomWithin(mostBytes);
  }

  boolean hasRoomWithin(long bytes) {
    return bytes() < bytes
        && paged.size() < MOST_PAGED
        && (paged.isEmpty() || chargeOf(paged.getLast()) < mostBytes);
  }

  /**
   * Is shown the pages from the first on, and says of each whether an epoch that has borrowed no
   * memory would begin a commit with it, even if it held every change in memory.
   */
  Predicate<Dates.Page> gauge() {
    if (paged.isEmpty() && hasRoom()) {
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

  /** Never more than the {@link #gauge} counts, so that every copy gets as far as that says. */
  private long chargeOf(PagedCommit commit) {
    return Math.min(mostBytes, Math.min(commit.bytes(), BYTES_A_FLIP * commit.references()));
  }

  /** Counts a commit's memory in or out. */
  private void count(PagedCommit commit, int sign) {
    pagedBytes += sign * chargeOf(commit);
    pagedReferences += sign * commit.references();
  }

  /** The next page. */
  void add(Dates.Page page) {
    if (page.tid() != lastTid) {
      lastTid = page.tid();
      lastCommitBytes = 0;
      lastIds.clear();
    }
    for (Dates.Change change : page.changes()) {
      lastCommitBytes +=
          change.references() == 0
              ? 0
              : BYTES_AN_OBJECT + BYTES_A_FLIP * (long) change.references();
    }
    if (!isLastPaged()
        && lastCommitBytes <= mostBytes / (paged.size() < MANY_PAGED ? PART_FOR_A_COMMIT : 1)) {
      forEachWithReferences(page, this::hold);
    } else {
      PagedCommit large = lastAsPaged();
      count(large, -1);
      forEachWithReferences(page, change -> large.add(change.id(), change.references()));
      count(large, 1);
    }
  }

  private static void forEachWithReferences(Dates.Page page, Consumer<Dates.Change> visitor) {
    for (Dates.Change change : page.changes()) {
      if (change.references() > 0) {
        visitor.accept(change);
      }
    }
  }

  private boolean isLastPaged() {
    return !paged.isEmpty() && paged.getLast().tid() == lastTid;
  }

  /** Gives up what it holds of the last commit, which has turned out to be large. */
  private PagedCommit lastAsPaged() {
    if (!isLastPaged()) {
      PagedCommit commit = new PagedCommit(lastTid, dates, mostBytes);
      for (int i = 0; i < lastIds.size(); i++) {
        long id = lastIds.getLong(i);
        LongArrayList own = flips.get(id);
        int first = indexAfter(own, lastTid - 1);
        commit.add(id, (own.size() - first) / 2);
        remove(id, own, first, own.size());
      }
      paged.add(commit);
      count(commit, 1);
    }
    return paged.getLast();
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
    lastIds.add(change.id());
  }

  /** A verdict through a TID has judged the page. */
  void forget(Dates.Page page, long through) {
    while (!paged.isEmpty() && paged.getFirst().tid() <= through) {
      count(paged.removeFirst(), -1);
    }
    for (Dates.Change change : page.changes()) {
      LongArrayList own = flipsOf(change.id());
      int judged = indexAfter(own, through);
      if (judged > 0) {
        remove(change.id(), own, 0, judged);
      }
    }
  }

  private void remove(long id, LongArrayList own, int first, int end) {
    flipCount -= (end - first) / 2;
    if (end - first == own.size()) {
      flips.remove(id);
    } else {
      own.removeElements(first, end);
      own.trim();
    }
  }

  /**
   * Visits each referrer or referent in a range of ids, as often as the commits after a TID added
   * or dropped it, apart from the {@link #pagedChanges}. Returns how many changes it looked at. Few
   * of a hub's are in the range, so the loop is kept tight.
   */
  int forEachHeld(
      long id, boolean ofReferrers, long after, long from, long through, LongConsumer visitor) {
    LongArrayList own = flipsOf(id);
    long[] all = own.elements();
    int first = indexAfter(own, after);
    for (int at = first, end = own.size(); at < end; at += 2) {
      long other = all[at + 1];
      if (other <= through && other >= from && ((all[at] & OF_REFERRERS) != 0) == ofReferrers) {
        visitor.accept(other);
      }
    }
    return (own.size() - first) / 2;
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

  /** What the large commits after a TID did to the object. */
  List<Dates.Change> pagedChanges(long id, long after) {
    List<Dates.Change> changes = new ArrayList<>();
    for (PagedCommit commit : paged) {
      Dates.Change change = commit.tid() > after ? commit.find(id) : null;
      if (change != null) {
        changes.add(change);
      }
    }
    return changes;
  }

  /**
   * Visits, oldest first, what the commits after one TID and through another did to the object. It
   * stops before a commit that would take it past so many references, and returns how far it came.
   */
  long forEachChange(long id, long after, long through, int most, Dates.ReferenceVisitor visitor) {
    LongArrayList own = flipsOf(id);
    int first = indexAfter(own, after);
    int left = most;
    for (PagedCommit commit : paged) {
      Dates.Change change =
          after < commit.tid() && commit.tid() <= through ? commit.find(id) : null;
      if (change != null) {
        int end = indexAfter(own, commit.tid());
        if ((end - first) / 2 + change.references() > left) {
          return visitAtMost(own, first, commit.tid() - 1, left, visitor);
        }
        left -= visit(own, first, end, visitor) + change.references();
        change.forEachReference(visitor);
        first = end;
      }
    }
    return visitAtMost(own, first, through, left, visitor);
  }

  private static long visitAtMost(
      LongArrayList own, int first, long through, int most, Dates.ReferenceVisitor visitor) {
    boolean fits = (indexAfter(own, through) - first) / 2 <= most;
    long last = fits ? through : (own.getLong(first + 2 * most) >>> FLAG_BITS) - 1;
    visit(own, first, indexAfter(own, last), visitor);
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
