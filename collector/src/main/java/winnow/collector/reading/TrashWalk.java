package winnow.collector.reading;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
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
    walk.run(id, true, goesOn);
    return walk;
  }

  /** An object, and some of what it reaches: all that is marked, unless the walk is cut short. */
  public static IdSet below(long id, IndexClient copies, Viewpoint view, LongPredicate goesOn) {
    return new TrashWalk(copies.forOneSweep(), view).run(id, false, goesOn);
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
    return new TrashWalk(copies, view).run(newest, false, goesOn);
  }

  /** Whether another walk would find the same. It asks each partition that this one came to. */
  public boolean isCurrentAt(Viewpoint now) {
    if (!isWhole || due > view.position()) {
      return false;
    }
    List<Promise<Visited>> replies =
        partitions.stream()
            .map(to -> copies.ask(new Visit(to, now, true, new IdSet()), now))
            .toList();
    return Promise.awaitAll(replies).stream()
        .allMatch(reply -> reply.trashUsedBy() <= view.position());
  }

  private IdSet run(long from, boolean upward, LongPredicate goesOn) {
    IdSet found = IdSet.of(from);
    IdSet unread = IdSet.of(from);
    while (!unread.isEmpty() && goesOn.test(rows)) {
      for (Visited reply : visit(unread.take(IDS_A_ROUND), upward)) {
        note(reply);
        unread.removeAll(reply.read());
        unread.addAll(reply.next().without(found));
        unread.addAll(reply.left());
        found.addAll(reply.read());
        found.addAll(reply.next());
      }
    }
    isWhole &= unread.isEmpty();
    return found;
  }

  private List<Visited> visit(IdSet ids, boolean upward) {
    return copies.askEach(
        ids,
        view,
        (to, share) -> {
          partitions.add(to);
          return new Visit(to, view, upward, share);
        });
  }

  private void note(Visited reply) {
    rows += reply.read().size();
    isWhole &= reply.allMarked();
    if (reply.due() > due) {
      due = reply.due();
      newest = reply.newest();
    }
  }
}
