package winnow.audit;

import winnow.model.IdSet;

/**
 * What the index says of the judge's work, and how that is held against the audit's own mark.
 *
 * <p>The index's marks are as of the last judged commit, and the audit reads a later state. The two
 * may differ only below an object that a later commit used, or that is pinned.
 *
 * @param detached the objects that have a mark, and are not reclaimed
 * @param unjudged those that were used after the last judged commit, or are pinned, or have lost a
 *     referrer to a commit that overtook the judge
 */
record Verdicts(IdSet detached, IdSet unjudged) {
  Verdicts() {
    this(new IdSet(), new IdSet());
  }

  /** Whatever a later commit has cut off hangs from one of these. */
  IdSet mayBeCutOff() {
    return unjudged.without(detached);
  }

  /**
   * In a fiber: the objects that have a mark, though the root reaches them and no later commit can
   * have linked them again. One that did has used the first marked object on the way down.
   */
  IdSet wronglyDetached(IdSet unreachable, Mark mark) {
    return withoutTheLinked(detached.without(unreachable), mark);
  }

  /** In a fiber: the objects whose marks the verdict on a later commit may take away. */
  IdSet mayBeRevived(Mark mark) {
    return detached.without(withoutTheLinked(detached.copy(), mark));
  }

  private IdSet withoutTheLinked(IdSet marked, Mark mark) {
    for (IdSet linked = marked.and(unjudged);
        !linked.isEmpty();
        linked = marked.isEmpty() ? marked : marked.and(mark.referentsOf(linked))) {
      marked.removeAll(linked);
    }
    return marked;
  }
}
