package winnow.ledger.leader;

import java.util.BitSet;
import winnow.ledger.ImportCalls;
import winnow.ledger.ImportCalls.Answer;
import winnow.ledger.leader.commit.Admission;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;

/** Brackets an import with Loading and Base. The objects themselves never pass through the log. */
final class Imports {
  private static final int IDS_A_RECORD = 1 << 20;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final Admission admission;
  private final OpenSweeps sweeps;
  private final ClusterController controller;

  // As they will be once all that is appended has committed.
  private LedgerState.Import current;
  private long reclaimed;
  private boolean endsInAStandby;

  Imports(
      Sequencer sequencer,
      LedgerState state,
      Admission admission,
      OpenSweeps sweeps,
      ClusterController controller) {
    this.controller = controller;
    this.sequencer = sequencer;
    this.state = state;
    this.admission = admission;
    this.sweeps = sweeps;
    current = state.lastImport();
    reclaimed = state.totals().objectsReclaimed();
    endsInAStandby = state.followed().isPresent();
  }

  LedgerState.Import current() {
    return current;
  }

  /** Whether the import that began at this TID has yet to get its Base. */
  boolean isLoading(long tid) {
    return current.open() && !current.isStandby() && tid == current.tid();
  }

  void endInAStandby() {
    endsInAStandby = true;
  }

  Answer begin(ImportCalls.Begin request) {
    if (current.tid() == 0 && !state.gaveIds() && admission.closeIfNew()) {
      var loading = new Notice.Loading(request.load(), true);
      long tid = sequencer.appendAbove(request.aboveTid(), _ -> loading).tid();
      current = new LedgerState.Import(request.load(), tid, true);
    }
    boolean same = current.tid() != 0 && current.load() == request.load();
    if (current.isStandby()) {
      return refuse("this cluster is a standby; go on with 'winnow restore --follow'");
    }
    if (current.open()) {
      return same
          ? accept()
          : refuse(
              "another import has begun here; run it again with the same file, or delete this cluster and start a new one");
    }
    return refuse(
        same
            ? "this file has been imported already"
            : state.totals().commits() == 1 && current.tid() == 0
                ? "this database has handed out ids, which imported objects may have too; stop its applications, and import into a new cluster"
                : "this database has data already; import into a new cluster");
  }

  Answer reclaim(ImportCalls.Reclaim request) {
    if (!isLoading(request.tid()) || request.before() > reclaimed) {
      return refuse("this is not the next step of an import that is under way");
    }
    if (request.before() == reclaimed) {
      appendReclaiming(request.ids(), /* lazy= */ false);
      reclaimed += request.ids().size();
    }
    return accept();
  }

  /**
   * For ids that another database has reclaimed, so no gate is asked. If the term ends before the
   * Execute, the next leader's first record forgets the set.
   */
  void appendReclaiming(IdSet ids, boolean lazy) {
    BitSet partitions = new BitSet();
    ids.forEachBlock(id -> partitions.set(state.topology().partitionOf(id)));
    IdSet rest = ids.copy();
    IdSet first = rest.take(IDS_A_RECORD);
    long sweep = sequencer.append(tid -> new SweepRecord.Condemn(tid, first)).tid();
    while (!rest.isEmpty()) {
      sequencer.append(new SweepRecord.Condemn(sweep, rest.take(IDS_A_RECORD)));
    }
    sequencer.append(
        new SweepRecord.Execute(sweep, ids.size(), 0, partitions.stream().toArray(), lazy));
  }

  Answer finish(ImportCalls.Finish request) {
    controller.awaitPlaced();
    if (request.tid() != current.tid()) {
      return refuse("no import began at " + request.tid());
    }
    if (isLoading(request.tid()) && endsInAStandby) {
      long end = sequencer.append(request.base()).tid();
      current = new LedgerState.Import(current.load(), current.tid(), true, end);
    } else if (isLoading(request.tid())) {
      open(current.tid(), request.pauseReason(), request.base(), request.base().nextId());
    }
    return accept();
  }

  /** No other topology may be on its way. */
  void promote(LedgerRecord.Promoted record, String pauseReason) {
    open(sequencer.newest(), pauseReason, record, record.nextId());
  }

  /** Clients may bring TIDs below {@code ownFrom} from the database that this one replaces. */
  private void open(long ownFrom, String pauseReason, LogRecord opening, long nextId) {
    Topology topology = state.topology();
    controller.append(topology.withAmbiguityBelow(Math.max(topology.ambiguousBelow(), ownFrom)));
    sweeps.pause(new Notice.Pause(pauseReason));
    admission.reopen(sequencer.append(opening).tid(), nextId);
    current = new LedgerState.Import(current.load(), current.tid(), false);
  }

  private Answer accept() {
    sequencer.confirm();
    return new Answer(current.tid(), "");
  }

  private Answer refuse(String reason) {
    sequencer.confirm();
    return new Answer(0, reason);
  }
}
