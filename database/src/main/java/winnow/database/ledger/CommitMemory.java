package winnow.database.ledger;

import winnow.database.gateway.Api;

/**
 * The commits that a gateway or the ledger's leader works on, bounded by a heap. A node holds a
 * commit many times over: as it came, decoded, in the log, and for each node that pulls it. Large
 * and small commits are counted apart, so that neither crowds out the other.
 */
public final class CommitMemory {
  /** The counter by which a node tells how large its heap may grow. */
  public static final String HEAP_COUNTER = "heap_limit_bytes";

  private static final long LARGE_BYTES = 1 << 20;
  private static final int BYTES_PER_WRITE = 200;
  private static final long IDLE_HEAP_BYTES = 80 << 20;

  /** Of the largest commit, with what queues and caches hold of those before it. */
  private static final int COPIES = 18;

  private long small;
  private long large;

  /** Roughly what one copy of a commit takes. {@code bytes} counts 8 for a reference. */
  public static long weigh(long bytes, int writes) {
    return bytes + (long) BYTES_PER_WRITE * writes;
  }

  /** Why a node with this heap can never take a commit of this weight, or nothing. */
  public static String excess(long weight, String node, long heapBytes) {
    long most = Math.max(LARGE_BYTES, (heapBytes - IDLE_HEAP_BYTES) / COPIES);
    if (weight <= most || most >= Api.MAX_COMMIT_BYTES) {
      return "";
    }
    return ("%d bytes in one commit, counting %d for a write; %s has memory for %d. Split the"
            + " commit, or give every node a memory-mib of 1024 or more")
        .formatted(weight, BYTES_PER_WRITE, node, most);
  }

  /** Counts a commit until {@link #giveBack}, unless there is no room for it now. */
  public boolean take(long weight, long heapBytes) {
    if (weight < LARGE_BYTES) {
      if (small > heapBytes / 12) {
        return false;
      }
      small += weight;
    } else {
      if (large > 0 && large + weight > heapBytes / 16) {
        return false;
      }
      large += weight;
    }
    return true;
  }

  public void giveBack(long weight) {
    if (weight < LARGE_BYTES) {
      small -= weight;
    } else {
      large -= weight;
    }
  }
}
