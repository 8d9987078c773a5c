package winnow.collector.search;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;

/** The new ranks and supports by which a sweep keeps its candidates, on their way to the index. */
final class Lowering {
  /** Evenly spaced ranks for a path. Its top has depth 1. */
  record Slots(Rank base, long step) {
    /** How far below the ceiling a path goes whose top has no lasting support. */
    private static final long FREE_FALL = 1L << 62;

    /** Asking for the square of its length makes it rare that a later path finds no room. */
    static boolean fit(long count, Rank anchor, Rank ceiling) {
      return ceiling.above(anchor) > count * count;
    }

    /**
     * Just above the anchor, and as far apart as the longest path that would {@link #fit}. That
     * leaves room both for paths that hang from this one and for those that come in between.
     */
    static Slots above(Rank anchor, Rank ceiling) {
      Rank base =
          anchor.equals(Rank.BOTTOM) ? new Rank(Math.min(ceiling.major(), 0) - 1, 0) : anchor;
      long room = ceiling.above(base);
      return new Slots(
          base, room == Long.MAX_VALUE ? Rank.GAP : LongMath.sqrt(room - 1, RoundingMode.DOWN));
    }

    /**
     * For a path whose top will soon need another support, and so should pass few other objects.
     */
    static Slots below(Rank ceiling) {
      return above(ceiling.plus(-FREE_FALL), ceiling);
    }

    Rank at(long depth) {
      return base.plus(depth * step);
    }
  }

  private final SearchContext context;
  private final List<CollectorRecord.Lowered> lines = new ArrayList<>();
  private final Map<Integer, List<SearchCalls.Supported>> supported = new TreeMap<>();

  Lowering(SearchContext context) {
    this.context = context;
  }

  /** Paths must come from the top down. */
  void lower(long id, Rank rank, long support) {
    lines.add(new CollectorRecord.Lowered(id, rank, support));
  }

  /** For an object whose referrer ranks below it, or will. */
  void support(long id, Rank rank, long referrer) {
    supported
        .computeIfAbsent(Ids.partition(id, context.replica().partitions()), _ -> new ArrayList<>())
        .add(new SearchCalls.Supported(id, rank, referrer));
  }

  /**
   * In a fiber. Each record is durable before the next is sent, or a crash could leave an object
   * below its only referrer. The candidates may be settled once this has returned.
   */
  void send() {
    long position = context.view().position();
    for (var some : Lists.partition(lines, context.limits().paging().recordIds())) {
      context
          .replica()
          .cluster()
          .submit(
              new CollectorRecord.Rerank(position, List.copyOf(some), context.view().horizon()));
      context.replica().counters().get("ranks_lowered").add(some.size());
    }
    lines.clear();
    supported.forEach(
        (to, objects) ->
            context
                .copies()
                .ask(new SearchCalls.NoteSupports(to, position, objects), context.view()));
    supported.clear();
  }
}
