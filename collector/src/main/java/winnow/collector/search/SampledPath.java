package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.chain.Joiner;
import winnow.runtime.Unavailable;

/**
 * The path of one of the judge's climbs that is too long for {@link BulkPathFinder} to hold.
 *
 * <p>It climbs from a sample of the visited objects, side by side, each as far as the next samples.
 * Of each such piece it keeps only the ends, which tell what samples lie on the path. The pieces
 * between those are read again when they are needed, as many at a time as fit in memory.
 */
final class SampledPath implements FoundPath {
  /** A sample takes as much memory as two objects of a climb, and more samples may turn up. */
  private static final int OBJECTS_A_SAMPLE = 4;

  /** A climb that goes so many times the distance between samples has ways around them. */
  private static final int LONGEST_PIECE = 32;

  /** How often it goes on from samples that the climb did not visit. */
  private static final int MOST_EXTENSIONS = 64;

  /** What is kept of a climb from one sample: the samples that it met, and its size. */
  private record Piece(long[] ends, int objects) {
    /** A second climb may meet less, since reclaimed referrers are released meanwhile. */
    boolean covers(Climb again) {
      return again.below.size() <= objects
          && IdSet.of(again.ends.toLongArray()).without(IdSet.of(ends)).isEmpty();
    }
  }

  /** A breadth-first walk up, which can tell a shortest way back. */
  private static final class Climb {
    final long from;
    final Long2LongOpenHashMap below = new Long2LongOpenHashMap();
    final LongList ends = new LongArrayList();
    LongList front;
    long depth;

    Climb(long from) {
      this.from = from;
      below.put(from, from);
      front = LongList.of(from);
    }

    void step(LongFunction<long[]> above, LongPredicate isEnd) {
      LongList next = new LongArrayList();
      for (long id : front.toLongArray()) {
        for (long referrer : above.apply(id)) {
          if (referrer != Ids.ROOT && !below.containsKey(referrer)) {
            below.put(referrer, id);
            (isEnd.test(referrer) ? ends : next).add(referrer);
          }
        }
      }
      front = next;
      depth++;
    }

    boolean isDone() {
      return front.isEmpty();
    }

    /** It includes both ends. */
    LongList wayDownFrom(long end) {
      LongList way = LongArrayList.of(end);
      for (long at = end; at != from; at = below.get(at)) {
        way.add(below.get(at));
      }
      return way;
    }
  }

  private final SearchContext context;
  private final long top;
  private final long mostHeld;
  private final Long2ObjectOpenHashMap<Piece> pieces = new Long2ObjectOpenHashMap<>();

  /** A wide row's sketch lists only some referrers, and may list others when it is read again. */
  private final Long2ObjectOpenHashMap<long[]> wideRows = new Long2ObjectOpenHashMap<>();

  /** How many ids the pieces and the wide rows list. */
  private long listed;

  private int every;

  /** The samples on the path, from the top down. */
  private LongList samples = LongList.of();

  private SampledPath(SearchContext context, long top) {
    this.context = context;
    this.top = top;
    mostHeld = context.limits().mostShared();
    every = context.limits().spreading().sampleEvery();
  }

  /**
   * In a fiber. It is empty if the samples do not cut the graph into small pieces, or if the path
   * needs a referrer that a wide row's sketch leaves out.
   */
  static Optional<FoundPath> find(SearchContext context, long top, long start, IdSet visited) {
    SampledPath path = new SampledPath(context, top);
    if (top == start || !path.join(start, visited)) {
      return Optional.empty();
    }
    context.replica().counters().get("paths_found_by_samples").increment();
    return Optional.of(path);
  }

  @Override
  public long mostObjects() {
    return 1 + samples.longStream().skip(1).map(id -> pieces.get(id).objects()).sum();
  }

  @Override
  public void forEachFromTheTop(LongConsumer action) {
    action.accept(top);
    for (int next = 1; next < samples.size(); ) {
      for (Climb climb : readAgain(samples.subList(next, samples.size()))) {
        long above = samples.getLong(next++ - 1);
        if (!climb.ends.contains(above) || !pieces.get(climb.from).covers(climb)) {
          throw new Unavailable("the way up from object " + climb.from + " has changed");
        }
        climb.wayDownFrom(above).longStream().skip(1).forEachOrdered(action);
      }
    }
  }

