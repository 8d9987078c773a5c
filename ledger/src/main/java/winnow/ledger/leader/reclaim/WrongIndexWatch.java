package winnow.ledger.leader.reclaim;

import java.util.Optional;
import java.util.regex.Pattern;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.state.IndexStanding;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.Rebuild;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.IndexFault;
import winnow.model.log.Notice;

/**
 * Pauses reclaiming when the index is found to be wrong, and has it built again. One of an earlier
 * release is built again too, with no pause.
 */
public final class WrongIndexWatch {
  /**
   * Release 0.1.0 kept nothing of a wrong index but these words among its last audit's findings.
   */
  private static final Pattern MISMATCHES = Pattern.compile("\\b[1-9][0-9]* index mismatches");

  private final Sequencer sequencer;
  private final LedgerState state;
  private final OpenSweeps sweeps;

  /** The TID of the last pause for a fault, which the state may not show yet. */
  private long pausedAt;

  /** Made with the term's first record, so that no sweep comes before a fault that 0.1.0 found. */
  public WrongIndexWatch(Sequencer sequencer, LedgerState state, OpenSweeps sweeps) {
    this.sequencer = sequencer;
    this.state = state;
    this.sweeps = sweeps;
    String findings = state.lastAudit().findings();
    if (state.index().fault().seenAt() == 0 && MISMATCHES.matcher(findings).find()) {
      sequencer.append(new IndexFault(state.position(), "the last audit found " + findings, false));
    }
  }

  /** Why reclaiming may not be resumed, if the index is known to be wrong. */
  public static Optional<String> objectionToResuming(LedgerState state) {
    IndexStanding index = state.index();
    if (!index.isWrong()) {
      return Optional.empty();
    }
    String remedy =
        index.fault().storesFirst() && !state.rebuild().wanted()
            ? "Mend what the audit found in the stores and audit again, and the index is built anew"
            : "It is being built again; resume once the status is healthy";
    return Optional.of("the index is wrong: " + index.fault().reason() + ". " + remedy);
  }

  /** The fault, for as long as the index is wrong or the pause for it stands; otherwise empty. */
  public static String describe(LedgerState state) {
    String reason = state.index().fault().reason();
    boolean paused = state.pauses().stream().anyMatch(pause -> pause.reason().equals(reason));
    return state.index().isWrong() || paused ? reason : "";
  }

  /**
   * A fault that many copies see pauses reclaiming once. One in an index that is still being built
   * has done no harm, and needs no pause unless the stores are to blame.
   */
  public Sequencer.Appended report(IndexFault fault) {
    boolean news = !state.index().isWrong() && fault.seenAt() > state.index().builtAt();
    Rebuild build = state.rebuild();
    boolean inABuild =
        build.attempt() != 0 && !build.isPartial() && fault.seenAt() > build.attempt();
    Sequencer.Appended appended = sequencer.append(fault);
    if (fault.storesFirst() || (news && !inABuild && state.position() >= pausedAt)) {
      appended = sweeps.pause(new Notice.Pause(fault.reason()));
      pausedAt = appended.tid();
    }
    return appended;
  }

  /** In a fiber. */
  public void check() {
    IndexFault fault = state.index().fault();
    boolean mayHelp = !fault.storesFirst() || state.lastAudit().findings().isEmpty();
    if (state.rebuild().wanted() || state.lastImport().open()) {
      return;
    }
    if (state.index().isWrong() && mayHelp) {
      sequencer.append(new LedgerRecord.WantRebuild(fault.reason())).await();
    } else if (!state.index().isJudged()) {
      sequencer.append(new LedgerRecord.WantRebuild("an earlier release wrote it")).await();
    }
  }
}
