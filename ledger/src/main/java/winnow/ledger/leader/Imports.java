package winnow.ledger.leader;

import java.util.BitSet;
import winnow.ledger.ImportCalls;
import winnow.ledger.ImportCalls.Answer;
import winnow.ledger.leader.commit.Admission;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Topology;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;

/** Brackets an import with Loading and Base. The objects themselves never pass through the log. */
final class Imports {

  private final Sequencer sequencer;
  private final LedgerState state;
  private final Admission admission;
  private final OpenSweeps sweeps;
  private final ClusterController controller;

  // As they will be once all that is appended has committed.
  private LedgerState.Import current;
  private long reclaimed;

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
  }

  Answer begin(ImportCalls.Begin request) {
    if (current.tid() == 0 && !state.gaveIds() && admission.closeIfNew()) {
      var loading = new Notice.Loading(request.load(), true);
      long tid = sequencer.appendAbove(request.aboveTid(), _ -> loading).tid();
      current = new LedgerState.Import(request.load(), tid, true);
    }
    boolean same = current.tid() != 0 && current.load() == request.load();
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
    if (!current.open() || request.tid() != current.tid() || request.before() > reclaimed) {
      return refuse("this is not the next step of an import that is under way");
    }
    if (request.before() == reclaimed) {
      IdSet ids = request.ids();
      BitSet partitions = new BitSet();
      ids.forEachBlock(id -> partitions.set(state.topology().partitionOf(id)));
      // If the term ends between the two, the next leader's first record forgets the set.
      long sweep = sequencer.append(tid -> new SweepRecord.Condemn(tid, ids)).tid();
      sequencer.append(
          new SweepRecord.Execute(sweep, ids.size(), 0, partitions.stream().toArray()));
      reclaimed += ids.size();
    }
    return accept();
  }

  Answer finish(ImportCalls.Finish request) {
    controller.awaitPlaced();
    if (request.tid() != current.tid()) {
      return refuse("no import began at " + request.tid());
    }
    if (current.open()) {
      // Clients may bring TIDs of the database that this one is restored from.
      Topology topology = state.topology();
      controller.append(
          topology.withAmbiguityBelow(Math.max(topology.ambiguousBelow(), current.tid())));
      sweeps.pause(new Notice.Pause(request.pauseReason()));
      admission.reopen(sequencer.append(request.base()).tid(), request.base().nextId());
      current = new LedgerState.Import(current.load(), current.tid(), false);
    }
    return accept();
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
