package winnow.ledger.leader.reclaim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import winnow.ledger.leader.Sequencer;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.Status;

/** The pauses that stand once all that has been appended commits. Each is ended by itself. */
public final class Pauses {
  private final Sequencer sequencer;
  private final List<Status.Pause> standing;
  private final Runnable onPause;

  /** {@code onPause} runs just before a pause is appended. */
  Pauses(Sequencer sequencer, List<Status.Pause> committed, Runnable onPause) {
    this.sequencer = sequencer;
    this.standing = new ArrayList<>(committed);
    this.onPause = onPause;
  }

  public List<Status.Pause> standing() {
    return Collections.unmodifiableList(standing);
  }

  public Sequencer.Appended add(String reason) {
    onPause.run();
    Sequencer.Appended appended = sequencer.append(new Notice.Pause(reason));
    standing.add(new Status.Pause(appended.tid(), reason));
    return appended;
  }

  /** For the system's own pauses, whose requests may be repeated. */
  Sequencer.Appended addOnce(String reason) {
    return standing.stream().anyMatch(pause -> pause.reason().equals(reason))
        ? sequencer.barrier()
        : add(reason);
  }

  public Sequencer.Appended end(Status.Pause pause) {
    standing.remove(pause);
    return sequencer.append(
        standing.isEmpty() ? new Notice.Resume() : new LedgerRecord.EndPause(pause.id()));
  }
}
