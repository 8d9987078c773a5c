package winnow.ledger.state;

import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;

/**
 * What the ledger knows of the index: whether it is trusted, its last build, and how far it has
 * judged.
 */
final class IndexProgress {
  private Rebuild rebuild;
  private IndexStanding standing;
  private Judged judged;

  IndexProgress(SavedState saved) {
    rebuild = saved.rebuild();
    standing = saved.index();
    judged = saved.judged();
  }

  void apply(Notice.Genesis genesis) {
    standing = standing.judged(genesis.judged());
  }

  void apply(LedgerRecord.IndexFault fault) {
    standing = standing.with(fault);
  }

  void apply(LedgerRecord.ClaimBuild claim) {
    rebuild = rebuild.claimed(claim);
  }

  void apply(LedgerRecord.Rebuilt built) {
    if (built.marker() == rebuild.marker()) {
      // A partial build mends no fault that was seen in the index.
      if (rebuild.wanted() && !rebuild.isPartial()) {
        standing = standing.rebuiltAt(built.marker()).judged(built.base() != 0);
      }
      rebuild = rebuild.ended();
    }
  }

  /** The verdict must follow the last one. A built index's first ones have the old garbage. */
  void apply(JudgeRecord.Verdict verdict, int clusterVersion) {
    if (clusterVersion >= 6
        && rebuild.attempt() != 0
        && judged.through() == 0
        && verdict.sizes().isEmpty()
        && verdict.ofBuild().overflowThrough() == 0) {
      rebuild = rebuild.withNoOldGarbage();
    }
    boolean advances = verdict.result().through() > judged.through();
    // Supports that mend the index belong to no attempt, and hold as of the last judged commit.
    boolean mends = clusterVersion >= 7 && verdict.attempt() == 0;
    if (clusterVersion >= 6 && (advances || (!verdict.lines().isEmpty() && !mends))) {
      standing = standing.withRanksJudged(advances);
    }
    judged = verdict.result();
  }

  void wantBuild(String reason, IdSet only) {
    rebuild = rebuild.wantedBecause(reason, only);
  }

  /**
   * The partitions that an attempt from this floor could build alone, or none if it must build all.
   * The stores must still have the graph as it was last judged. Only a first attempt is partial.
   */
  IdSet mayBuildOnly(GraceClock.Floor floor) {
    boolean keepsTheRest =
        rebuild.marker() == 0
            && standing.isJudged()
            && !standing.isWrong()
            && standing.ranksAreJudged()
            && judged.moves().isEmpty()
            && judged.through() >= Math.max(1, floor.oldestSnapshot());
    return keepsTheRest ? rebuild.only() : new IdSet();
  }

  /**
   * A build starts at the floor, or at {@code first} if that is later. An earlier release had no
   * judge, but counted each commit's orphans as it fell due.
   *
   * @param first the TID of the founding commit, or of the import's end
   */
  void beginBuild(
      long marker, Notice.Rebuild build, GraceClock.Floor floor, long first, long lastCommit) {
    GraceClock.Floor base = floor.tid() < first ? new GraceClock.Floor(first, first) : floor;
    if (build.withoutWindow() || base.tid() == 0) {
      base = new GraceClock.Floor(marker, lastCommit);
    }
    long through = standing.isJudged() ? Math.max(first, judged.through()) : base.tid();
    // The leader chose before the records just ahead of this one had been applied.
    boolean keepsTheRest = build.isPartial() && build.only().equals(mayBuildOnly(floor));
    if (keepsTheRest && judged.through() < base.tid()) {
      // No commit lies between. Rows that counted as used later would wait for a verdict.
      base = new GraceClock.Floor(judged.through(), base.oldestSnapshot());
    }
    rebuild = rebuild.begun(marker, base, lastCommit, through, build.only());
    judged = keepsTheRest ? judged.renamed(marker) : Judged.builtAt(marker);
  }

  Rebuild rebuild() {
    return rebuild;
  }

  IndexStanding standing() {
    return standing;
  }

  Judged judged() {
    return judged;
  }
}
