package winnow.ledger.leader.window;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.log.Keeping;
import winnow.model.log.Notice;
import winnow.model.message.LimitCalls;

/**
 * Decides which commits' replaced versions outlast the window. An operator who pauses, or who is
 * asked about a large detach, must still be able to undo it. So a commit that detached something is
 * kept if its window ends while nothing can be reclaimed, or while the collector may yet ask about
 * it, or while the question stands.
 */
public final class VersionKeeper {
  private static final int MOST_NAMED = 8;

  /** Collectors that work report some progress within this time. */
  private static final long STANDSTILL_MS = 3_000;

  /**
   * An outage of the collectors does not suspend erasure, so it keeps versions for only half of the
   * time that erasure may take.
   */
  private static final long LONGEST_OUTAGE_MS = 300_000;

  private final LedgerState state;
  private long analysedMs;

  /** The log's clock when the collectors were last known to be at work. */
  private long workedAtMs;

  VersionKeeper(LedgerState state) {
    this.state = state;
    analysedMs = state.analysed().clockMs();
    workedAtMs = analysedMs;
  }

  /** For the tick that follows the state's last one. */
  Keeping next(long oldestSnapshot) {
    long after = Math.max(1, state.clock().time().detachesKeptAfter());
    noteProgress();
    if (!state.keepsAllOrphans()) {
      long stoodMs = state.clockMs() - workedAtMs;
      long due = stoodMs > STANDSTILL_MS && stoodMs < LONGEST_OUTAGE_MS ? 0 : oldestSnapshot;
      after = Math.max(after, state.sweepTerms().mayBind() ? decidedThrough(due) : due);
    }
    long[] asked = awaited(state).filter(commit -> commit <= oldestSnapshot).toArray();
    return new Keeping(
        after < oldestSnapshot ? after : 0,
        Arrays.stream(asked).max().orElse(0),
        Arrays.stream(asked).map(HashCommon::murmurHash3).sum() & Long.MAX_VALUE);
  }

  private void noteProgress() {
    if (state.analysed().clockMs() > analysedMs) {
      analysedMs = state.analysed().clockMs();
      workedAtMs = state.clockMs();
    }
  }

  /**
   * Any commit through this TID that needs approval has been asked about, before a build or since.
   * A new limit may yet ask about any commit, until it has been reviewed.
   */
  private long decidedThrough(long oldestSnapshot) {
    if (!state.sweepTerms().forgotten().reviewed()) {
      return 0;
    }
    long judged = Math.max(state.judged().through(), state.rebuild().judgedThrough());
    return Math.min(oldestSnapshot, judged);
  }

  /** Whether a commit is kept for its question. */
  public static LongPredicate asked(LedgerState state) {
    return IdSet.of(awaited(state).toArray())::contains;
  }

  /**
   * For a commit that is kept. A question may come too late if a new limit or a second index asks
   * it.
   */
  public static boolean wasNeverLetGo(LedgerState state, long commit) {
    boolean askedLate =
        state.sweepTerms().limitSetAt() > commit || state.rebuild().judgedThrough() >= commit;
    return state.clock().time().keeping().keepsDetachesAt(commit)
        || (!askedLate && asked(state).test(commit));
  }

  /** For the status. */
  public static List<String> describe(LedgerState state) {
    Notice.Tick time = state.clock().time();
    List<String> which = new ArrayList<>();
    if (time.keeping().after() != 0) {
      which.add("every detach after TID " + time.keeping().after());
    }
    long oldGarbage = state.sweepTerms().forgotten().through();
    long[] asked =
        awaited(state)
            .filter(commit -> commit <= time.oldestSnapshot() && commit != oldGarbage)
            .toArray();
    Arrays.stream(asked).limit(MOST_NAMED).forEach(commit -> which.add("commit " + commit));
    if (asked.length > MOST_NAMED) {
      which.add((asked.length - MOST_NAMED) + " more");
    }
    return which.isEmpty()
        ? List.of()
        : List.of(
            "replaced versions are kept past their window, and not erased, so that undo works for "
                + String.join(", ", which));
  }

  /** The orphans of an approved commit still wait for a pause. */
  private static LongStream awaited(LedgerState state) {
    LimitCalls.Terms terms = state.sweepTerms();
    return (state.keepsAllOrphans() ? terms.questions() : terms.standing())
        .stream().mapToLong(LimitCalls.Question::commit);
  }
}
