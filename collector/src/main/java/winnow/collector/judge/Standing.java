package winnow.collector.judge;

import winnow.model.Rank;

/**
 * What the judge holds true of one object, at the commit that it has come to.
 *
 * @param holds whether the support refers to it, unless a commit of the batch changes that
 * @param mark 0 if the root reaches it, or else the commit that orphaned it, or {@link #EARLIER}
 * @param top that it hangs from, if it was orphaned in this batch
 * @param revived whether it had a mark before the batch, and has lost that
 */
record Standing(Rank rank, long support, boolean holds, long mark, long top, boolean revived) {
  /** The mark of an object that a commit before the batch orphaned. */
  static final long EARLIER = -1;

  static final long NO_TOP = -1;

  static Standing of(JudgeCalls.DatedRow row) {
    return new Standing(
        row.rank(),
        row.hints().support(),
        row.hints().holds(),
        row.marked() ? EARLIER : 0,
        NO_TOP,
        false);
  }

  boolean isMarked() {
    return mark != 0;
  }

  Standing seated(Rank newRank, long newSupport, boolean refers) {
    return new Standing(newRank, newSupport, refers, mark, top, revived);
  }

  Standing orphanedBy(long commit, long newTop) {
    return new Standing(rank, support, holds, commit, newTop, revived);
  }

  Standing unmarked() {
    return new Standing(rank, support, holds, 0, NO_TOP, revived || mark == EARLIER);
  }
}
