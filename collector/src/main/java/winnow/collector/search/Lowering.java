package winnow.collector.search;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;

/** The new ranks and supports by which a sweep keeps its candidates, on their way to the index. */
final class Lowering {
  private final SearchContext context;
  private final List<CollectorRecord.Lowered> lines = new ArrayList<>();
  private long leastDue = Long.MAX_VALUE;

  Lowering(SearchContext context) {
    this.context = context;
  }

  /**
   * Notes the due TID of a candidate on a path. If the path has been cut meanwhile, its lines queue
   * another object in its place, and the reclaim lag must count from this until they have.
   */
  void standsFor(long due) {
    leastDue = Math.min(leastDue, due);
  }

  /** Paths must come from the top down. The last object of one may keep its rank. */
  void lower(long id, Rank rank, long support) {
    lines.add(new CollectorRecord.Lowered(id, rank, support));
  }

  /**
   * In a fiber. Each record is durable before the next is sent, or a crash could leave an object
   * below its only referrer. The candidates may be settled once this has returned.
   */
  void send() {
    for (var some : Lists.partition(lines, context.limits().paging().recordIds())) {
      context.ranks().submit(context, List.copyOf(some), leastDue);
      context.replica().counters().get("ranks_lowered").add(some.size());
    }
    lines.clear();
  }
}
