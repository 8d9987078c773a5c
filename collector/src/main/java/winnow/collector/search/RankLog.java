package winnow.collector.search;

import java.util.List;
import winnow.model.log.CollectorRecord;

/** Where a search puts the new ranks and supports by which it keeps objects. */
public interface RankLog {
  /** In a fiber. Lines become durable in their order, and a sweep's before this returns. */
  void submit(SearchContext context, List<CollectorRecord.Lowered> lines);

  /** A sweep's lines, which change only the trash that is older than its horizon. */
  RankLog OF_SWEEPS =
      (context, lines) -> {
        var record =
            new CollectorRecord.Rerank(context.view().position(), lines, context.view().horizon());
        context.copies().insistOn(() -> context.replica().cluster().submit(record));
      };
}
