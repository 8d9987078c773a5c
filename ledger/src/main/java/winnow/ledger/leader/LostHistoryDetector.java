package winnow.ledger.leader;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Predicate;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.state.LedgerState;
import winnow.model.Lineage;
import winnow.model.Position;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LedgerCalls.Continuity;
import winnow.runtime.Addressing;
import winnow.runtime.Unavailable;

/**
 * Tells the leader's history from any other. The leader knows every term that has committed, so a
 * position that is in none of them is of a history that the ledger has lost.
 */
final class LostHistoryDetector {
  /** Other nodes of a lost history have got about as far as the first that is heard. */
  private static final long MARGIN_TIDS = 1_000_000;

  private final Sequencer sequencer;
  private final LedgerState state;
  private final ClusterController controller;
  private final OpenSweeps sweeps;
  private final Lineage.Term term;
  private final LongSet pausedFor = new LongArraySet();

  LostHistoryDetector(
      Sequencer sequencer,
      LedgerState state,
      ClusterController controller,
      OpenSweeps sweeps,
      Lineage.Term term) {
    this.sweeps = sweeps;
    this.sequencer = sequencer;
    this.state = state;
    this.controller = controller;
    this.term = term;
  }

  /** Refuses a caller whose topology would not let it judge positions as the leader does. */
  void requireInformed(Addressing.Envelope caller) {
    if (caller.term().id() != term.id() || caller.version() < state.topology().ambiguousBelow()) {
      hear(new Position(caller.version(), caller.term().id()));
      throw new Unavailable("the caller has not yet heard of this leader's term");
    }
  }

  /**
   * Some node has been at this position. A lost history's TIDs usually lie in a gap of the log. If
   * a clock was wrong they may not, and the log then jumps past them: nodes take only a topology
   * that is newer than their own, and a client may bring a bare TID.
   */
  void hear(Position position) {
    Topology topology = state.topology();
    if (topology.term() != term.id() || !isLost(position)) {
      return;
    }
    if (!topology.gaveUp(position.tid())) {
      pauseOnce(position);
    }
    if (controller.isPlacing()) {
      return;
    }
    if (topology.isInOutage(position.tid())) {
      controller.append(topology.withLossAt(position.tid()));
    } else if (!topology.doubts(position.tid())) {
      // A commit that writes nothing gives readers a TID that is not in doubt.
      long first =
          sequencer
              .appendAbove(
                  position.tid() + MARGIN_TIDS,
                  tid -> new Commit(new RequestKey(0, tid, 0), List.of()))
              .tid();
      controller.append(topology.withAmbiguityBelow(first));
    }
  }

  /**
   * Leaves out the copies that say they serve, and are in a lost history. They say so until they
   * next reach the log, and what they have analysed or saved there is not done here.
   */
  Heartbeat withoutLostCopies(Heartbeat beat) {
    List<Position> lost = beat.seen().stream().filter(this::isLost).toList();
    Predicate<Heartbeat.Progress> isKept =
        copy ->
            lost.stream()
                .filter(furthest -> copy.position() <= furthest.tid())
                .noneMatch(furthest -> isLost(new Position(copy.position(), furthest.term())));
    return lost.isEmpty()
        ? beat
        : beat.withReplicas(
            beat.replicas().stream().filter(copy -> !copy.serving() || isKept.test(copy)).toList());
  }

  /** A node that is ahead goes on saying so, also after the operator has resumed. */
  private void pauseOnce(Position position) {
    long lostTerm = position.term();
    if (!state.knowsAsLost(lostTerm) && pausedFor.add(lostTerm)) {
      sweeps.pause(
          new Notice.Pause(
              "the ledger is an older copy, and may have lost commits, holds and other orders; check, then resume"));
      sequencer.append(new LedgerRecord.LostTerm(lostTerm));
      // Without a gap there, this log ran on, and the other was a stray member's.
      if (state.topology().skipped(position.tid())) {
        state.tokens().suspensionThrough(position.tid()).ifPresent(sequencer::append);
      }
    }
  }

  /** What a copy worked out in a lost history must not enter this one. */
  void requireKept(Position position) {
    if (isLost(position)) {
      throw new Unavailable("the sender is at a position that the ledger has lost");
    }
  }

  /** In a fiber. */
  Continuity verify(LedgerCalls.Verify request) {
    sequencer.confirm();
    if (request.positions().stream().anyMatch(this::isLost)) {
      return Continuity.LOST;
    }
    LedgerState.Import last = state.lastImport();
    return last.open() || request.positions().stream().anyMatch(each -> each.tid() < last.end())
        ? Continuity.IMPORTED
        : Continuity.KEPT;
  }

  private boolean isLost(Position position) {
    return state.topology().contradicts(position, Long.MAX_VALUE);
  }
}
