package winnow.gateway.rescue;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.message.StoreCalls;
import winnow.model.message.UndoCalls;

/**
 * The whole earlier versions of the objects that a commit rewrote, all of which hold what it left.
 *
 * @param alike the newest version of each that has been written since
 */
record RewrittenObjects(long tid, List<UndoCalls.Earlier> earlier, Map<Long, Long> alike) {
  /**
   * In a fiber. A write after the ticket's position {@code since} is a conflict whatever it holds,
   * or a late copy of the call could take back the same delete made again.
   */
  static RewrittenObjects read(RescueReads reads, long tid, long since) {
    RescueEvidence evidence = reads.database().evidence();
    Map<Long, Long> alike = new HashMap<>();
    List<UndoCalls.Earlier> earlier = evidence.replacedBy(tid, true, alike, reads.maxBytes());
    long[] written = writtenSince(earlier);
    if (written.length > 0) {
      reads.unchangedAmong(written, tid).forEach((id, likeness) -> alike.put(id, likeness.now()));
      alike.values().removeIf(version -> version > since);
      refuseIfAny(
          reads, tid, Arrays.stream(written).filter(id -> !alike.containsKey(id)).toArray());
      earlier = evidence.replacedBy(tid, true, alike, reads.maxBytes());
      refuseIfAny(reads, tid, writtenSince(earlier));
    }
    return new RewrittenObjects(tid, earlier, alike);
  }

  /** The version that the undo replaces. */
  long versionOf(long id) {
    return alike.getOrDefault(id, tid);
  }

  private static long[] writtenSince(List<UndoCalls.Earlier> versions) {
    return versions.stream()
        .filter(it -> it.finding() == UndoCalls.Finding.WRITTEN_SINCE)
        .mapToLong(UndoCalls.Earlier::id)
        .sorted()
        .toArray();
  }

  private static void refuseIfAny(RescueReads reads, long tid, long[] written) {
    if (written.length > 0) {
      long last = reads.versions(written).mapToLong(StoreCalls.Stored::version).max().orElseThrow();
      throw Refusal.naming(
          Refusal.Code.CONFLICT,
          written,
          "nothing was undone. Commit %d is in the way, since commit %d rewrote objects that have been written again"
              .formatted(last, tid));
    }
  }
}
