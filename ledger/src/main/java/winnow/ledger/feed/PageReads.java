package winnow.ledger.feed;

import java.util.function.Function;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Loop;
import winnow.runtime.ServedCall;

/**
 * One read of a history's saved pages for a call. A page ends only between commits, so it may have
 * a thousand ids or millions. The call is charged for the largest page before that is read, and so
 * may keep only one whole page at a time.
 */
final class PageReads {
  /** A byte may be an id of eight bytes, and is also held as it was read and as it is sent. */
  private static final int HELD_BYTES_A_BYTE = 12;

  /** Ends a read that has met a page for which it was not charged. */
  private static final class NeedsMore extends RuntimeException {
    final long bytes;

    NeedsMore(long bytes) {
      super(null, null, false, false);
      this.bytes = bytes;
    }
  }

  private final long chargedBytes;
  private long readBytes;

  private PageReads(long chargedBytes) {
    this.chargedBytes = chargedBytes;
  }

  /** In a fiber: runs the read on another thread. It may be ended at any page, and run again. */
  static <T> T offload(Loop loop, Function<PageReads, T> read) {
    long bytes = ServedCall.QUERY_BYTES;
    while (true) {
      ServedCall.charge(bytes);
      PageReads pages = new PageReads(bytes);
      try {
        return loop.offload(() -> read.apply(pages)).await();
      } catch (NeedsMore more) {
        bytes = Math.max(more.bytes, 2 * bytes);
      }
    }
  }

  /** For the member's own upkeep, which reads one page at a time. */
  static PageReads uncharged() {
    return new PageReads(Long.MAX_VALUE);
  }

  /** The page that the scan is on. */
  byte[] at(KeyValueReader.Scan scan) {
    long bytes = scan.valueBytes();
    if (HELD_BYTES_A_BYTE * bytes > chargedBytes) {
      throw new NeedsMore(HELD_BYTES_A_BYTE * bytes);
    }
    readBytes += bytes;
    return scan.value();
  }

  /** The size of all the pages that it has read. */
  long readBytes() {
    return readBytes;
  }
}
