package winnow.gateway.rescue;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.message.Api;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.UndoCalls;
import winnow.runtime.Unavailable;

/**
 * Says whether the root reaches all that a rescue was meant to bring back. Every command and the
 * page end with it. It looks at what was asked for, and not at what one attempt has written, so a
 * rescue that is run again gets the same verdict. In a fiber.
 *
 * <p>A rescue can miss in two ways. The parent that gets a reference may itself be detached. Or a
 * later commit has dropped something inside the detached tree, as a recursive delete does, and that
 * stays in the trash under the first commit's mark.
 */
public final class RescueCheck {
  /** Up to so many objects are looked up one by one, which needs no verdict of the judge. */
  private static final int MOST_EXPLAINED = Api.MAX_RELINKED;

  /** What the check has found. */
  public sealed interface Verdict {}

  public record Kept() implements Verdict {}

  /** The root does not reach this object, which the rescue linked or wrote. */
  public record Unreached(long id) implements Verdict {}

  /** So many objects still wait under the commit's mark, this one among them. */
  public record LeftBehind(long commit, long objects, long id) implements Verdict {}

  public record NotKnown(String why) implements Verdict {}

  private final RescueReads reads;
  private final Database database;
  private final RescueEvidence evidence;

  public RescueCheck(RescueReads reads) {
    this.reads = reads;
    database = reads.database();
    evidence = database.evidence();
  }

  /** Each method takes the TID that the rescue has answered with. */
  public Verdict ofRelink(long[] ids, long made) {
    return reached(ids, made, _ -> false);
  }

  public Verdict ofRelinkedCommit(long commit, long made) {
    return nothingWaits(commit, made, false);
  }

  public Verdict ofUndo(Api.Undo undo, long made) {
    long[] parents;
    try {
      parents = RescueReads.idsOf(reads.droppedBy(undo.tid()));
    } catch (Refusal refusal) {
      throwIfItMayPass(refusal);
      // Past its window, what a commit dropped is forgotten as soon as its orphans are linked.
      parents = undo.linksOnly() ? evidence.writtenBy(made) : new long[0];
    }
    Verdict verdict = reached(parents, made, _ -> false);
    if (!undo.linksOnly()) {
      // An object that only got its body back is rightly detached if it was before the commit.
      Predicate<Explanation> isAsBefore =
          it -> it.detachedBy() != 0 && (it.detachedBy() < undo.tid() || it.detachedBy() == made);
      verdict = and(verdict, () -> reached(evidence.writtenBy(made), made, isAsBefore));
    }
    return and(verdict, () -> nothingWaits(undo.tid(), made, !undo.linksOnly()));
  }

  private static Verdict and(Verdict first, Supplier<Verdict> next) {
    return first instanceof Kept ? next.get() : first;
  }

  private Verdict reached(long[] ids, long made, Predicate<Explanation> mayBeDetached) {
    long[] doubted = ids.length > MOST_EXPLAINED ? evidence.markedAmong(ids, made) : ids;
    long[] first = Arrays.copyOf(doubted, Math.min(doubted.length, MOST_EXPLAINED));
    for (long id : first) {
      Verdict verdict = reached(id, mayBeDetached);
      if (!(verdict instanceof Kept)) {
        return verdict;
      }
    }
    return first.length == doubted.length
        ? new Kept()
        : new NotKnown(
            "%d of the objects that it wrote are in the trash, too many to look up what detached each."
                .formatted(doubted.length));
  }

  private Verdict reached(long id, Predicate<Explanation> mayBeDetached) {
    Explanation found = database.explain(id);
    return switch (found.fate()) {
      case REACHABLE -> new Kept();
      case DETACHED -> mayBeDetached.test(found) ? new Kept() : new Unreached(id);
      case RECLAIMED, ABSENT -> new Unreached(id);
      case UNDECIDED ->
          throw new Unavailable(
              "the newest commits are not yet counted, and object " + id + " is too far down");
    };
  }

  /** A whole undo goes back to before the commit, so it does not miss what that created. */
  private Verdict nothingWaits(long commit, long made, boolean isWhollyUndone) {
    List<UndoCalls.Orphans> shares =
        evidence.orphansOf(commit, Math.max(commit, made), isWhollyUndone ? Api.MAX_READ_IDS : 1);
    IdSet listed = new IdSet();
    shares.forEach(share -> listed.addAll(share.ids()));
    IdSet created = isWhollyUndone ? createdAmong(listed, commit) : new IdSet();
    listed.removeAll(created);
    long objects = shares.stream().mapToLong(UndoCalls.Orphans::count).sum() - created.size();
    if (objects > 0) {
      if (listed.isEmpty()) {
        return new NotKnown(
            "Too many objects wait under commit %d to tell whether it created them all."
                .formatted(commit));
      }
      long id = listed.take(1).toArray()[0];
      if (reached(id, _ -> false) instanceof Kept) {
        throw new Unavailable("the collectors have yet to judge the commit that linked " + id);
      }
      return new LeftBehind(commit, objects, id);
    }
    long standIn = CommitTops.standInAmong(shares);
    return standIn == 0 ? new Kept() : new NotKnown(CommitTops.describeStandIn(commit, standIn));
  }

  /**
   * None if the commit only created objects, as an upload does: its undo takes nothing back, so
   * whoever asks for one means to keep them.
   */
  private IdSet createdAmong(IdSet ids, long commit) {
    IdSet created = new IdSet();
    reads
        .versions(ids.toArray())
        .filter(it -> it.version() == commit)
        .forEach(it -> created.add(it.id()));
    if (created.isEmpty()) {
      return created;
    }
    long[] rewritten;
    try {
      rewritten = RescueReads.idsOf(evidence.replacedBy(commit, false, Map.of(), reads.maxBytes()));
    } catch (Refusal refusal) {
      throwIfItMayPass(refusal);
      return new IdSet();
    }
    return rewritten.length == 0 ? new IdSet() : created.without(IdSet.of(rewritten));
  }

  private void throwIfItMayPass(Refusal refusal) {
    if (refusal.code() == Refusal.Code.UNAVAILABLE || reads.mayPassWithMore(refusal)) {
      throw refusal;
    }
  }
}
