package winnow.ledger.state;

import java.util.List;
import winnow.ledger.state.LedgerState.Import;
import winnow.ledger.state.LedgerState.LastAudit;
import winnow.ledger.state.LedgerState.Totals;
import winnow.model.Ids;
import winnow.model.LedgerMembers;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.Analysed;
import winnow.model.log.LedgerRecord.Cut;
import winnow.model.log.LedgerRecord.Hold;
import winnow.model.message.DetachCalls;
import winnow.model.message.InUseCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Status;

/**
 * The part of a {@link LedgerState} that is stored as one row. The order of its fields is a stored
 * format.
 */
record SavedState(
    Rebuild rebuild,
    long position,
    long lastCommit,
    long nextId,
    long epochAbove,
    GraceClock.Saved clock,
    List<Hold> holds,
    String reasonOfOldPause,
    long sweepLimitOfOldRelease,
    Totals totals,
    Import lastImport,
    Topology topology,
    Cut cut,
    Analysed analysed,
    LastAudit lastAudit,
    @Since(2) List<Status.Pause> pauses,
    @Since(2) RecentOrders.Saved orders,
    @Since(2) List<LedgerCalls.Moment> history,
    @Since(2) IndexStanding index,
    @Since(2) Questions.Saved approvals,
    @Since(3) long[] lostTerms,
    @Since(3) LedgerRecord.SkipIds lastSkip,
    @Since(3) List<LedgerRecord.BackedUp> backups,
    @Since(3) List<InUseCalls.Seen> setsInUse,
    @Since(4) long bodiesHoldIdsAt,
    @Since(3) boolean gaveIds,
    @Since(4) Judged judged,
    @Since(4) List<DetachCalls.Summary> detached,
    @Since(4) LedgerRecord.Slowdown slowdown,
    @Since(5) long floorAtLastSweep,
    @Since(5) UnsweptCommits unswept,
    @Since(5) LedgerRecord.RescueRefused refusedRescue,
    @Since(6) LedgerMembers members,
    @Since(6) RefusedLinks refusedLinks,
    @Since(6) List<LedgerRecord.Followed> followed) {
  static final SavedState START =
      new SavedState(
          Rebuild.NONE,
          0,
          0,
          Ids.FIRST,
          0,
          GraceClock.Saved.START,
          List.of(),
          "",
          0,
          new Totals(0, 0, 0),
          new Import(0, 0, false),
          Topology.unplaced(0, 0),
          new Cut(0, 0),
          new Analysed(0, 0, 0, 0, 0, 0),
          new LastAudit(0, "", 0),
          List.of(),
          RecentOrders.Saved.START,
          List.of(),
          IndexStanding.START,
          Questions.Saved.START,
          new long[0],
          new LedgerRecord.SkipIds(0, 0),
          List.of(),
          List.of(),
          0,
          false,
          Judged.NOTHING,
          List.of(),
          LedgerRecord.Slowdown.NONE,
          0,
          UnsweptCommits.NONE,
          LedgerRecord.RescueRefused.NONE,
          LedgerMembers.NONE,
          RefusedLinks.NONE,
          List.of());
}
