package winnow.collector.judge;

import java.util.Arrays;
import java.util.function.LongConsumer;
import winnow.collector.index.Dates;
import winnow.collector.index.Hints;

/** Which changes of an object the judge must look at. */
final class Triggers {
  private Triggers() {}

  /** Whether the change may leave an unmarked object with no lower referrer. */
  static boolean losesSupport(Dates.Change change, long support) {
    long[] dropped = change.referrers().dropped();
    return support == Hints.ABSENT
        ? dropped.length > 0
        : Arrays.binarySearch(dropped, support) >= 0;
  }

  /** A marked object may have been linked again, and what it gains may have been created there. */
  static void ofMarked(Dates.Change change, LongConsumer lookAt) {
    if (change.referrers().added().length > 0) {
      lookAt.accept(change.id());
    }
    for (long referent : change.referents().added()) {
      lookAt.accept(referent);
    }
  }
}
