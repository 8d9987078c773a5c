package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LedgerRecord.Hold;
import winnow.model.log.Notice;
import winnow.model.message.Status;

/** The holds and pauses that keep objects from being reclaimed. */
final class HoldsAndPauses {
  /** The id of a pause of 0.1.0, which kept one reason and no TID. */
  private static final long OLD_PAUSE = 1;

  private final List<Status.Pause> pauses;
  private final Map<String, Hold> holds = new TreeMap<>();

  HoldsAndPauses(SavedState saved) {
    saved.holds().forEach(this::apply);
    pauses = new ArrayList<>(saved.pauses());
    if (!saved.reasonOfOldPause().isEmpty()) {
      pauses.add(new Status.Pause(OLD_PAUSE, saved.reasonOfOldPause()));
    }
  }

  void apply(Hold hold) {
    holds.put(hold.name(), hold);
  }

  void apply(LedgerRecord.ReleaseHold release) {
    holds.remove(release.name());
  }

  void apply(long tid, Notice.Pause pause) {
    if (!pause.separate()) {
      pauses.clear();
    }
    pauses.add(new Status.Pause(pause.separate() ? tid : OLD_PAUSE, pause.reason()));
  }

  void apply(LedgerRecord.EndPause end) {
    pauses.removeIf(pause -> pause.id() == end.id());
  }

  void endAllPauses() {
    pauses.clear();
  }

  void expireHolds(long clockMs) {
    holds.values().removeIf(hold -> hold.untilMs() <= clockMs);
  }

  boolean someHoldStopsAll() {
    return holds.values().stream().anyMatch(hold -> !hold.fromTid());
  }

  List<Hold> holds() {
    return List.copyOf(holds.values());
  }

  List<Status.Pause> pauses() {
    return List.copyOf(pauses);
  }
}