  private boolean join(long start, IdSet visited) {
    IdSet unread = sample(visited);
    unread.add(start);
    for (int i = 0; i < MOST_EXTENSIONS && samples.isEmpty(); i++) {
      unread.remove(top);
      if (unread.isEmpty() || pieces.size() + unread.size() > mostHeld / 2 || !read(unread)) {
        return false;
      }
      samples = samplesDownTo(start, unread);
    }
    return !samples.isEmpty();
  }

  /** Makes the samples as sparse as they must be to fit. */
  private IdSet sample(IdSet visited) {
    for (IdSet ids = visited; ; every *= 2) {
      IdSet fewer = new IdSet();
      ids.forEach(
          id -> {
            if (Joiner.isSample(id, every)) {
              fewer.add(id);
            }
          });
      if (fewer.size() <= mostHeld / OBJECTS_A_SAMPLE) {
        return fewer;
      }
      ids = fewer;
    }
  }

  /**
   * A way with the fewest pieces, of which no two can share an object. If there is none yet, it
   * adds the samples that it needs to the unread.
   */
  private LongList samplesDownTo(long start, IdSet unread) {
    Climb climb = new Climb(start);
    while (!climb.isDone()) {
      climb.step(id -> pieces.get(id).ends(), id -> !pieces.containsKey(id));
    }
    climb.ends.forEach(unread::add);
    return climb.ends.contains(top) ? climb.wayDownFrom(top) : LongList.of();
  }

  /**
   * Empties the set. When its memory is full, it puts half of the climbs back. Returns false if
   * even one piece is too large.
   */
  private boolean read(IdSet unread) {
    int atOnce = (int) Math.max(1, mostHeld / 2 / every);
    List<Climb> climbs = new ArrayList<>();
    while (!(unread.isEmpty() && climbs.isEmpty())) {
      if (climbs.size() < atOnce) {
        unread.take(atOnce - climbs.size()).forEach(id -> climbs.add(new Climb(id)));
      }
      if (!step(climbs)) {
        atOnce = climbs.size() / 2;
        while (climbs.size() > atOnce) {
          unread.add(climbs.removeLast().from);
        }
      }
      if (atOnce == 0 || listed > mostHeld || climbs.stream().anyMatch(this::isTooLarge)) {
        return false;
      }
      climbs.stream().filter(Climb::isDone).forEach(this::keepEnds);
      climbs.removeIf(Climb::isDone);
    }
    return true;
  }

  /** Each piece that is kept must fit when it is read again, where it is too late to give up. */
  private boolean isTooLarge(Climb climb) {
    return climb.below.size() > mostHeld
        || climb.front.size() > context.limits().followRows()
        || climb.depth / every > LONGEST_PIECE;
  }

  private void keepEnds(Climb climb) {
    pieces.put(climb.from, new Piece(climb.ends.toLongArray(), climb.below.size()));
    listed += climb.ends.size();
  }

  /** The pieces of the first few of these samples. */
  private List<Climb> readAgain(LongList rest) {
    List<Climb> climbs = new ArrayList<>();
    for (long held = 0; climbs.size() < rest.size(); ) {
      long id = rest.getLong(climbs.size());
      held += pieces.get(id).objects();
      if (held > mostHeld) {
        break;
      }
      climbs.add(new Climb(id));
    }
    while (!climbs.stream().allMatch(Climb::isDone)) {
      if (!step(climbs)) {
        throw new Unavailable("the way up to object " + top + " has grown");
      }
    }
    return climbs;
  }

  /** One round trip. Returns false if the climbs then hold too much. */
  private boolean step(List<Climb> climbs) {
    context.checkStillWanted();
    LongList asked = new LongArrayList();
    int going = 0;
    while (going < climbs.size() && asked.size() < context.limits().followRows()) {
      asked.addAll(climbs.get(going++).front);
    }
    Long2ObjectOpenHashMap<long[]> referrers = new Long2ObjectOpenHashMap<>();
    context
        .sketch(IdSet.of(asked.toLongArray()))
        .forEach(it -> referrers.put(it.id(), referrersOf(it)));
    long held = climbs.stream().mapToLong(climb -> climb.below.size()).sum();
    for (Climb climb : climbs.subList(0, going)) {
      held -= climb.below.size();
      climb.step(referrers::get, id -> id == top || Joiner.isSample(id, every));
      held += climb.below.size();
      if (held > mostHeld) {
        return false;
      }
    }
    return true;
  }

  private long[] referrersOf(SearchCalls.Sketch row) {
    if (!row.allReferrers() && !wideRows.containsKey(row.id())) {
      wideRows.put(row.id(), row.referrers());
      listed += row.referrers().length;
    }
    return wideRows.getOrDefault(row.id(), row.referrers());
  }
}
