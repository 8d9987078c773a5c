package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.model.ReferenceDiff;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * What each commit that is not yet judged did to this partition's objects. With that, a row can be
 * read as it was at any such commit. They are on disk, since the judge may be hours behind.
 *
 * <p>A commit's changes are in pages, by ascending id. An object's changes form a chain: its row
 * names its last use, and each change names the use before.
 */
public final class Dates {
  private static final char KIND = 'o';

  /** In place of the last id, in the key of a commit's last page. */
  private static final long LAST = Long.MAX_VALUE;

  private static final int ADRIFT = 1;
  private static final int HARMLESS = 2;
  private static final int FIRST_LIST = 4;
  private static final int BYTES_A_READ = 1 << 16;

  /**
   * One use of an older object, or the creation of one that no older object refers to.
   *
   * @param previous the object's use before this one, or 0 if that has been judged
   * @param harmless whether the object had no mark, and kept its support, by the verdicts before
   */
  public record Change(
      long tid,
      long id,
      long previous,
      boolean adrift,
      boolean harmless,
      ReferenceDiff referents,
      ReferenceDiff referrers) {
    public Change(
        long tid,
        long id,
        long previous,
        boolean adrift,
        ReferenceDiff referents,
        ReferenceDiff referrers) {
      this(tid, id, previous, adrift, false, referents, referrers);
    }

    /** Whether it may leave an unmarked object that has this support with no lower referrer. */
    public boolean dropsSupport(long support) {
      long[] dropped = referrers.dropped();
      return support == Hints.ABSENT
          ? dropped.length > 0
          : Arrays.binarySearch(dropped, support) >= 0;
    }

    /** Visits the object if it gained a referrer, and each referent that it gained. */
    public void forEachLinked(LongConsumer visitor) {
      if (referrers.added().length > 0) {
        visitor.accept(id);
      }
      Arrays.stream(referents.added()).forEach(visitor);
    }

    public Change asHarmless() {
      return new Change(tid, id, previous, adrift, true, referents, referrers);
    }

    public int references() {
      return referents.added().length
          + referents.dropped().length
          + referrers.added().length
          + referrers.dropped().length;
    }
  }

  /**
   * Some of one commit's changes.
   *
   * @param bound no later page of the commit has an id at or below it
   * @param created objects that the commit created here, and that no other page counts
   */
  public record Page(long tid, long bound, int created, List<Change> changes) {}

  private final Rows stored;
  private final int pageChanges;
  private final LaterChangesCache sums;
  private final List<Change> open = new ArrayList<>();
  private long openTid;
  private long openLast;
  private int openCreated;

  /** A row's chain is often followed in the order of ids, through the same pages. */
  private @Nullable Page lastRead;

  public Dates(Rows stored, int pageChanges, long cacheBytes) {
    sums = new LaterChangesCache(this, cacheBytes);
    this.stored = stored;
    this.pageChanges = pageChanges;
  }

  /** Visits the object's changes from one of its uses back to, but not including, a TID. */
  public void forEachFrom(long id, long use, long after, Consumer<Change> visitor) {
    for (long tid = use; tid > after; ) {
      Change change = find(tid, id);
      if (change == null) {
        return;
      }
      visitor.accept(change);
      tid = change.previous();
    }
  }

  /** The first pages of the commits after one and through another. */
  public List<Page> first(long after, long through, int most) {
    return read(Keys.of(KIND, after + 1), through, most);
  }

  /** The pages that follow one. */
  public List<Page> next(Page page, long through, int most) {
    return page.bound() == LAST
        ? first(page.tid(), through, most)
        : read(Keys.of(KIND, page.tid(), page.bound() + 1), through, most);
  }

  /** Visits all the pages of those commits. The visitor may wait, or change the rows. */
  public void forEachPage(long after, long through, Consumer<Page> visitor) {
    for (List<Page> pages = first(after, through, pageChanges);
        !pages.isEmpty();
        pages = next(pages.getLast(), through, pageChanges)) {
      pages.forEach(visitor);
    }
  }

  /** A commit's ids must ascend, and {@link #finish} must follow them. */
  public void add(Change change) {
    open.add(change);
    reach(change.tid(), change.id());
    if (open.size() >= pageChanges) {
      flush();
    }
  }

