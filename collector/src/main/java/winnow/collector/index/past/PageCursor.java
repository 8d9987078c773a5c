package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Looks up changes, and keeps the last page: those of a large commit are often wanted in order. */
final class PageCursor {
  /** Reads the page of a commit that would hold an object's change, if the commit has pages. */
  interface Source {
    Dates.@Nullable Page covering(long tid, long id);
  }

  private final Source source;
  private Dates.@Nullable Page page;
  private long[] ids = LongArrays.EMPTY_ARRAY;

  /** No earlier page of the commit has an id at or above this one. */
  private long from;

  PageCursor(Source source) {
    this.source = source;
  }

  Dates.@Nullable Change find(long tid, long id) {
    if (page == null || page.tid() != tid || id > page.bound() || id < from) {
      page = source.covering(tid, id);
      if (page == null) {
        return null;
      }
      ids = page.changes().stream().mapToLong(Dates.Change::id).toArray();
      from = Math.min(id, page.firstId());
    }
    int at = Arrays.binarySearch(ids, id);
    return at < 0 ? null : page.changes().get(at);
  }

  void forget() {
    page = null;
  }
}
