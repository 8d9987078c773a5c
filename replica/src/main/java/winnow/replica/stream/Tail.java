package winnow.replica.stream;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.runtime.Heap;

/** The newest batches, without a gap, within a bound on bytes and on age. */
final class Tail {
  private static final long USUAL_BYTES = 128 << 20;
  private static final long MAX_AGE_MICROS = 10_000_000;

  private final NavigableMap<Long, SplitBatch> byLast = new TreeMap<>();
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
    bytes += batch.bytes();
    while (byLast.size() > 1 && (bytes > maxBytes || head - byLast.firstKey() > MAX_AGE_MICROS)) {
      SplitBatch oldest = byLast.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      start = oldest.last();
    }
  }

  Collection<SplitBatch> after(long position) {
    return byLast.tailMap(position, false).values();
  }
}
