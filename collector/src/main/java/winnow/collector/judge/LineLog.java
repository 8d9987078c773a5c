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
 * <p>Meanwhile a search reads the old ranks. That is harmless: in an attempt ranks only fall, so a
 * support that looked low enough is low enough.
 */
final class LineLog implements RankLog {
  private static final int PARTS_OF_A_RECORD = 16;

  private final Verdicts verdicts;
  private final long attempt;
  private final List<CollectorRecord.Lowered> waiting = new ArrayList<>();
  private long logged;

  LineLog(Verdicts verdicts, long attempt) {
    this.verdicts = verdicts;
    this.attempt = attempt;
  }

  long logged() {
    return logged;
  }

  @Override
  public void submit(SearchContext context, List<CollectorRecord.Lowered> lines, long due) {
    waiting.addAll(lines);
    if (waiting.size() >= context.limits().paging().recordIds() / PARTS_OF_A_RECORD) {
      flush();
    }
  }

  /** In a fiber: returns once this copy has applied every line. */
  void flush() {
    if (!waiting.isEmpty()) {
      verdicts.addLines(attempt, List.copyOf(waiting));
      logged += waiting.size();
      waiting.clear();
    }
  }
}
