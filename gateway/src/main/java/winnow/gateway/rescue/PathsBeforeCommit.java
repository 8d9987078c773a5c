package winnow.gateway.rescue;

import java.util.Arrays;
import java.util.Optional;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;

/**
 * Finds out whether the root reached, before a commit, what that commit's undo would cut off.
 *
 * <p>The graph of that time is the one that the undo would leave, with the references that later
 * commits dropped, and without those that they added. The ledger names the first kind. The second
 * is found only on a path, by reading its parents as they were. Once that snapshot has gone, every
 * reference counts as one that was there, so the answer errs toward "reached".
 */
final class PathsBeforeCommit {
  private static final int MOST_SEARCHES = 32;
  private static final int BYTES_A_REFERENCE = 64;

  private final RescueReads reads;
  private final RescueEvidence evidence;
  private final long tid;
  private final IdSet rewritten;
  private final long deadlineMs;
  private final ReferenceSet restored;
  private final ReferenceSet takenOut;

  /** The sets are what the undo adds to the present graph, and removes from it. */
  PathsBeforeCommit(
      RescueReads reads,
      long tid,
      IdSet rewritten,
      ReferenceSet restored,
      ReferenceSet takenOut,
      long deadlineMs) {
    this.reads = reads;
    this.tid = tid;
    this.rewritten = rewritten;
    this.restored = restored;
    this.takenOut = takenOut;
    this.deadlineMs = deadlineMs;
    evidence = reads.database().evidence();
  }

  /** In a fiber. {@code afterUndo} has found all these objects cut off. */
  IdSet mayHaveReached(IdSet ids, PathsAfterUndo afterUndo) {
    IdSet reached = search(ids, afterUndo).orElse(ids);
    // A parent that has been reclaimed is not in the index.
    return evidence.isRecent(tid) ? reached : ids;
  }

  /** Nothing if it cannot tell. */
  private Optional<IdSet> search(IdSet ids, PathsAfterUndo afterUndo) {
    PathsAfterUndo paths = afterUndo;
    IdSet reached = new IdSet();
    ReferenceSet known = ReferenceSet.NONE;
    ReferenceSet added = restored;
    ReferenceSet removed = takenOut;
    for (int searches = 0; searches < MOST_SEARCHES; searches++) {
      if (reached.isEmpty()) {
        Optional<ReferenceSet> lost =
            evidence.lostAfter(
                tid, paths.cutOff(), paths.newestAnswer(), reads.maxBytes() / BYTES_A_REFERENCE);
        if (lost.isEmpty()) {
          return Optional.empty();
        }
        ReferenceSet old = known;
        ReferenceSet news =
            lost.get().where((parent, id) -> !rewritten.contains(parent) && !old.has(parent, id));
        ReferenceSet absent = absentAmong(news);
        ReferenceSet existed = news.where((parent, id) -> !absent.has(parent, id));
        if (existed.isEmpty()) {
          return Optional.of(reached);
        }
        known = known.plus(news);
        added = added.plus(existed);
      } else {
        ReferenceSet absent = absentAmong(paths.reliedOn());
        if (absent.isEmpty()) {
          return Optional.of(reached);
        }
        removed = removed.plus(absent);
      }
      paths = new PathsAfterUndo(reads, added, removed, evidence.position(), deadlineMs);
      Optional<IdSet> cut = paths.cutOffAmong(ids.toArray());
      if (cut.isEmpty()) {
        return Optional.empty();
      }
      reached = ids.without(cut.get());
    }
    return Optional.empty();
  }

  /** Those that are known not to have been there before the commit. */
  private ReferenceSet absentAmong(ReferenceSet references) {
    long[] writtenSince =
        reads
            .versions(IdSet.of(references.parents()).toArray())
            .filter(it -> it.state() == StoreCalls.State.PRESENT && it.version() >= tid)
            .mapToLong(Stored::id)
            .toArray();
    ReferenceSet.Builder then = new ReferenceSet.Builder();
    try {
      for (Stored parent : reads.parents(writtenSince, tid - 1)) {
        then.add(parent.id(), parent.refs());
      }
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.UNAVAILABLE || reads.mayPassWithMore(refusal)) {
        throw refusal;
      }
      return ReferenceSet.NONE;
    }
    ReferenceSet present = then.build();
    return references.where(
        (parent, id) -> Arrays.binarySearch(writtenSince, parent) >= 0 && !present.has(parent, id));
  }
}
