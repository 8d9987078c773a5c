/**
 * Decides, once and in order, what each commit cut off from the root and what it linked again.
 * Everything else that needs to know looks at the marks that its verdicts leave.
 *
 * <p>As of the last judged commit, an object has a mark exactly if the root does not reach it. The
 * judge reads the graph as it was after each commit, so partitions keep later changes on disk until
 * it has passed them. They can tell that graph only within a bounded epoch, which ends each batch.
 * A verdict counts only if it names the last one, so a deposed judge changes nothing.
 *
 * <p>Start with {@link Judge}. A {@link Pass} takes many small commits at once, and ends before a
 * {@link LargeCommit}.
 *
 * <p>A cut is a detach even if it is pasted, so it costs one walk to mark and one to unmark. With
 * parent pointers, each link to a leaf of a detached tree walks that tree, and a graph that is
 * loaded bottom-up is walked twice.
 *
 * <p>{@link Lookahead} pins objects that the root is proven to reach all the time. A pin spares
 * walks, and changes no mark.
 *
 * <p>While the judge is behind the window, small due commits overtake it, unless the sweep limit is
 * a share. {@link Overtaking} shares them out among the collectors.
 */
package winnow.collector.judge;
