package winnow.collector.search;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Optional;
import java.util.function.LongConsumer;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Finds the path of a climb along a chain, where {@link PathReranker} would take a round trip for
 * each link. It reads the rows that the climb came to in bulk, and joins them in memory. The gaps
 * that jumps have left are all climbed side by side.
 *
 * <p>An object takes about 50 bytes, so only the judge uses it, of which there is one.
 */
final class BulkPathFinder {
  private static final int NONE = -1;
  private static final int REFERRERS_AN_OBJECT = 4;

  private record HeldPath(LongList ids) implements FoundPath {
    @Override
    public long mostObjects() {
      return ids.size();
    }

    @Override
    public void forEachFromTheTop(LongConsumer action) {
      ids.forEach(action);
    }
  }

  private final SearchContext context;

  // Objects are numbered as they are met, and the lists are by those numbers.
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
  private final LongArrayList ids = new LongArrayList();

  /** The next object on a way down to the start, once one is known. */
  private final IntArrayList below = new IntArrayList();

  /** Where its part of {@link #referrers} begins, once it is read. Each part ends with NONE. */
  private final IntArrayList firstReferrer = new IntArrayList();

  private final IntArrayList referrers = new IntArrayList();

  /** Objects that are read and have a way down, and whose referrers have yet to get theirs. */
  private final IntArrayFIFOQueue front = new IntArrayFIFOQueue();

  private BulkPathFinder(SearchContext context) {
    this.context = context;
  }

  /**
   * In a fiber: the path from the top down to the start. It is empty if the path needs a referrer
   * that a wide row's sketch leaves out. With too many objects, it tries a {@link SampledPath}.
   */
  static Optional<FoundPath> find(SearchContext context, long top, long start, IdSet visited) {
    if (visited.size() <= context.limits().mostShared()) {
      Optional<LongList> held = new BulkPathFinder(context).between(top, start, visited);
      if (held.isPresent()) {
        return held.filter(path -> !path.isEmpty()).map(HeldPath::new);
      }
    }
    return SampledPath.find(context, top, start, visited);
  }

  /** Absent if there are too many objects, and an empty list if there is no path. */
  private Optional<LongList> between(long topId, long startId, IdSet visited) {
    int top = number(topId);
    int start = number(startId);
    below.set(start, start);
    visited.forEach(this::number);
    for (int read = top + 1; below.getInt(top) == NONE; ) {
      if (read == ids.size() || isFull()) {
        return isFull() ? Optional.empty() : Optional.of(LongList.of());
      }
      context.checkStillWanted();
      int end = Math.min(ids.size(), read + context.limits().followRows());
      context.sketch(IdSet.of(ids.subList(read, end).toLongArray())).forEach(this::note);
      read = end;
      climb();
    }
    LongList path = LongArrayList.of(topId);
    for (int at = top; at != start; at = below.getInt(at)) {
      path.add(ids.getLong(below.getInt(at)));
    }
    context.replica().counters().get("paths_found_in_bulk").increment();
    return Optional.of(path);
  }

  private boolean isFull() {
    long most = context.limits().mostShared();
    return ids.size() > most || referrers.size() > REFERRERS_AN_OBJECT * most;
  }

  private void note(SearchCalls.Sketch row) {
    int own = number(row.id());
    firstReferrer.set(own, referrers.size());
    for (long referrer : row.referrers()) {
      if (referrer != Ids.ROOT) {
        referrers.add(number(referrer));
      }
    }
    referrers.add(NONE);
    if (below.getInt(own) != NONE) {
      front.enqueue(own);
    }
  }

  private void climb() {
    while (!front.isEmpty()) {
      int own = front.dequeueInt();
      for (int at = firstReferrer.getInt(own); referrers.getInt(at) != NONE; at++) {
        int referrer = referrers.getInt(at);
        if (below.getInt(referrer) == NONE) {
          below.set(referrer, own);
          if (firstReferrer.getInt(referrer) != NONE) {
            front.enqueue(referrer);
          }
        }
      }
    }
  }

  private int number(long id) {
    return numbers.computeIfAbsent(
        id,
        (long _) -> {
          ids.add(id);
          below.add(NONE);
          firstReferrer.add(NONE);
          return ids.size() - 1;
        });
  }
}
