package winnow.ledger.leader.reclaim;

import java.util.List;
import java.util.stream.Stream;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.DetachCalls;
import winnow.model.message.DetachCalls.InUse;
import winnow.model.message.DetachCalls.Summary;
import winnow.model.message.Heartbeat;
import winnow.model.message.Request;
import winnow.model.message.Status;

/** Keeps the collectors' summary of what is detached in the log, so that no election hides it. */
public final class DetachWatch {
  private final Sequencer sequencer;
  private final LedgerState state;
  private final NodeReports roster;
  private final RecentReclaims reclaims = new RecentReclaims();
  private long heardMs;

  /** When the report before the last was heard. The last was gathered after that. */
  private long gatheredAfterMs;

  public DetachWatch(Sequencer sequencer, LedgerState state, NodeReports roster) {
    this.sequencer = sequencer;
    this.state = state;
    this.roster = roster;
  }

  /** In a fiber. */
  public Request.Done hear(DetachCalls.Report report) {
    Summary heard = report.summary();
    List<InUse> lasting = heard.inUse().stream().flatMap(this::ifLasting).toList();
    Summary summary = new Summary(heard.objects(), heard.bytes(), heard.largest(), lasting);
    if (!summary.equals(state.detached())) {
      sequencer.append(new LedgerRecord.Detached(summary)).await();
    }
    gatheredAfterMs = heardMs;
    heardMs = state.clockMs();
    return new Request.Done();
  }

  /** Call it often. See {@link Status.Detached#goneBytes}. */
  public long measureGoneBytes() {
    long sinceMs =
        roster.up().stream()
            .filter(node -> node.member().role() == Role.COLLECTOR)
            .filter(node -> node.replicas().stream().allMatch(Heartbeat.Progress::serving))
            .flatMap(node -> node.replicas().stream())
            .mapToLong(Heartbeat.Progress::clockMs)
            .reduce(gatheredAfterMs, Math::min);
    long total = state.totals().bytesReclaimed();
    reclaims.note(state.clockMs(), total);
    return reclaims.since(sinceMs, total);
  }

  public Status.Detached describe() {
    Summary summary = state.detached();
    long[] leftMs =
        state
            .clock()
            .leftMs(summary.largest().stream().mapToLong(DetachCalls.Large::commit).toArray());
    return new Status.Detached(summary, leftMs, state.judged().through(), measureGoneBytes());
  }

  /** A set that is named stays so, also while its newest use waits for the judge. */
  private Stream<InUse> ifLasting(InUse use) {
    List<InUse> named =
        state.detached().inUse().stream().filter(old -> old.isOf(use.commit(), use.top())).toList();
    if (use.objects() == 0) {
      return named.stream();
    }
    boolean lasts = ageMs(use.commit()) - ageMs(use.usedAt()) > 2 * state.clock().graceMs();
    return lasts || !named.isEmpty() ? Stream.of(use) : Stream.empty();
  }

  private long ageMs(long tid) {
    return state.history().ageMs(tid, state.clockMs());
  }
}
