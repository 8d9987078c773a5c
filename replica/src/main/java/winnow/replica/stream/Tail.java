package winnow.replica.stream;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import winnow.runtime.Heap;

/** The newest batches, without a gap, within a bound on bytes and on age. */
final class Tail {
  private static final long USUAL_BYTES = 128 << 20;
  private static final long MAX_AGE_MS = 10_000;

  private final NavigableMap<Long, SplitBatch> byLast = new TreeMap<>();
  private final NavigableMap<Long, Long> clockByLast = new TreeMap<>();
  private final long maxBytes;
  private long start;
  private long head;
  private long bytes;

  Tail(Heap heap, long position) {
    // A feed has a tail for each of three roles, and a small heap needs the room for large commits.
    maxBytes = heap.scaled(USUAL_BYTES) / (heap.isSmall() ? 2 : 1);
    start = position;
    head = position;
  }

  /** The lowest position from which the tail can serve. */
  long start() {
    return start;
  }

  long head() {
    return head;
  }

  void append(SplitBatch batch) {
    if (batch.previous() != head) {
      throw new IllegalStateException(
          "the log has a gap: a batch follows " + batch.previous() + ", not " + head);
    }
    head = batch.last();
    byLast.put(head, batch);
    batch.clockMs().ifPresent(clockMs -> clockByLast.put(head, clockMs));
    bytes += batch.bytes();
    while (byLast.size() > 1 && (bytes > maxBytes || spanAfter(start) > MAX_AGE_MS)) {
      SplitBatch oldest = byLast.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      start = oldest.last();
    }
    // The newest tick stays, even if its batch has gone.
    while (clockByLast.size() > 1 && clockByLast.firstKey() <= start) {
      clockByLast.pollFirstEntry();
    }
  }

  /**
   * How far a position is behind the head, on the log's clock. TIDs would not do: after a wall
   * clock has jumped back, they rise by one for each record.
   *
   * @param clockMs of a tick shortly before the position. Before the tail's start, a position with
   *     no tick to go by counts as far behind
   */
  long lagMs(long position, OptionalLong clockMs) {
    if (position >= start) {
      return spanAfter(position);
    }
    return clockMs.isEmpty() || clockByLast.isEmpty()
        ? MAX_AGE_MS
        : clockByLast.lastEntry().getValue() - clockMs.getAsLong();
  }

  private long spanAfter(long position) {
    Map.Entry<Long, Long> next = clockByLast.higherEntry(position);
    return next == null ? 0 : clockByLast.lastEntry().getValue() - next.getValue();
  }

  Collection<SplitBatch> after(long position) {
    return byLast.tailMap(position, false).values();
  }
}
