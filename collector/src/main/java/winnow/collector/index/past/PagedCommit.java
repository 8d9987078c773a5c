package winnow.collector.index.past;

import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;

/**
 * A commit of the {@link Epoch} whose changes stay in its pages. In memory it has only the ids of
 * the objects whose references it changed, and the page that was read last.
 */
final class PagedCommit {
  private static final int BYTES_A_CHANGE = 16;

  private final long tid;
  private final Dates dates;
  private final long mostBytes;
  private final IdSet ids = new IdSet();

  /** Ids above this one found no room, so any of them may be in the pages. */
  private long listedThrough = Long.MAX_VALUE;

  private @Nullable StoredPage lastRead;
  private long idBytes;
  private long changes;
  private long references;

  // Saves cut the pages differently on each copy, so these count as if all pages were full.
  private long pageBytes;
  private long largestPageBytes;

  /** It lists ids until they take {@code mostBytes}. */
  PagedCommit(long tid, Dates dates, long mostBytes) {
    this.tid = tid;
    this.mostBytes = mostBytes;
    this.dates = dates;
  }

  long tid() {
    return tid;
  }

  long references() {
    return references;
  }

  /** About the memory that it takes once it is read. */
  long bytes() {
    return idBytes + largestPageBytes;
  }

  /** The commit changed so many references of this object. The ids must ascend. */
  void add(long id, int changed) {
    if (id <= listedThrough) {
      ids.add(id);
    }
    if (changes++ % dates.pageChanges() == 0) {
      pageBytes = 0;
      idBytes = ids.bytes();
      listedThrough = idBytes > mostBytes ? Math.min(id, listedThrough) : listedThrough;
    }
    pageBytes += BYTES_A_CHANGE + (long) Long.BYTES * changed;
    largestPageBytes = Math.max(largestPageBytes, pageBytes);
    references += changed;
  }

  /** Null unless it changed the object's references. */
  Dates.@Nullable Change find(long id) {
    if (id <= listedThrough && !ids.contains(id)) {
      return null;
    }
    if (lastRead == null || !lastRead.covers(tid, id)) {
      lastRead = dates.covering(tid, id);
    }
    Dates.Change change = lastRead == null ? null : lastRead.find(id);
    return change == null || change.references() == 0 ? null : change;
  }
}
