package winnow.ledger.leader;

import java.util.random.RandomGenerator;
import winnow.ledger.state.LedgerState;
import winnow.model.IdLine;
import winnow.model.Ids;
import winnow.model.log.LedgerRecord.SkipIds;

/** The {@link IdLine} skip of a ledger whose log may be an old copy. */
final class LostIds {
  private LostIds() {}

  /** {@code epochAbove} is 0 unless the term begins with a forced recovery. */
  static SkipIds skip(LedgerState state, long epochAbove, long wallMicros, RandomGenerator random) {
    long from = epochAbove == 0 ? state.nextId() : afterForcedRecovery(state.nextId(), epochAbove);
    long onTheLine = state.idLine().skipFrom(state.nextId(), state.position(), wallMicros, random);
    return new SkipIds(from + onTheLine - state.nextId(), Math.max(wallMicros, state.position()));
  }

  /** Earlier releases jumped by this alone. A TID is above the ids of their lost epochs too. */
  static long afterForcedRecovery(long nextId, long epochAbove) {
    return Math.max(nextId + Ids.LOST, epochAbove);
  }
}
