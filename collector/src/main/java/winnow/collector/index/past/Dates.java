package winnow.collector.index.past;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.model.ReferenceDiff;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * What each commit that is not yet judged did to this partition's objects. They are on disk, since
 * the judge may be hours behind. A commit's changes are in pages, by ascending id.
 */
public final class Dates {
  public static final char KIND = 'o';

  /** In place of the last id, in the key of a commit's last page. */
  private static final long LAST = Long.MAX_VALUE;

  /** After every commit. */
  static final long NO_TID = Long.MAX_VALUE;

  private static final int BYTES_A_READ = 1 << 16;
  private static final int FULL_PAGES_A_STEP = 12;

  /** Hears that a commit added or dropped one of an object's referrers or referents. */
  public interface ReferenceVisitor {
    void visit(long tid, boolean ofReferrers, long other, boolean added);
  }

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

    /** Referents come before referrers, and then what it added before what it dropped. */
    void forEachReference(ReferenceVisitor visitor) {
      long[][] lists = lists();
      for (int i = 0; i < lists.length; i++) {
        for (long other : lists[i]) {
          visitor.visit(tid, i >= 2, other, i % 2 == 0);
        }
      }
    }

    long[][] lists() {
      return new long[][] {
        referents.added(), referents.dropped(), referrers.added(), referrers.dropped()
      };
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
  public record Page(long tid, long bound, int created, List<Change> changes) {
    Place place() {
      return new Place(tid, bound);
    }
  }

  /** A page's place in their order. */
  record Place(long tid, long bound) {
    static Place endOf(long tid) {
      return new Place(tid, LAST);
    }

    boolean endsCommit() {
      return bound == LAST;
    }

    boolean isBefore(Place other) {
      return tid != other.tid ? tid < other.tid : bound < other.bound;
    }

    Place orLater(Place other) {
      return isBefore(other) ? other : this;
    }

    private byte[] nextKey() {
      return endsCommit() ? Keys.of(KIND, tid + 1) : Keys.of(KIND, tid, bound + 1);
    }
  }

  private final Rows stored;
  private final int pageChanges;
  private final Consumer<Page> whenStored;
  private final List<Change> open = new ArrayList<>();
  private long openTid;
  private long openLast;
  private int openCreated;

  /** A large commit's changes are often looked up in the order of their ids. */
  private @Nullable StoredPage lastRead;

  Dates(Rows stored, int pageChanges, Consumer<Page> whenStored) {
    this.stored = stored;
    this.pageChanges = pageChanges;
    this.whenStored = whenStored;
  }

  /** The first pages of the commits after one and through another. */
  public List<Page> first(long after, long through, int most) {
    return read(Keys.of(KIND, after + 1), through, most);
  }

  /** The pages that follow one. */
  public List<Page> next(Page page, long through, int most) {
    return read(page.place().nextKey(), through, most);
  }

  /** The next pages, as many as are worth entering together. */
  List<Page> after(Place place) {
    return read(place.nextKey(), NO_TID - 1, pagesAStep());
  }

  /** Most pages have a change or two, and those that are taken together share their chunks. */
  private int pagesAStep() {
    return FULL_PAGES_A_STEP * pageChanges;
  }

  /** That of the next page, or {@link #NO_TID}. */
  long tidAfter(Place place) {
    try (KeyValueReader.Scan scan = stored.scan(place.nextKey(), Keys.after(KIND))) {
      return scan.next() ? Keys.number(scan.key(), 0) : NO_TID;
    }
  }

  /** Visits all the pages of those commits. The visitor may wait, or change the rows. */
  public void forEachPage(long after, long through, Consumer<Page> visitor) {
    forEachStep(after, through, pages -> pages.forEach(visitor));
  }

  void forEachStep(long after, long through, Consumer<List<Page>> visitor) {
    for (List<Page> pages = first(after, through, pagesAStep());
        !pages.isEmpty();
        pages = next(pages.getLast(), through, pagesAStep())) {
      visitor.accept(pages);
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

  void remove(Page page) {
    stored.delete(Keys.of(KIND, page.tid(), page.bound()));
    lastRead = null;
  }

  private void reach(long tid, long id) {
    openTid = tid;
    openLast = id;
  }

  private void store() {
    stored.put(Keys.of(KIND, openTid, openLast), StoredPage.encode(openCreated, open));
    whenStored.accept(new Page(openTid, openLast, openCreated, List.copyOf(open)));
    open.clear();
    openCreated = 0;
  }

  /** What a commit did to the object, or null if it did not use it or has been judged. */
  public @Nullable Change find(long tid, long id) {
    if (lastRead == null || !lastRead.covers(tid, id)) {
      // Most commits have one page, and a look-up costs less than a seek.
      byte[] last = stored.get(Keys.of(KIND, tid, LAST));
      lastRead = last == null ? null : new StoredPage(tid, LAST, last, LAST);
      if (lastRead != null && !lastRead.covers(tid, id)) {
        lastRead = covering(tid, id);
      }
    }
    return lastRead == null ? null : lastRead.find(id);
  }

  /** The page of a commit that would hold the object's change. */
  @Nullable StoredPage covering(long tid, long id) {
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(KIND, tid, id), Keys.of(KIND, tid + 1))) {
      return scan.next() ? new StoredPage(tid, Keys.number(scan.key(), 1), scan.value(), id) : null;
    }
  }

  int pageChanges() {
    return pageChanges;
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

  static Page decode(long tid, long bound, byte[] bytes) {
    return new StoredPage(tid, bound, bytes, bound).whole();
  }
}
