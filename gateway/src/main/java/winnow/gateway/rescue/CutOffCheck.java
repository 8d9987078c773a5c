package winnow.gateway.rescue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.message.Api;
import winnow.model.message.LaterWorkCalls.Likeness;
import winnow.model.message.StoreCalls.Stored;
import winnow.runtime.Unavailable;

/**
 * Refuses a whole undo that would leave the work of another commit detached.
 *
 * <p>The undo removes the references that its commit added. The check walks down from those, and
 * stops at each object that the root would still reach. Any other may go to the trash only if it
 * holds what it held after the commit, and it is the commit's own or was in the trash before the
 * commit. The commit's own objects may go in any case, so the index is not asked about them.
 *
 * <p>The check reads no single snapshot. The undo's commit makes up for that: it names the version
 * of each object that may go, and each reference on the paths from the root that were found.
 */
final class CutOffCheck {
  private static final int BYTES_AN_OBJECT = 128;

  private final RescueReads reads;
  private final RescueEvidence evidence;
  private final long tid;
  private final IdSet rewritten;
  private final ReferenceSet removed;
  private final long since;
  private final PathsAfterUndo paths;
  private final PathsBeforeCommit formerPaths;
  private final List<Api.Check> mayGo = new ArrayList<>();

  /** Those of {@link #mayGo} that are older than the commit. */
  private final IdSet older = new IdSet();

  CutOffCheck(
      RescueReads reads,
      long tid,
      IdSet rewritten,
      ReferenceSet added,
      ReferenceSet removed,
      long deadlineMs) {
    this.reads = reads;
    this.tid = tid;
    this.rewritten = rewritten;
    this.removed = removed;
    evidence = reads.database().evidence();
    since = evidence.position();
    paths = new PathsAfterUndo(reads, added, removed, since, deadlineMs);
    formerPaths = new PathsBeforeCommit(reads, tid, rewritten, added, removed, deadlineMs);
  }

  /** In a fiber. */
  void run() {
    try {
      walkDown();
    } catch (Unavailable e) {
      throw cannotTell(
          Refusal.Code.UNAVAILABLE, e.getMessage() + ". Pause reclaiming, and try again");
    }
  }

  /** The undo's commit, which is taken only while all that the check has found still holds. */
  RescueCommit guard(List<Api.Put> puts) {
    return new RescueCommit(puts, List.of(), mayGo, paths.reliedOn(), since);
  }

  private void walkDown() {
    IdSet seen = new IdSet();
    IdSet level = IdSet.of(removed.ids());
    long cleared = 0;
    while (!level.isEmpty()) {
      seen.addAll(level);
      if (seen.size() * BYTES_AN_OBJECT > reads.maxBytes() || !paths.mayTake(1)) {
        throw tooMany();
      }
      List<Api.Check> going = goingAmong(level);
      mayGo.addAll(going);
      if (mayGo.size() > Api.MAX_WRITES) {
        throw tooMany();
      }
      if (cleared == 0 && !older.isEmpty()) {
        // Most refusals are for a top, and need no walk through all that is below it.
        requireOlderWereDetached();
        cleared = older.size();
      }
      level = new IdSet();
      for (long[] refs :
          evidence.referencesOf(going, reads.maxBytes() / Long.BYTES, this::tooMany)) {
        level.addAll(IdSet.of(refs));
      }
      level.removeAll(seen);
    }
    if (older.size() > cleared) {
      requireOlderWereDetached();
    }
  }

  private List<Api.Check> goingAmong(IdSet level) {
    List<Stored> objects = reads.versions(level.toArray()).toList();
    IdSet cut =
        paths
            .cutOffAmong(objects.stream().filter(it -> !isOwn(it)).mapToLong(Stored::id).toArray())
            .orElseThrow(this::tooMany);
    List<Stored> going = objects.stream().filter(it -> isOwn(it) || cut.contains(it.id())).toList();
    List<Stored> writtenSince = going.stream().filter(it -> it.version() > tid).toList();
    Map<Long, Likeness> unchanged =
        reads.unchangedAmong(writtenSince.stream().mapToLong(Stored::id).toArray(), tid);
    long[] changed =
        writtenSince.stream()
            .filter(it -> unchanged.getOrDefault(it.id(), Likeness.NONE).now() != it.version())
            .mapToLong(Stored::id)
            .toArray();
    if (changed.length > 0) {
      throw inTheWay(changed, "that later commits have written");
    }
    unchanged.forEach(
        (id, likeness) -> {
          if (isOwn(id, likeness.then())) {
            cut.remove(id);
          }
        });
    older.addAll(cut);
    return going.stream().map(it -> new Api.Check(it.id(), it.version())).toList();
  }

  private boolean isOwn(Stored object) {
    return isOwn(object.id(), object.version());
  }

  private boolean isOwn(long id, long version) {
    return version == tid && !rewritten.contains(id);
  }

  private void requireOlderWereDetached() {
    IdSet reached = formerPaths.mayHaveReached(older, paths);
    if (!reached.isEmpty()) {
      throw inTheWay(reached.toArray(), "that may have lost their other paths from the root since");
    }
  }

  private Refusal inTheWay(long[] ids, String which) {
    if (evidence.mayHaveLostAReference(paths.cutOff(), since, paths.newestAnswer())) {
      throw new Unavailable("objects were moved during the search, which can hide a path");
    }
    return Refusal.naming(
            Refusal.Code.CONFLICT,
            ids,
            "nothing was undone. It would leave detached, with all below them, objects " + which)
        .advising(
            "Undo only the links of commit %d, or link the objects that are in the way elsewhere first, or let the undo detach them with --may-detach"
                .formatted(tid));
  }

  private Refusal tooMany() {
    if (paths.ranOutOfTime()) {
      return Refusal.naming(
              Refusal.Code.CONFLICT,
              IdSet.of(removed.ids()).toArray(),
              "nothing was undone. It took too long to find out what the undo would detach by removing references to these")
          .advising(
              "Undo only the links of commit %d, or leave out the check with --may-detach"
                  .formatted(tid));
    }
    return cannotTell(Refusal.Code.TOO_LARGE, "there are too many objects to look through")
        .advising("With --may-detach it does not look");
  }

  private Refusal cannotTell(Refusal.Code code, String why) {
    return new Refusal(
        code,
        "the undo would remove references that commit %d added, and Winnow cannot tell what that would detach: %s. An undo of links removes none"
            .formatted(tid, why));
  }
}
