package winnow.ledger.leader.reclaim;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import winnow.gate.GateLog;
import winnow.gate.OpenSet;
import winnow.gate.SweepGate;
import winnow.ledger.CommitCalls;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.leader.commit.LockHolders;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.Status;
import winnow.runtime.Loop;

/**
 * The ledger's side of its {@link SweepGate}: what stops sweeps, and how commits wait for seals.
 */
public final class OpenSweeps implements GateLog {
  /** Every member holds the sets, and the leader holds them twice. Other nodes hold a share. */
  private static final int HEAP_PER_EARLY_BYTE = 8;

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final Consumer<IdSet> onReclaimed;
  private final SealWaits waits;
  private final LockHolders holders;
  private final LongSupplier heapForSets;
  private final SweepGate gate;
  private final Pauses pauses;

  /** The TID of the last hold or limit that stops sweeps, which the state may not show yet. */
  private long stoppedAt;

  public OpenSweeps(
      Loop loop,
      Sequencer sequencer,
      LedgerState state,
      Consumer<IdSet> onReclaimed,
      SealWaits waits,
      LockHolders holders,
      LongSupplier heapForSets) {
    this.holders = holders;
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    this.onReclaimed = onReclaimed;
    this.waits = waits;
    this.heapForSets = heapForSets;
    gate = new SweepGate(loop, this, state.openSets().all());
    pauses = new Pauses(sequencer, state.pauses(), gate::forgetAll);
  }

  public SweepGate gate() {
    return gate;
  }

  public Pauses pauses() {
    return pauses;
  }

  /**
   * In a fiber: waits until the commit does not write, link or unlink a member of a sealed set. An
   * unlink waits because it would remove the evidence that a spared object leads to the member.
   */
  public void awaitUnsealed(CommitCalls.Propose proposal) {
    if (sealsAny(proposal)) {
      long startMs = loop.millis();
      do {
        gate.sealChange().await();
      } while (sealsAny(proposal));
      waits.count(loop.millis() - startMs);
    }
  }

  /** In a fiber: if one of these is sealed, waits for some seal to change, and returns true. */
  public boolean awaitSealChange(long[] ids) {
    return anySealed(ids) && gate.sealChange().await();
  }

  private boolean sealsAny(CommitCalls.Propose proposal) {
    for (Write write : proposal.commit().writes()) {
      if (gate.isSealed(write.id()) || anySealed(write.undo().middle())) {
        return true;
      }
    }
    return anySealed(proposal.linked());
  }

  private boolean anySealed(long[] ids) {
    for (long id : ids) {
      if (gate.isSealed(id)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a pause or a hold stops all reclaiming. */
  public boolean isStopped() {
    return !pauses.standing().isEmpty() || state.held() || state.position() < stoppedAt;
  }

  public Sequencer.Appended pause(Notice.Pause pause) {
    return pauses.addOnce(pause.reason());
  }

  /** Appends the hold. Unless it starts at a TID, it ends every open sweep, and none may start. */
  public void hold(LedgerRecord.Hold hold) {
    if (hold.fromTid()) {
      sequencer.append(hold);
    } else {
      endSweepsBefore(hold);
    }
  }

  /** Appends a record that sets the window. No set that is sealed may go after a longer one. */
  public void changeWindow(long graceMs, LedgerRecord record) {
    if (graceMs > state.clock().graceMs()) {
      endSweepsBefore(record);
    } else {
      sequencer.append(record);
    }
  }

  /** For a record that changes the terms on which the open sets were found. */
  public void endSweepsBefore(LedgerRecord record) {
    gate.endAll();
    stoppedAt = sequencer.append(record).tid();
  }

  public Sequencer.Appended rebuild(Notice.Rebuild notice) {
    gate.forgetAll();
    return sequencer.append(notice);
  }

  public List<Status.Sweep> describe() {
    return gate.list().stream().map(this::describe).toList();
  }

  private Status.Sweep describe(SweepGate.Listed listed) {
    OpenSet set = listed.set();
    IdSet tops = set.close().map(close -> close.handover().tops()).orElseGet(IdSet::new);
    boolean due = set.horizon() <= floor();
    return new Status.Sweep(
        set.sweep(),
        set.members(),
        due ? listed.ageMs() : 0,
        listed.sealed(),
        false,
        listed.bytes(),
        due ? 0 : Math.max(1, dueMs(set.horizon()) - state.clockMs()),
        set.horizon(),
        tops.size(),
        Math.max(0, tops.next(0)));
  }

  @Override
  public long append(LogRecord record) {
    return sequencer.append(record).tid();
  }

  @Override
  public void awaitCommitted() {
    sequencer.confirm();
  }

  @Override
  public long newest() {
    return sequencer.newest();
  }

  @Override
  public long floor() {
    return state.clock().time().floor();
  }

  @Override
  public boolean isFloorInWindow() {
    return state.clock().floorLeftMs() > 0;
  }

  @Override
  public long dueMs(long horizon) {
    return state.clockMs()
        + (horizon <= floor() ? 0 : state.clock().leftMs(new long[] {horizon})[0]);
  }

  @Override
  public int partitions() {
    return state.topology().partitions();
  }

  @Override
  public boolean mayReclaim() {
    boolean held = state.held() || state.position() < stoppedAt;
    return pauses.standing().isEmpty()
        && !held
        && !state.rebuild().wanted()
        && !state.index().isWrong();
  }

  @Override
  public long limitSetAt() {
    return state.questions().limitSetAt();
  }

  @Override
  public boolean needsApproval(JudgeRecord.Size size) {
    return state.questions().needsApproval(size);
  }

  @Override
  public boolean awaitsApproval(IdSet ids) {
    return state.questions().awaitAnyOf(ids);
  }

  @Override
  public long earlyBytes() {
    return heapForSets.getAsLong() / HEAP_PER_EARLY_BYTE;
  }

  @Override
  public IdSet preparedAmong(OpenSet set) {
    return holders.preparedAmong(set);
  }

  @Override
  public void reclaimed(IdSet ids) {
    onReclaimed.accept(ids);
  }

  @Override
  public void raiseAlarm(String reason) {
    sequencer.append(new LedgerRecord.IndexFault(sequencer.newest(), reason, false));
    pauses.addOnce(reason);
  }
}
