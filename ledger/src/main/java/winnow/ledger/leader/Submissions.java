package winnow.ledger.leader;

import winnow.ledger.leader.commit.Admission;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.leader.reclaim.WrongIndexWatch;
import winnow.ledger.overload.Throttle;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.BuildCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.runtime.Unavailable;

/**
 * Appends the records that collectors and audits hand in, and tells them of the build that is under
 * way.
 */
final class Submissions {
  private final Sequencer sequencer;
  private final LedgerState state;
  private final LostHistoryDetector histories;
  private final Admission admission;
  private final Throttle throttle;
  private final OpenSweeps sweeps;
  private final WrongIndexWatch wrongIndex;

  /** The TID of the last build's marker, which the state may not show yet. */
  private long markedAt;

  Submissions(
      Sequencer sequencer,
      LedgerState state,
      LostHistoryDetector histories,
      Admission admission,
      Throttle throttle,
      OpenSweeps sweeps,
      WrongIndexWatch wrongIndex) {
    this.sequencer = sequencer;
    this.state = state;
    this.histories = histories;
    this.admission = admission;
    this.throttle = throttle;
    this.sweeps = sweeps;
    this.wrongIndex = wrongIndex;
  }

  Outcome submit(LedgerCalls.Submit request) {
    histories.requireKept(request.from());
    if (request.record() instanceof Notice.Marker) {
      admission.refuseWhileImporting();
    }
    if (request.record() instanceof Notice.Rebuild build && !mayBegin(build)) {
      return new Outcome.Refused(Outcome.Reason.NOT_WANTED);
    }
    if (request.record() instanceof LedgerRecord.Rebuilt built
        && built.marker() == state.rebuild().attempt()
        && state.judged().through() == 0) {
      return new Outcome.Refused(Outcome.Reason.REBUILDING);
    }
    if (request.record() instanceof JudgeRecord.Verdict verdict) {
      throttle.hear(verdict);
    }
    Sequencer.Appended appended =
        switch (request.record()) {
          case Notice.Rebuild build -> begin(build);
          case Notice.Pause pause -> sweeps.pause(pause);
          case LedgerRecord.IndexFault fault -> wrongIndex.report(fault);
          case CollectorRecord _,
              Notice.Marker _,
              LedgerRecord.Audited _,
              LedgerRecord.WithdrawQuestion _,
              LedgerRecord.Recount _,
              LedgerRecord.DetachesLeft _,
              LedgerRecord.CopiedMarks _,
              LedgerRecord.LimitReviewed _,
              LedgerRecord.ClaimBuild _,
              LedgerRecord.Rebuilt _ ->
              sequencer.append(request.record());
          default ->
              throw new Unavailable(
                  "only the ledger writes a " + request.record().getClass().getSimpleName());
        };
    return new Outcome.Accepted(appended.await());
  }

  private boolean mayBegin(Notice.Rebuild build) {
    boolean namesTheLast =
        state.position() >= markedAt && build.replaces() == state.rebuild().attempt();
    return state.rebuild().wanted() && namesTheLast && !state.lastImport().isStandby();
  }

  private Sequencer.Appended begin(Notice.Rebuild build) {
    OldQuestions.pauseFor(state, Long.MAX_VALUE).ifPresent(sweeps::pause);
    IdSet only = build.withoutWindow() ? new IdSet() : state.mayBuildOnly();
    Sequencer.Appended marker =
        sweeps.rebuild(new Notice.Rebuild(build.withoutWindow(), build.replaces(), only));
    markedAt = marker.tid();
    return marker;
  }

  BuildCalls.Attempt attempt() {
    return new BuildCalls.Attempt(state.rebuild().attempt(), state.rebuild().owner());
  }

  BuildCalls.Build build(BuildCalls.GetBuild request) {
    if (state.rebuild().attempt() != request.marker()) {
      throw new Unavailable("the build at TID " + request.marker() + " is not under way");
    }
    BuildCalls.Build build = state.rebuild().build(state.judged());
    // If an upgrade's build has failed after its first verdict, nobody has counted what fell due
    // since.
    boolean uncounted =
        !state.index().isJudged() && state.questions().forgotten().largest().objects() > 0;
    // An index that is wrong may have missed a detach of any size.
    return uncounted || state.index().isWrong()
        ? new BuildCalls.Build(
            build.marker(), build.base(), build.lastCommit(), true, build.only(), build.kept())
        : build;
  }

  /** A rebuild may end just after the marker, or begin just before it, in the same batch. */
  Outcome markWholeIndex() {
    if (!state.rebuild().wanted()) {
      Outcome marked = submit(new LedgerCalls.Submit(new Notice.Marker()));
      if (!state.rebuild().wanted()) {
        return marked;
      }
    }
    return new Outcome.Refused(Outcome.Reason.REBUILDING);
  }
}
