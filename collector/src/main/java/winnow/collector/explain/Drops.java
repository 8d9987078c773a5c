package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;

/**
 * Picks, from the references that an object's ancestors have lost, the one that cut it off: the
 * newest whose holder is not an ancestor too. If a newer one may have been forgotten, it picks the
 * newest {@linkplain LastDrop#cut cut} that still stands, if there is one.
 *
 * <p>An object that was moved into a detached set becomes an ancestor of it through its parent
 * pointer. Its move cut off only itself and what hangs from it.
 */
final class Drops {
  private final List<Detachment> seen = new ArrayList<>();
  private final List<Detachment> cuts = new ArrayList<>();
  private final IdSet movedIn = new IdSet();
  private long forgottenThrough;
  private long forgottenInRows;

  /** The next object on the way up from the start, by first hints. */
  private long holder;

  /**
   * The newest reference on that way so far. An earlier drop above it did not cut the start off.
   */
  private long hungSince;

  Drops(long start) {
    holder = start;
  }

  /** Called for each ancestor, nearest first. */
  void add(long id, LastDrop drop, long lead) {
    if (id == holder) {
      if (drop.regained() && drop.commit() <= hungSince) {
        movedIn.add(id);
      }
      holder = lead;
      hungSince = Math.max(hungSince, drop.hintedAt());
    } else if (drop.regained()) {
      movedIn.add(id);
    }
    forget(drop.forgottenThrough());
    forgottenInRows = Math.max(forgottenInRows, drop.forgottenThrough());
    if (drop.commit() != 0) {
      Cause cause = drop.parent() == LastDrop.NO_PARENT ? Cause.NEVER_LINKED : Cause.DROPPED;
      seen.add(new Detachment(cause, id, drop.parent(), drop.commit()));
    }
    if (drop.cut().commit() != 0) {
      cuts.add(new Detachment(Cause.DROPPED, id, drop.cut().referrer(), drop.cut().commit()));
    }
  }

  /** Something above may have been detached at any time until this TID. */
  void forget(long throughTid) {
    forgottenThrough = Math.max(forgottenThrough, throughTid);
  }

  /** No ancestor has lost a reference from outside since this TID. */
  long lastFromOutside(LongPredicate isInside) {
    return seen.stream()
        .filter(each -> each.cause() == Cause.DROPPED && !isInside.test(each.parent()))
        .mapToLong(Detachment::commit)
        .reduce(forgottenInRows, Math::max);
  }

  /** A new unlinked object may refer to a detached one, so creations count only if no drop does. */
  Optional<Detachment> culprit(LongPredicate isAncestor) {
    return seen.reversed().stream()
        .filter(each -> each.cause() == Cause.NEVER_LINKED || !isAncestor.test(each.parent()))
        .max(
            Comparator.comparing(Detachment::cause)
                .thenComparing(each -> !movedIn.contains(each.top()))
                .thenComparingLong(Detachment::commit))
        .filter(newest -> newest.commit() >= forgottenThrough)
        .or(() -> newestCut(isAncestor));
  }

  /** A forgotten drop may have been what left it an orphan, so the commit may not be known. */
  private Optional<Detachment> newestCut(LongPredicate isAncestor) {
    return cuts.reversed().stream()
        .filter(each -> !isAncestor.test(each.parent()))
        .max(Comparator.comparingLong(Detachment::commit))
        .map(cut -> cut.commit() >= forgottenThrough ? cut : cut.byAnUnknownCommit());
  }
}
