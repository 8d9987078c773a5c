package winnow.ledger.state;

import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.LedgerRecord;
import winnow.model.message.BuildCalls;
import winnow.model.message.BuildCalls.Owner;

/**
 * Why the index must be built from the stores, or nothing; and the last attempt at that.
 *
 * @param marker 0 until the first attempt for this reason. For it and the next three, see {@link
 *     BuildCalls.Build}
 * @param judgedThrough how far any index had judged before that attempt. A build forgets it
 * @param noOldGarbage the attempt is partial, or found no orphan at its base, so it started no
 *     window again
 * @param only the partitions that are wanted or being built, unless that is all
 * @param keptRestart the {@link #restartedAt} of the index of which a partial build keeps the rest
 */
public record Rebuild(
    String reason,
    long marker,
    @Since(4) long base,
    @Since(4) long lastCommit,
    @Since(4) boolean unjudged,
    @Since(4) long judgedThrough,
    @Since(5) Owner owner,
    @Since(6) boolean noOldGarbage,
    @Since(6) IdSet only,
    @Since(6) long keptRestart) {
  static final Rebuild NONE = new Rebuild("", 0, 0, 0, false, 0, Owner.NONE, false, new IdSet(), 0);

  public boolean wanted() {
    return !reason.isEmpty();
  }

  /** The marker of the attempt that is under way, or 0. */
  public long attempt() {
    return wanted() ? marker : 0;
  }

  public boolean isPartial() {
    return !only.isEmpty();
  }

  /** The TID from which the windows of the last build's old garbage run, or 0 if it had none. */
  long restartedAt() {
    return noOldGarbage ? keptRestart : base;
  }

  /** The judge stands still during a build, so {@code judged} is as it was at the marker. */
  public BuildCalls.Build build(Judged judged) {
    return new BuildCalls.Build(
        marker, base, lastCommit, unjudged, only, isPartial() ? judged : Judged.NOTHING);
  }

  /** A wish that comes on top of another is for the whole index. */
  Rebuild wantedBecause(String why, IdSet partitions) {
    IdSet some = wanted() ? new IdSet() : partitions;
    return new Rebuild(
        why,
        0,
        0,
        0,
        false,
        judgedThrough,
        Owner.NONE,
        false,
        some,
        some.isEmpty() ? 0 : restartedAt());
  }

  /**
   * {@code newBase} has the TID at which the attempt starts, and the last commit at or below it.
   */
  Rebuild begun(
      long newMarker, GraceClock.Floor newBase, long newestCommit, long judged, IdSet partitions) {
    long through = Math.max(judgedThrough, judged);
    return new Rebuild(
        wanted() ? reason : "an attempt began as another ended",
        newMarker,
        newBase.tid(),
        newestCommit,
        through < newBase.oldestSnapshot(),
        through,
        Owner.NONE,
        !partitions.isEmpty(),
        partitions,
        partitions.isEmpty() ? 0 : keptRestart);
  }

  Rebuild claimed(LedgerRecord.ClaimBuild claim) {
    boolean wins = claim.takeovers() > owner.takeovers() || claim.owner() == owner.name();
    if (claim.marker() != attempt() || !wins) {
      return this;
    }
    long writtenBy = owner.writtenBy() == 0 && claim.written() ? claim.owner() : owner.writtenBy();
    Owner next = new Owner(claim.owner(), claim.takeovers(), writtenBy);
    return new Rebuild(
        reason,
        marker,
        base,
        lastCommit,
        unjudged,
        judgedThrough,
        next,
        noOldGarbage,
        only,
        keptRestart);
  }

  Rebuild withNoOldGarbage() {
    return new Rebuild(
        reason, marker, base, lastCommit, unjudged, judgedThrough, owner, true, only, keptRestart);
  }

  Rebuild ended() {
    return new Rebuild(
        "",
        marker,
        base,
        lastCommit,
        unjudged,
        judgedThrough,
        Owner.NONE,
        noOldGarbage,
        new IdSet(),
        keptRestart);
  }
}
