package winnow.ledger.leader;

import java.util.List;
import java.util.Optional;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.LimitCalls;

/**
 * Protects the detaches that have awaited approval since before cluster version 5. The ledger has
 * no record of their orphans, so a rebuilt index may count those for another commit. Reclaiming is
 * then paused, and every new leader pauses it again for as long as such a question stands.
 */
final class OldQuestions {
  private OldQuestions() {}

  /** The record by which the history of marks does without the older commits, if it lacks any. */
  static Optional<LedgerRecord.CopiedMarks> endOfTheGap(LedgerState state) {
    return state.marks().gap().through() == 0
        ? Optional.empty()
        : Optional.of(new LedgerRecord.CopiedMarks(state.position(), List.of()));
  }

  /** The pause that the present index needs. */
  static Optional<Notice.Pause> pauseFor(LedgerState state) {
    return pauseFor(state, Math.max(state.index().builtAt(), state.rebuild().marker()));
  }

  /** The pause that an index needs if it is built at this TID. */
  static Optional<Notice.Pause> pauseFor(LedgerState state, long builtAt) {
    LimitCalls.Terms terms = state.sweepTerms();
    long[] commits =
        terms.standing().stream()
            .mapToLong(LimitCalls.Question::commit)
            .filter(it -> it <= builtAt && (terms.recordedFrom() == 0 || it < terms.recordedFrom()))
            .toArray();
    String reason =
        "the sweeps "
            + IdSet.of(commits)
            + " have awaited approval since before an upgrade, and the rebuilt index cannot tell"
            + " which orphans are theirs. Undo or approve them before you resume";
    return commits.length == 0 ? Optional.empty() : Optional.of(new Notice.Pause(reason));
  }
}
