package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;

/**
 * Picks, from the references that an object's ancestors have lost, the one that cut it off: the
 * newest whose holder is not an ancestor too. If a newer one may have been forgotten, it picks
 * none. The pointer of a child that left is never picked, but may leave the commit in doubt.
 *
 * <p>An object that was moved into a detached set becomes an ancestor of it through its parent
 * pointer. Its move cut off only itself and what hangs from it.
 */
final class Drops {
  private final List<Detachment> byChildren = new ArrayList<>();
  private final List<Detachment> byParents = new ArrayList<>();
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
    boolean wasMoved = drop.regained() && !drop.byChild();
    if (id == holder) {
      if (wasMoved && drop.commit() <= hungSince) {
        movedIn.add(id);
      }
      holder = lead;
      hungSince = Math.max(hungSince, drop.hintedAt());
    } else if (wasMoved) {
      movedIn.add(id);
    }
    if (!drop.byChild() || drop.releasedDue() != 0) {
      forget(drop.forgottenThrough());
    }
    forgottenInRows = Math.max(forgottenInRows, drop.forgottenThrough());
    if (drop.byChild()) {
      note(byChildren, id, new LastDrop.Link(drop.commit(), drop.parent()));
    }
    note(byParents, id, drop.byParent());
  }

  private static void note(List<Detachment> into, long id, LastDrop.Link drop) {
    if (drop.commit() != 0) {
      Cause cause = drop.referrer() == LastDrop.NO_PARENT ? Cause.NEVER_LINKED : Cause.DROPPED;
      into.add(new Detachment(cause, id, drop.referrer(), drop.commit()));
    }
  }

  /** Something above may have been detached at any time until this TID. */
  void forget(long throughTid) {
    forgottenThrough = Math.max(forgottenThrough, throughTid);
  }

  /** No ancestor has lost a reference from outside since this TID. */
  long lastFromOutside(LongPredicate isInside) {
    return Stream.concat(byParents.stream(), byChildren.stream())
        .filter(each -> each.cause() == Cause.DROPPED && !isInside.test(each.parent()))
        .mapToLong(Detachment::commit)
        .reduce(forgottenInRows, Math::max);
  }

  /** A new unlinked object may refer to a detached one, so creations count only if no drop does. */
  Optional<Detachment> culprit(LongPredicate isAncestor) {
    return byParents.reversed().stream()
        .filter(each -> each.cause() == Cause.NEVER_LINKED || !isAncestor.test(each.parent()))
        .max(
            Comparator.comparing(Detachment::cause)
                .thenComparing(each -> !movedIn.contains(each.top()))
                .thenComparingLong(Detachment::commit))
        .filter(newest -> newest.commit() >= forgottenThrough)
        .map(newest -> isOvertaken(newest, isAncestor) ? newest.byAnUnknownCommit() : newest);
  }

  /** Whether a child that left later may have been what kept it reachable until then. */
  private boolean isOvertaken(Detachment drop, LongPredicate isAncestor) {
    return drop.cause() == Cause.DROPPED
        && (forgottenInRows > drop.commit()
            || byChildren.stream()
                .anyMatch(
                    each -> each.commit() > drop.commit() && !isAncestor.test(each.parent())));
  }
}
