package winnow.ledger.leader.window;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Optional;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.Questions;
import winnow.model.log.Keeping;
import winnow.model.log.Notice;

/**
 * Moves the floor after which stores keep what dropping commits replaced, so that a detach can be
 * undone while its orphans wait.
 *
 * <p>It passes a commit once the window has, and the collectors have swept what fell due with it.
 * It stands still while nothing can be reclaimed. It stops before a commit that awaits approval, or
 * that may yet have to.
 */
public final class PruningFloor {
  /**
   * Collectors that are down or late do not suspend erasure, so the floor waits for them for only
   * half of the time that erasure may take.
   */
  private static final long LONGEST_WAIT_MS = 300_000;

  private static final long MOST_UNSWEPT = LONGEST_WAIT_MS / Timekeeper.TICK_MS;
  private static final long NOTEWORTHY_WAIT_MS = 10_000;

  /** The windows through a commit had ended when the log's clock read {@code atMs}. */
  private record Ended(long commit, long atMs) {}

  private final LedgerState state;

  /** Oldest first. In a long pause, the last stands for all that did not fit. */
  private final ArrayDeque<Ended> unswept = new ArrayDeque<>();

  /** Those that ended before this term have waited since the collectors were last on time. */
  private final Ended inherited;

  private final long inheritedSinceMs;

  /** The collectors have swept the commits through this one, or have had their time. */
  private long swept;

  /** When the floor last stood still for an operator. */
  private long stoppedAtMs;

  PruningFloor(LedgerState state) {
    this.state = state;
    inherited = new Ended(state.clock().time().oldestSnapshot(), state.clockMs());
    inheritedSinceMs = state.analysed().settledMs();
    unswept.add(inherited);
  }

  /** For the tick that follows the state's last one. */
  Keeping next(Notice.Tick tick) {
    if (state.lastImport().isStandby()) {
      // Nothing can be undone there.
      return Keeping.NOTHING;
    }
    long due = tick.oldestSnapshot();
    Questions questions = state.questions();
    long beforeQuestions = questions.firstStanding() - 1;
    boolean stands = state.keepsAllOrphans();
    long after = Math.max(1, state.clock().time().detachesKeptAfter());
    if (stands || after >= beforeQuestions) {
      stoppedAtMs = tick.clockMs();
    }
    follow(tick, beforeQuestions);
    if (!stands) {
      after = Math.max(after, Longs.min(swept, beforeQuestions, decidedThrough(state)));
    }
    // The orphans of an approved commit still wait for a pause.
    long asked = stands ? questions.lastThrough(after) : questions.lastStandingThrough(after);
    return new Keeping(after < due ? after : 0, asked, asked);
  }

  private void follow(Notice.Tick tick, long beforeQuestions) {
    if (tick.oldestSnapshot() > (unswept.isEmpty() ? swept : unswept.getLast().commit())) {
      if (unswept.size() == MOST_UNSWEPT) {
        unswept.removeLast();
      }
      unswept.add(new Ended(tick.oldestSnapshot(), tick.clockMs()));
    }
    while (!unswept.isEmpty() && hasWaited(unswept.getFirst(), tick.clockMs())) {
      if (unswept.getFirst().commit() > beforeQuestions) {
        swept = Math.max(swept, beforeQuestions);
        return;
      }
      swept = unswept.remove().commit();
    }
  }

  private boolean hasWaited(Ended ended, long nowMs) {
    long sinceMs = Math.max(stoppedAtMs, ended.equals(inherited) ? inheritedSinceMs : ended.atMs());
    return state.analysed().settledMs() > ended.atMs() || nowMs - sinceMs >= LONGEST_WAIT_MS;
  }

  /**
   * Any commit through this TID that needs approval has been asked about, before a build or since.
   * A new limit may yet ask about any commit, until it has been reviewed.
   */
  private static long decidedThrough(LedgerState state) {
    if (!state.questions().mayBind()) {
      return Long.MAX_VALUE;
    }
    return state.questions().forgotten().reviewed()
        ? Math.max(state.judged().through(), state.rebuild().judgedThrough())
        : 0;
  }

  /**
   * For a commit that is kept. A question may come too late if a new limit or a second index asks
   * it.
   */
  public static boolean wasNeverLetGo(LedgerState state, long commit) {
    Questions questions = state.questions();
    boolean askedLate =
        questions.limitSetAt() > commit || state.rebuild().judgedThrough() >= commit;
    return state.clock().time().keeping().keepsDetachesAt(commit)
        || (!askedLate && questions.lastThrough(commit) == commit);
  }

  /** For the status: what keeps the floor behind the window, unless that is only for a moment. */
  public static Optional<String> describe(LedgerState state) {
    Notice.Tick time = state.clock().time();
    long asked = state.questions().firstStanding();
    String until;
    if (time.pruningFloor() >= time.oldestSnapshot()) {
      return Optional.empty();
    } else if (state.keepsAllOrphans()) {
      boolean onlyTheWindow =
          state.pauses().isEmpty() && !state.held() && !state.rebuild().wanted();
      until = onlyTheWindow ? "the longer window has passed" : "reclaiming goes on";
    } else if (asked <= time.oldestSnapshot()) {
      until = "sweep " + asked + " is approved or undone";
    } else if (state.clock().sinceMs(state.analysed().settledMs()) <= NOTEWORTHY_WAIT_MS) {
      return Optional.empty();
    } else if (decidedThrough(state) <= time.detachesKeptAfter()) {
      until = "the collectors have compared those detaches with the sweep limit";
    } else {
      until = "the collectors have caught up, or for " + LONGEST_WAIT_MS / 60_000 + " minutes";
    }
    return Optional.of(
        "replaced versions are kept past their window, and not erased, so that undo works for"
            + " every detach after TID "
            + time.detachesKeptAfter()
            + ". That lasts until "
            + until);
  }
}
