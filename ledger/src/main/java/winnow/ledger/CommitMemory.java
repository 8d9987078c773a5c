package winnow.ledger;

import java.util.Optional;
import java.util.function.Supplier;
import winnow.model.log.Amount;
import winnow.model.log.Commit;
import winnow.model.log.Write;
import winnow.model.message.Api;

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

  /** Of a large transaction's graph: as it is kept, joined, analysed and sent. */
  private static final int GRAPH_COPIES = 6;

  private static final long MAX_GRAPH_BYTES = 128 << 20;

  /** With two references that change. */
  private static final int GRAPH_BYTES_A_WRITE = 37;

  private long small;
  private long large;

  /**
   * What a commit's weights come from. Bytes count 8 for a reference.
   *
   * @param replaced the references that it takes out of its objects, which only validation finds
   */
  public record Size(long written, long replaced, int writes) {
    public static Size of(Commit commit) {
      long written = 0;
      long replaced = 0;
      for (Write write : commit.writes()) {
        written += Write.bytes(write.refs(), write.size());
        replaced += Write.bytes(write.undo().middle(), 0);
      }
      return new Size(written, replaced, commit.writes().size());
    }

    /** Roughly what one copy takes. */
    public long weight() {
      return weigh(Math.max(written, replaced), writes);
    }
  }

  /** What the leader holds while it decides: the record, and the ids that it must watch. */
  public static long weigh(CommitCalls.Propose proposal) {
    long bytes = proposal.commit().bytes() + (long) Long.BYTES * proposal.linked().length;
    for (CommitCalls.Premise edit : proposal.edits()) {
      bytes += Write.bytes(edit.named(), 0);
    }
    return weigh(bytes, proposal.expected().length);
  }

  /** So many bytes, and so many objects that are written or checked. */
  public static long weigh(long bytes, int objects) {
    return bytes + (long) BYTES_PER_WRITE * objects;
  }

  /** Whether a commit of so many bytes and writes is taken however little memory a node has. */
  public static boolean fitsEveryNode(long bytes, int writes) {
    return weigh(bytes, writes) <= LARGE_BYTES;
  }

  /**
   * Why a node with this heap can never take the commit, or nothing. The commit is not measured if
   * the heap takes all that the API allows.
   */
  public static String excess(Supplier<Size> size, String node, long heapBytes) {
    long most = largestCommit(heapBytes);
    if (most >= Api.MAX_COMMIT_BYTES) {
      return "";
    }
    long weight = size.get().weight();
    if (weight <= most) {
      return "";
    }
    return ("%d bytes in one commit, counting %d for a write; %s has memory for %d. Split the"
            + " commit, or give every node a memory-mib of 1024 or more")
        .formatted(weight, BYTES_PER_WRITE, node, most);
  }

  /**
   * The same for parts that a node holds together. It gets as much heap for each byte, write or
   * check as the largest commit does. It must pass {@link #excess} too, as it has to when it is
   * prepared.
   */
  public static Optional<String> excessInParts(Amount amount, String node, long heapBytes) {
    long objects = Math.max(amount.writes(), amount.checks());
    long bytes = Math.max(amount.bytes(), objects * Api.MAX_COMMIT_BYTES / Api.MAX_WRITES);
    long limit = Api.COMMITS_IN_PARTS * Api.MAX_COMMIT_BYTES;
    long most = Math.min(limit, largestCommit(heapBytes));
    long mostRefs = Api.MAX_COMMIT_BYTES / Long.BYTES;
    if (amount.refs() > mostRefs) {
      return Optional.of(
          "%d references in one transaction; the limit is %d".formatted(amount.refs(), mostRefs));
    }
    Size size = new Size(amount.bytes(), 0, Math.toIntExact(amount.writes()));
    if (bytes <= most && excess(() -> size, node, heapBytes).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "%d bytes, %d writes and %d checks in one transaction; %s %d bytes%s, %d writes and as many checks"
            .formatted(
                amount.bytes(),
                amount.writes(),
                amount.checks(),
                most == limit
                    ? "the limit is"
                    : "until its memory-mib is raised, " + node + " can take",
                most,
                most < Api.MAX_COMMIT_BYTES
                    ? " (counting " + BYTES_PER_WRITE + " more for each write)"
                    : "",
                most * Api.MAX_WRITES / Api.MAX_COMMIT_BYTES));
  }

  /** The same for a transaction whose bodies stay on disk. Nodes hold only its graph whole. */
  public static Optional<String> excessOnDisk(Amount amount, String node, long heapBytes) {
    long most = Math.min(Api.MAX_TRANSACTION_WRITES, largestGraph(heapBytes) / GRAPH_BYTES_A_WRITE);
    if (amount.bytes() <= Api.MAX_TRANSACTION_BYTES
        && Math.max(amount.writes(), amount.checks()) <= most) {
      return Optional.empty();
    }
    return Optional.of(
        "%d bytes, %d writes and %d checks in one transaction; %s %d bytes, %d writes and as many checks"
            .formatted(
                amount.bytes(),
                amount.writes(),
                amount.checks(),
                most == Api.MAX_TRANSACTION_WRITES
                    ? "the limit is"
                    : "until its memory-mib is raised, " + node + " can take",
                Api.MAX_TRANSACTION_BYTES,
                most));
  }

  /** Only validation finds how many references a transaction adds and drops. */
  public static Optional<String> excessOfGraph(long graphBytes, String node, long heapBytes) {
    long most = largestGraph(heapBytes);
    return graphBytes <= most
        ? Optional.empty()
        : Optional.of(
            "the transaction changes too many references: counting 8 bytes for each that it adds or drops and 21 for a write, %s can take %d%s"
                .formatted(
                    node, most, most < MAX_GRAPH_BYTES ? " until its memory-mib is raised" : ""));
  }

  private static long largestGraph(long heapBytes) {
    return Math.clamp((heapBytes - IDLE_HEAP_BYTES) / GRAPH_COPIES, LARGE_BYTES, MAX_GRAPH_BYTES);
  }

  private static long largestCommit(long heapBytes) {
    return Math.max(LARGE_BYTES, (heapBytes - IDLE_HEAP_BYTES) / COPIES);
  }

  /** Counts a commit until {@link #giveBack}, unless there is no room for it now. */
  public boolean take(long weight, long heapBytes) {
    boolean fits = fits(weight, heapBytes);
    if (fits) {
      add(weight);
    }
    return fits;
  }

  public boolean fits(long weight, long heapBytes) {
    return weight < LARGE_BYTES
        ? small <= heapBytes / 12
        : large == 0 || large + weight <= heapBytes / 16;
  }

  /**
   * The stricter bound for commits that only wait. It leaves half of the room for small commits,
   * and of that for large ones about what the largest takes.
   */
  public boolean fitsWhileIdle(long weight, long heapBytes) {
    return weight < LARGE_BYTES
        ? small + weight <= heapBytes / 24
        : large + weight <= heapBytes / 64;
  }

  /** Counts a commit until {@link #giveBack}, whether there is room or not. */
  public void add(long weight) {
    if (weight < LARGE_BYTES) {
      small += weight;
    } else {
      large += weight;
    }
  }

  public void giveBack(long weight) {
    if (weight < LARGE_BYTES) {
      small -= weight;
    } else {
      large -= weight;
    }
  }
}
