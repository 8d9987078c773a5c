package winnow.collector.limit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The partitions that each recent commit touched, for those that left a candidate in this one. A
 * commit has candidates nowhere else, since an object is only ever queued under a commit that used
 * it. Bounded, soft state of one copy: about a commit that it lacks, every partition is asked.
 */
public final class CommitPartitions {
  private final int most;

  /** A commit comes once for each of its partitions. */
  private final LongArrayList commits = new LongArrayList();

  private final IntArrayList partitions = new IntArrayList();

  public CommitPartitions(int most) {
    this.most = most;
  }

  /** Commits must come in the order of the log. */
  public void add(long commit, int[] touched) {
    for (int partition : touched) {
      commits.add(commit);
      partitions.add(partition);
    }
    if (commits.size() > most) {
      int oldest = firstAtOrAfter(commits.getLong(most / 4) + 1);
      commits.removeElements(0, oldest);
      partitions.removeElements(0, oldest);
    }
  }

  /** Empty if they are not known. */
  int[] of(long commit) {
    return Arrays.copyOfRange(
        partitions.elements(), firstAtOrAfter(commit), firstAtOrAfter(commit + 1));
  }

  private int firstAtOrAfter(long commit) {
    int low = 0;
    for (int high = commits.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (commits.getLong(middle) < commit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