  /** Like {@link #add}, on a page of its own. After a restart it may be added again. */
  public void addAlone(Change change) {
    flush();
    add(change);
    flush();
  }

  /** Comes before the object's change, if it has one. */
  public void countCreated(long tid, long id) {
    openCreated++;
    reach(tid, id);
  }

  public void finish(long tid) {
    reach(tid, LAST);
    store();
  }

  /** Stores what it has of an unfinished commit. */
  public void flush() {
    if (!open.isEmpty() || openCreated > 0) {
      store();
    }
  }

  LaterChangesCache sums() {
    return sums;
  }

  public void remove(Page page) {
    page.changes().forEach(sums::forget);
    stored.delete(Keys.of(KIND, page.tid(), page.bound()));
    lastRead = null;
  }

  private void reach(long tid, long id) {
    openTid = tid;
    openLast = id;
  }

  private void store() {
    stored.put(Keys.of(KIND, openTid, openLast), encode());
    open.clear();
    openCreated = 0;
  }

  /** What a commit did to the object, or null if it did not use it or has been judged. */
  public @Nullable Change find(long tid, long id) {
    Page page = lastRead;
    if (page == null || page.tid() != tid || !covers(page, id)) {
      byte[] last = stored.get(Keys.of(KIND, tid, LAST));
      page = last == null ? null : decode(tid, LAST, last);
      if (page != null && !covers(page, id)) {
        page = read(Keys.of(KIND, tid, id), tid, 1).getFirst();
      }
      lastRead = page;
    }
    if (page != null) {
      for (Change change : page.changes()) {
        if (change.id() == id) {
          return change;
        }
      }
    }
    return null;
  }

  private static boolean covers(Page page, long id) {
    return !page.changes().isEmpty() && page.changes().getFirst().id() <= id && id <= page.bound();
  }

  /** Large pages come fewer at a time. */
  private List<Page> read(byte[] from, long through, int most) {
    List<Page> pages = new ArrayList<>();
    try (KeyValueReader.Scan scan = stored.scan(from, Keys.of(KIND, through + 1))) {
      for (long bytes = 0; pages.size() < most && bytes < BYTES_A_READ && scan.next(); ) {
        byte[] value = scan.value();
        pages.add(decode(Keys.number(scan.key(), 0), Keys.number(scan.key(), 1), value));
        bytes += value.length;
      }
    }
    return pages;
  }

  private byte[] encode() {
    Encoder out = new Encoder().number(openCreated);
    long id = 0;
    long previous = 0;
    for (Change change : open) {
      long[][] lists = listsOf(change);
      int flags = (change.adrift() ? ADRIFT : 0) | (change.harmless() ? HARMLESS : 0);
      for (int i = 0; i < lists.length; i++) {
        flags |= lists[i].length > 0 ? FIRST_LIST << i : 0;
      }
      out.number(change.id() - id).signed(change.previous() - previous).number(flags);
      id = change.id();
      previous = change.previous();
      for (long[] list : lists) {
        if (list.length > 0) {
          out.numbers(list, id);
        }
      }
    }
    return out.toArray();
  }

  private static long[][] listsOf(Change change) {
    return new long[][] {
      change.referents().added(),
      change.referents().dropped(),
      change.referrers().added(),
      change.referrers().dropped()
    };
  }

  static Page decode(long tid, long bound, byte[] bytes) {
    Decoder in = new Decoder(bytes);
    int created = (int) in.number();
    List<Change> changes = new ArrayList<>();
    long id = 0;
    long previous = 0;
    while (in.remaining() > 0) {
      id += in.number();
      previous += in.signed();
      long flags = in.number();
      long[][] lists = new long[4][];
      for (int i = 0; i < lists.length; i++) {
        lists[i] = (flags & FIRST_LIST << i) == 0 ? LongArrays.EMPTY_ARRAY : in.numbers(id);
      }
      changes.add(
          new Change(
              tid,
              id,
              previous,
              (flags & ADRIFT) != 0,
              (flags & HARMLESS) != 0,
              new ReferenceDiff(lists[0], lists[1]),
              new ReferenceDiff(lists[2], lists[3])));
    }
    return new Page(tid, bound, created, changes);
  }
}
