package winnow.collector.search;

import java.util.List;
import winnow.model.log.CollectorRecord;

/** Where a search puts the new ranks and supports by which it keeps objects. */
public interface RankLog {
  /**
   * In a fiber. Lines become durable in their order, and a sweep's before this returns.
   *
   * @param due the least due TID of the candidates that they may settle
   */
  void submit(SearchContext context, List<CollectorRecord.Lowered> lines, long due);

  /** In a fiber: returns once the index has every line so far. */
  default void flush() {}

  /** A sweep's lines, which change only the trash that is older than its horizon. */
  RankLog OF_SWEEPS =
      (context, lines, due) -> {
        long horizon = context.view().horizon();

        var record =
            new CollectorRecord.Rerank(
                context.view().position(), lines, horizon, Math.clamp(due, 1, horizon + 1));
        context.copies().insistOn(() -> context.replica().cluster().submit(record));
      };
}
