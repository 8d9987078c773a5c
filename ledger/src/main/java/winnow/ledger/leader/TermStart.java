package winnow.ledger.leader;

import java.util.List;
import java.util.Optional;
import winnow.ledger.Founding;
import winnow.ledger.state.LedgerState;
import winnow.model.Ids;
import winnow.model.Lineage;
import winnow.model.Topology;
import winnow.model.codec.Codec;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.SkipIds;
import winnow.model.log.Notice;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.runtime.Loop;

/**
 * The records with which a leader's term begins.
 *
 * @param forced whether they follow a forced recovery
 * @param firstRecord the leader does nothing until it has committed
 */
record TermStart(Lineage.Term term, boolean forced, Sequencer.Appended firstRecord) {

  /** An election takes less. A ledger that is restored from a copy leaves a longer gap in TIDs. */
  private static final long NOTEWORTHY_GAP_MICROS = 5_000_000;

  /** Founds the database if its log is empty. */
  static TermStart append(
      Loop loop, Sequencer sequencer, LedgerState state, Founding founding, boolean mayBeRestored) {
    boolean forced = sequencer.epochAbove() > state.epochAbove();
    var term = new Lineage.Term(loop.random().nextLong(1, Long.MAX_VALUE), state.position());
    // With an import open or nothing founded, the ids begin anew, as in any new cluster.
    boolean givesIds = state.position() > 0 && !state.lastImport().open();
    Optional<SkipIds> skip =
        givesIds && (mayBeRestored || forced)
            ? Optional.of(
                LostIds.skip(
                    state, forced ? sequencer.epochAbove() : 0, loop.wallMicros(), loop.random()))
            : Optional.empty();
    Sequencer.Appended firstRecord =
        state.position() == 0
            ? found(sequencer, founding, term)
            : beginTerm(sequencer, state, term, forced, skip);
    return new TermStart(term, forced, firstRecord);
  }

  /** A new database's first records. They are small, so they commit as one batch. */
  private static Sequencer.Appended found(
      Sequencer sequencer, Founding founding, Lineage.Term term) {
    sequencer.append(new Notice.Genesis(founding.partitions(), founding.graceMs()));
    sequencer.append(
        tid ->
            new LedgerRecord.Placement(
                Topology.unplaced(tid, founding.partitions())
                    .withTerm(term)
                    .withClusterVersion(founding.clusterVersion())));
    sequencer.append(
        new Commit(
            new RequestKey(0, 0, 0), List.of(Write.creating(Ids.ROOT, new long[0], new byte[0]))));
    return sequencer.append(new Notice.NewLeader(term));
  }

  /**
   * A term's first records, which commit as one batch. Their topology also replaces any that nodes
   * took from a part of the log that is lost. It raises a cluster version that is older than the
   * last release's, since no program that needs it can be running.
   */
  private static Sequencer.Appended beginTerm(
      Sequencer sequencer,
      LedgerState state,
      Lineage.Term term,
      boolean forced,
      Optional<SkipIds> skip) {
    long epoch = forced ? startEpoch(sequencer, state) : 0;
    Sequencer.Appended notice = sequencer.append(new Notice.NewLeader(term));
    var gap = new Topology.Gap(term.after(), forced ? epoch : notice.tid(), forced);
    Topology inTerm =
        state
            .topology()
            .withTerm(term)
            .withClusterVersion(Math.max(state.topology().clusterVersion(), Codec.PREVIOUS_SCHEMA));
    Topology next =
        forced || gap.before() - gap.after() > NOTEWORTHY_GAP_MICROS ? inTerm.withGap(gap) : inTerm;
    sequencer.append(tid -> new LedgerRecord.Placement(next.withVersion(tid)));
    skip.ifPresent(sequencer::append);
    OldQuestions.endOfTheGap(state).ifPresent(sequencer::append);
    return notice;
  }

  /** The first record after a forced recovery. It commits in one batch with the pause. */
  private static long startEpoch(Sequencer sequencer, LedgerState state) {
    long above = sequencer.epochAbove();
    long nextId = LostIds.afterForcedRecovery(state.nextId(), above);
    return sequencer.appendAbove(above, _ -> new LedgerRecord.Epoch(above, nextId)).tid();
  }
}
