package winnow.ledger.feed;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;

/** Every commit after the TID {@code after} and through {@link #through}, in order. */
public record ChangePage(long after, List<Change> commits) {
  /** The ids that one commit wrote or created. */
  public record Change(long tid, long[] written) {
    /** In ids, counting the TID as one. */
    public int weight() {
      return 1 + written.length;
    }
  }

  public long through() {
    return commits.isEmpty() ? after : commits.getLast().tid();
  }

  /** The commits after a TID that is not before this page. */
  public List<Change> commitsAfter(long tid) {
    int found = Collections.binarySearch(Lists.transform(commits, Change::tid), tid);
    return commits.subList(found < 0 ? -found - 1 : found + 1, commits.size());
  }

  /** The newest commit up to a TID that is not before this page, or else where the page begins. */
  public long lastUpTo(long tid) {
    int earlier = commits.size() - commitsAfter(tid).size();
    return earlier == 0 ? after : commits.get(earlier - 1).tid();
  }

  /**
   * A copy of the first commits after a TID, which ends once it has {@code enough} weight. It names
   * the commit that they follow, so a reader can tell whether the TID is one.
   */
  ChangePage slice(long tid, int enough) {
    List<Change> rest = commitsAfter(tid);
    int count = 0;
    for (long weight = 0; count < rest.size() && weight < enough; count++) {
      weight += rest.get(count).weight();
    }
    return new ChangePage(lastUpTo(tid), List.copyOf(rest.subList(0, count)));
  }

  /** A copy without the commits after a TID. */
  ChangePage upTo(long tid) {
    return new ChangePage(
        after, List.copyOf(commits.subList(0, commits.size() - commitsAfter(tid).size())));
  }

  public long weight() {
    return commits.stream().mapToLong(Change::weight).sum();
  }
}
