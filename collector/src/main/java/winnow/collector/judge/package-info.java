/**
 * Decides, once and in order, what each commit cut off from the root and what it linked again.
 * Everything else that needs to know looks at the marks that its verdicts leave.
 *
 * <p>As of the last judged commit, an object has a mark exactly if the root does not reach it. The
 * judge reads the graph as it was after each commit, so partitions keep later changes on disk until
 * it has passed them. A verdict counts only if it names the last one, so a deposed judge changes
 * nothing.
 *
 * <p>If the judge sees a paste before it has finished with the cut, it pins the object, and the cut
 * orphans nothing. A later paste costs one walk to mark and one to unmark. With parent pointers,
 * each link to a leaf of a detached tree therefore walks that tree, and a graph that is loaded
 * bottom-up is walked twice. {@link Moves} refuses the pins that would mislead the sweep limit.
 *
 * <p>{@link Lookahead} also pins objects, but only those that the root is proven to reach all the
 * time. Such a pin spares walks, and changes no mark.
 *
 * <p>While a large commit is searched, a small one that falls due may overtake it, unless the sweep
 * limit is a share.
 */
package winnow.collector.judge;
