package winnow.collector.reading;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import winnow.collector.reading.TrashWalkService.Visit;
import winnow.collector.reading.TrashWalkService.Visited;
import winnow.model.IdSet;
import winnow.runtime.Promise;

/**
 * Finds out when an orphan falls due, which is with the latest of all that reach it. For example, a
 * write to a leaf with a parent pointer keeps its whole tree, and only the leaf's row shows that.
 *
 * <p>It walks over marked objects, in a fiber. It holds only bitmaps, and changes nothing. One that
 * is cut short gives a time that may be too early, and is never too late.
 */
public final class TrashWalk {
  private static final int IDS_A_ROUND = 4_096;

  private final IndexClient copies;
  private final Viewpoint view;
  private final Set<Integer> partitions = new TreeSet<>();
  private final IdSet orphans = new IdSet();
  private final IdSet waiting = new IdSet();
  private final IdSet questions = new IdSet();
  private boolean endsAtWaiting;
  private boolean hasEnded;
  private long rows;
  private long due;
  private long newest;
  private boolean isWhole = true;

  private TrashWalk(IndexClient copies, Viewpoint view) {
    this.copies = copies;
    this.view = view;
  }

  /** Walks up from an object, for as long as {@code goesOn} accepts the number of rows read. */
  public static TrashWalk above(long id, IndexClient copies, Viewpoint view, LongPredicate goesOn) {
    TrashWalk walk = new TrashWalk(copies.forOneSweep(), view);
    walk.run(IdSet.of(id), true, ids -> ids, goesOn);
    return walk;
  }

  /** An object, and some of what it reaches: all that is marked, unless the walk is cut short. */
  public static IdSet below(long id, IndexClient copies, Viewpoint view, LongPredicate goesOn) {
    return new TrashWalk(copies.forOneSweep(), view).run(IdSet.of(id), false, ids -> ids, goesOn);
  }

  /** Walks up or down from some orphans, as far as the first that await approval. */
  public static TrashWalk toTheWaiting(
      IdSet from, boolean upward, IndexClient copies, Viewpoint view, LongPredicate goesOn) {
    TrashWalk walk = new TrashWalk(copies.forOneSweep(), view);
    walk.endsAtWaiting = true;
    walk.run(from, upward, ids -> ids, goesOn);
    return walk;
  }

  /** Walks down from some orphans, and enters only those of {@code within}. */
  public static TrashWalk belowWithin(
      IdSet from, IdSet within, IndexClient copies, Viewpoint view, LongPredicate goesOn) {
    TrashWalk walk = new TrashWalk(copies.forOneSweep(), view);
    walk.run(from, false, within::and, goesOn);
    return walk;
  }

  /** Whether it was not cut short. */
  public boolean hasEnded() {
    return hasEnded;
  }

  /** The marked objects that it has read. */
  public IdSet orphans() {
    return orphans;
  }

  /** Those of them that await approval, by the view's allowance. */
  public IdSet waiting() {
    return waiting;
  }

  /** The commits of those. */
  public IdSet questions() {
    return questions;
  }

  /**
   * The object's window did not end before this TID's. A use during the walk counts as one at its
   * start, because the path from there may have been cut in between.
   */
  public long due() {
    return Math.min(due, view.position());
  }

  public long rows() {
    return rows;
  }

  /** Objects of which {@link #due} is true as well, because the same use keeps them. */
  public IdSet keptWithIt(LongPredicate goesOn) {
    return new TrashWalk(copies, view).run(IdSet.of(newest), false, ids -> ids, goesOn);
  }

  /** Whether another walk would find the same. It asks each partition that this one came to. */
  public boolean isCurrentAt(Viewpoint now) {
    if (!isWhole || due > view.position()) {
      return false;
    }
    List<Promise<Visited>> replies =
        partitions.stream()
            .map(to -> copies.ask(new Visit(to, now, true, new IdSet(), false), now))
            .toList();
    return Promise.awaitAll(replies).stream()
        .allMatch(reply -> reply.trashUsedBy() <= view.position());
  }

  private IdSet run(
      IdSet from, boolean upward, UnaryOperator<IdSet> entered, LongPredicate goesOn) {
    IdSet found = from.copy();
    IdSet unread = from.copy();
    while (!unread.isEmpty() && goesOn.test(rows)) {
      for (Visited reply : visit(unread.take(IDS_A_ROUND), upward)) {
        note(reply);
        unread.removeAll(reply.read());
        unread.addAll(entered.apply(reply.next().without(found)));
        unread.addAll(reply.left());
        found.addAll(reply.read());
        found.addAll(reply.next());
      }
    }
    hasEnded = unread.isEmpty();
    isWhole &= hasEnded;
    return found;
  }

  private List<Visited> visit(IdSet ids, boolean upward) {
    return copies.askEach(
        ids,
        view,
        (to, share) -> {
          partitions.add(to);
          return new Visit(to, view, upward, share, endsAtWaiting);
        });
  }

  private void note(Visited reply) {
    rows += reply.read().size();
    isWhole &= reply.allMarked();
    orphans.addAll(reply.read().without(reply.others()));
    waiting.addAll(reply.waiting());
    questions.addAll(reply.questions());
    if (reply.due() > due) {
      due = reply.due();
      newest = reply.newest();
    }
  }
}
