package winnow.backup.reach;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * The objects that the root does not reach. Bytes are those of their bodies.
 *
 * @param tops the largest, by objects and then bytes
 */
public record Unreached(long objects, long bytes, List<Top> tops) {
  private static final int MAX_TOPS = 10;

  /**
   * An object that no other top leads to, with all below it. Of a cycle, it is the lowest id. What
   * several tops share counts for one of them.
   */
  public record Top(long id, long objects, long bytes) {}

  /**
   * Walks the graph on a thread of its own, and then closes it. Only indexing it, which may fill
   * the disk, is done before this returns.
   *
   * @param ids those of all the graph's objects
   */
  public static CompletableFuture<Unreached> find(ScratchGraph graph, IdSet ids) {
    graph.index();
    IdSet all = ids.copy();
    return CompletableFuture.supplyAsync(
        () -> {
          try (graph) {
            return walk(graph, all);
          }
        },
        Thread.ofPlatform().name("reach").daemon()::start);
  }

  private static Unreached walk(ScratchGraph graph, IdSet unreached) {
    takeFrom(Ids.ROOT, graph, unreached);

    // No start is below an earlier one. So, taken from last to first, those that remain are tops.
    LongArrayList starts = new LongArrayList();
    IdSet unvisited = unreached.copy();
    long bytes = 0;
    for (long id = unvisited.next(0); id >= 0; id = unvisited.next(id)) {
      starts.add(id);
      bytes += takeFrom(id, graph, unvisited).bytes();
    }
    long objects = unreached.size();
    List<Top> tops =
        IntStream.iterate(starts.size() - 1, i -> i >= 0, i -> i - 1)
            .mapToObj(i -> takeFrom(starts.getLong(i), graph, unreached))
            .filter(top -> top.objects() > 0)
            .collect(
                Comparators.greatest(
                    MAX_TOPS,
                    Comparator.comparingLong(Top::objects).thenComparingLong(Top::bytes)));
    return new Unreached(objects, bytes, tops);
  }

  /** Takes all that {@code top} leads to out of {@code left}, and counts it. */
  private static Top takeFrom(long top, ScratchGraph graph, IdSet left) {
    LongArrayList pending = new LongArrayList();
    LongConsumer take =
        id -> {
          if (left.remove(id)) {
            pending.push(id);
          }
        };
    long objects = 0;
    long bytes = 0;
    for (take.accept(top); !pending.isEmpty(); objects++) {
      bytes += graph.visit(pending.popLong(), take);
    }
    return new Top(top, objects, bytes);
  }

  /** A clause, such as "the root reaches every object". */
  public String summary() {
    return objects == 0
        ? "the root reaches every object"
        : "the root does not reach %,d objects with %,d bytes".formatted(objects, bytes);
  }
}
