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
 * newest whose holder is not an ancestor too. If a newer one may have been forgotten, it picks
 * none.
 *
 * <p>An object that was moved into a detached set becomes an ancestor of it through its parent
 * pointer. Its move cut off only itself and what hangs from it.
 */
final class Drops {
  private final List<Detachment> seen = new ArrayList<>();
  private final IdSet movedIn = new IdSet();
  private long forgottenThrough;

  /** The next object on the way by which the start hung from the root, or negative at its end. */
  private long holder;

  Drops(long start) {
    holder = start;
  }

  /** Called for each ancestor, nearest first. */
  void add(long id, LastDrop drop, long lead) {
    if (id == holder) {
      holder = drop.commit() != 0 && drop.hintedAt() > drop.commit() ? -1 : lead;
    } else if (drop.hintedAt() == drop.commit()) {
      movedIn.add(id);
    }
    forget(drop.forgottenThrough());
    if (drop.commit() != 0) {
      Cause cause = drop.parent() == LastDrop.NO_PARENT ? Cause.NEVER_LINKED : Cause.DROPPED;
      seen.add(new Detachment(cause, id, drop.parent(), drop.commit()));
    }
  }

  /** Something above may have been detached at any time until this TID. */
  void forget(long throughTid) {
    forgottenThrough = Math.max(forgottenThrough, throughTid);
  }

  /** A new unlinked object may refer to a detached one, so creations count only if no drop does. */
  Optional<Detachment> culprit(LongPredicate isAncestor) {
    return seen.reversed().stream()
        .filter(each -> each.cause() == Cause.NEVER_LINKED || !isAncestor.test(each.parent()))
        .max(
            Comparator.comparing(Detachment::cause)
                .thenComparing(each -> !movedIn.contains(each.top()))
                .thenComparingLong(Detachment::commit))
        .filter(newest -> newest.commit() >= forgottenThrough);
  }
}
