package winnow.collector.judge;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.search.RankLog;
import winnow.collector.search.SearchContext;
import winnow.model.log.CollectorRecord;

/**
 * Logs the new ranks of one attempt at a large commit, in order. A few lines wait for more, since a
 * record costs more than climbing their paths again.
 *
 * <p>Meanwhile a search reads the old ranks. That is harmless: a search only lowers ranks, so a
 * support that looked low enough is low enough. No search runs while raises wait.
 */
final class LineLog implements RankLog {
  private static final int PARTS_OF_A_RECORD = 16;

  /** Every copy hears of each record, and there may be millions of raises. */
  private static final int RECORDS_OF_RAISES_AS_ONE = 4;

  private final Verdicts verdicts;
  private final int recordIds;
  private final long attempt;
  private final List<CollectorRecord.Lowered> waiting = new ArrayList<>();
  private boolean raises;
  private long logged;

  LineLog(Verdicts verdicts, long attempt, int recordIds) {
    this.recordIds = recordIds;
    this.verdicts = verdicts;
    this.attempt = attempt;
  }

  long logged() {
    return logged;
  }

  /** Those that are logged, and those that wait. */
  long found() {
    return logged + waiting.size();
  }

  @Override
  public void submit(SearchContext context, List<CollectorRecord.Lowered> lines, long due) {
    waiting.addAll(lines);
    if (waiting.size() >= recordIds / PARTS_OF_A_RECORD) {
      flush();
    }
  }

  /** In a fiber, between two calls of {@link #flush}. These lines go into one record. */
  void raise(List<CollectorRecord.Lowered> lines) {
    raises = true;
    waiting.addAll(lines);
    if (waiting.size() >= RECORDS_OF_RAISES_AS_ONE * recordIds) {
      send();
    }
  }

  /** In a fiber: returns once this copy has applied every line. */
  @Override
  public void flush() {
    send();
    verdicts.awaitRaises();
    raises = false;
  }

  private void send() {
    if (!waiting.isEmpty()) {
      if (raises) {
        verdicts.sendRaises(attempt, List.copyOf(waiting));
      } else {
        verdicts.addLines(attempt, List.copyOf(waiting));
      }
      logged += waiting.size();
      waiting.clear();
    }
  }
}
