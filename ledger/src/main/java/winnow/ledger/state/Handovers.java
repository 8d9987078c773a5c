package winnow.ledger.state;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.gate.OpenSets;
import winnow.model.log.CollectorRecord;
import winnow.model.log.FloorHistory;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;

/**
 * Overdue work on its way through the log, from one index partition to another. The sender may have
 * reported it as done before the receiver has heard of it, so the ledger counts it meanwhile.
 *
 * <p>It is not saved. A report from before what it remembers proves nothing.
 */
public final class Handovers {
  private final FloorHistory floors = new FloorHistory();

  /** When the work of each record fell due. One that an older one follows is left out. */
  private final NavigableMap<Long, Long> dueMsByTid = new TreeMap<>();

  private long forgottenThrough;

  Handovers(long position) {
    forgottenThrough = position;
  }

  /** When the oldest work that was handed on after this position fell due. */
  public long oldestMsAfter(long position) {
    if (position < forgottenThrough) {
      return 0;
    }
    Map.Entry<Long, Long> oldest = dueMsByTid.higherEntry(position);
    return oldest == null ? Long.MAX_VALUE : oldest.getValue();
  }

  /** Must see each record before the open sets do. */
  void apply(long tid, LogRecord record, OpenSets sets) {
    switch (record) {
      case Notice.Tick tick -> floors.tick(tick);
      case SweepRecord.Execute execute ->
          sets.find(execute.sweep()).ifPresent(set -> add(tid, set.due()));
      case CollectorRecord.Release release when release.releasesAny() -> add(tid, release.due());
      case CollectorRecord.Rerank rerank -> add(tid, rerank.due());
      case LedgerRecord.Rebuilt _ -> add(tid, 0); // The age of old garbage is not known.
      case LedgerRecord.Analysed analysed -> {
        forgottenThrough = Math.max(forgottenThrough, analysed.position());
        dueMsByTid.headMap(forgottenThrough, true).clear();
      }
      default -> {}
    }
  }

  private void add(long tid, long due) {
    long dueMs = floors.dueMs(due);
    while (!dueMsByTid.isEmpty() && dueMsByTid.lastEntry().getValue() >= dueMs) {
      dueMsByTid.pollLastEntry();
    }
    dueMsByTid.put(tid, dueMs);
  }
}
