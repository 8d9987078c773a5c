package winnow.testkit.chaos.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One object, as the committed requests made it, and what clients saw of its end. */
final class Life {
  static final long NEVER = Long.MAX_VALUE;

  record Version(long tid, long[] refs, long digest) {
    boolean refersTo(long id) {
      return LongStream.of(refs).anyMatch(ref -> ref == id);
    }
  }

  record Referrer(Life source, @Nullable Referrer earlier) {}

  final long id;
  private final List<Version> versions = new ArrayList<>(1);

  /** The TID of its last use. */
  long used;

  /** The TID at which its last window began, or NEVER if it is reachable in the end. */
  long protectedAt;

  /** Each time that another object began to refer to it, newest first. */
  @Nullable Referrer referrers;

  long firstSeenReclaimed = NEVER;
  boolean lookedAtLast;

  Life(long id) {
    this.id = id;
  }

  void add(Version version) {
    versions.add(version);
  }

  long created() {
    return versions.getFirst().tid;
  }

  Version last() {
    return versions.getLast();
  }

  /** Null before it was created. */
  @Nullable Version at(long tid) {
    int count = writesThrough(tid);
    return count == 0 ? null : versions.get(count - 1);
  }

  /** The versions that were current at some TID of the span. */
  List<Version> during(long from, long through) {
    return versions.subList(Math.max(0, writesThrough(from) - 1), writesThrough(through));
  }

  /** The TID of its next write, or NEVER. */
  long writtenAfter(long tid) {
    int count = writesThrough(tid);
    return count < versions.size() ? versions.get(count).tid : NEVER;
  }

  private int writesThrough(long tid) {
    int low = 0;
    for (int high = versions.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle).tid <= tid) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
