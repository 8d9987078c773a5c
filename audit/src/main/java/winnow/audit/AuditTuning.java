package winnow.audit;

import winnow.model.IdSet;
import winnow.runtime.Heap;
import winnow.runtime.Unavailable;

/**
 * The values at which an audit cuts its requests and gives up on them. No finding may depend on
 * them, so the simulator draws them small enough to bind on small graphs.
 *
 * @param requestIds ids that one request asks a copy to look up
 * @param suspectIds missed orphans in one Suspect record
 * @param callTimeoutMs how long a copy has for each attempt at a request
 * @param chainHops after so many hops that each marked little, the mark looks for shortcuts
 * @param sampleEvery those start from one object in so many, at most
 * @param verdictGroups groups of small former detaches that one verdict of a build marks
 * @param markBytes the memory for the marks on one node. An audit that needs more fails
 */
public record AuditTuning(
    int requestIds,
    int suspectIds,
    long callTimeoutMs,
    int chainHops,
    int sampleEvery,
    int verdictGroups,
    long markBytes) {
  public static final AuditTuning STANDARD =
      new AuditTuning(65_536, 50_000, 20_000, 128, 16, 16_384, Heap.ofThisJvm().part(2));

  /** The auditor holds about so many sets as large as its largest. */
  private static final int SETS_AT_ONCE = 3;

  static final String NO_MEMORY = "the audit's ids do not fit on a collector; raise its memory-mib";

  /** Nothing is reclaimed without a build, so its auditor gives up only if one set is too large. */
  AuditTuning forBuild() {
    return new AuditTuning(
        requestIds,
        suspectIds,
        callTimeoutMs,
        chainHops,
        sampleEvery,
        verdictGroups,
        markBytes * SETS_AT_ONCE);
  }

  /** Adds to one of the auditor's sets, and ends the audit if that has outgrown its memory. */
  void collect(IdSet more, IdSet into) {
    if (!more.isEmpty()) {
      into.addAll(more);
      requireRoom(into.bytes());
    }
  }

  /** Ends the audit if one of the auditor's collections of ids has outgrown its memory. */
  void requireRoom(long bytes) {
    if (bytes > markBytes / SETS_AT_ONCE) {
      throw new Unavailable(NO_MEMORY);
    }
  }
}
