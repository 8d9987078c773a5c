package winnow.replica.chain;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.replica.Slices;
import winnow.runtime.Promise;

/**
 * Finds out which of a sample of the objects reach which others. Walks go out from all the samples
 * in step, and each notes the samples that it meets. They follow whatever links the {@link Graph}
 * gives them: references, or referrers. A flood that comes to a sample may then go on from all that
 * those lead to, by a {@link Route}.
 */
public final class Shortcuts {
  /** The partitions, which may leave out whatever the flood would not pass. Neither call waits. */
  public interface Graph {
    /** Lists one slice of the {@link Joiner#isSample samples} that have links. */
    Promise<Samples> samples(int partition, long from, int every);

    Promise<Links> links(int partition, IdSet ids);
  }

  /** {@code next} is the {@code from} of the next request, or {@link Slices#END}. */
  public record Samples(IdSet ids, long next) {}

  /** Only the objects that have links. */
  public record Links(List<Linked> objects) {}

  public record Linked(long id, long[] links) {
    /** An object with more links is worth a round trip of its own. */
    private static final int MOST_LINKS = 64;

    /** Of many links it keeps the first ones and the last, where a chain is likely to go on. */
    public static Linked withSomeOf(long id, long[] links) {
      long[] some = Arrays.copyOf(links, Math.min(links.length, MOST_LINKS));
      some[some.length - 1] = links[links.length - 1];
      return new Linked(id, some);
    }
  }

  /** One flood's way over the shortcuts, those that are still to be found included. */
  public final class Route {
    private final Joiner joiner = new Joiner(MOST_PIECES);
    private final boolean against;
    private int joined;

    private Route(boolean against) {
      this.against = against;
    }

    /** The flood has come to these. Returns the objects that it may now go on from as well. */
    public IdSet beyond(IdSet ids) {
      long[] fresh = new long[pieces.size() - joined];
      Arrays.setAll(fresh, i -> pieces.getLong(joined + (against ? i ^ 1 : i)));
      joined = pieces.size();
      return joiner.add(fresh, samplesAmong(ids));
    }
  }

  /** If there are more, only every other one is kept. */
  private static final long MOST_SAMPLES = 1 << 18;

  private static final long MOST_PIECES = 4 * MOST_SAMPLES;

  /** A walk is given up once it has seen so many times the distance between samples. */
  private static final int LONGEST_WALK = 64;

  /** No more walks begin while those under way have seen so many times the ids of a request. */
  private static final int SEEN_A_REQUEST = 8;

  private static final long[] NONE = {};

  /** Goes a level at a time, and leaves what lies beyond another sample to that one's walk. */
  private final class Walk {
    final long origin;
    final LongOpenHashSet seen;
    final LongArrayList met = new LongArrayList();
    long[] level;

    Walk(long origin) {
      this.origin = origin;
      level = new long[] {origin};
      seen = new LongOpenHashSet(level);
    }

    /** Returns false if it has ended. */
    boolean step(Long2ObjectOpenHashMap<long[]> links) {
      LongOpenHashSet leftToOthers = new LongOpenHashSet();
      for (long id : level) {
        if (id != origin && Joiner.isSample(id, every) && links.containsKey(id)) {
          met.add(id);
          leftToOthers.add(id);
          Arrays.stream(links.get(id)).forEach(leftToOthers::add);
        }
      }
      seen.addAll(leftToOthers);
      LongArrayList next = new LongArrayList();
      for (long id : level) {
        for (long link : leftToOthers.contains(id) ? NONE : links.getOrDefault(id, NONE)) {
          if (seen.add(link)) {
            next.add(link);
          }
        }
      }
      level = next.toLongArray();
      return level.length > 0 && seen.size() < (long) LONGEST_WALK * every;
    }
  }

  private final Graph graph;
  private final int requestIds;

  /** For each partition, where the listing of its samples goes on. */
  private final long[] listFrom;

  private final List<Walk> walks = new ArrayList<>();

  /** Pairs of a sample and of another whose walk met it. */
  private final LongArrayList pieces = new LongArrayList();

  private IdSet unwalked = new IdSet();
  private int every;

  /**
   * @param every one object in so many is a sample, or fewer in a large graph
   * @param requestIds about how many objects it reads in one round trip
   */
  public Shortcuts(Graph graph, int partitions, int every, int requestIds) {
    this.graph = graph;
    this.every = every;
    this.requestIds = requestIds;
    listFrom = new long[partitions];
  }

  /** For a flood that goes the way of the walks. */
  public Route along() {
    return new Route(false);
  }

  /** For a flood that goes the other way. */
  public Route against() {
    return new Route(true);
  }

  /** One object in so many is a sample. */
  public int every() {
    return every;
  }

  public boolean isDone() {
    return walks.isEmpty() && unwalked.isEmpty() && unlisted().length == 0;
  }

  /** In a fiber: does one round trip's work. */
  public void advance() {
    int[] unlisted = unlisted();
    if (unlisted.length > 0) {
      list(unlisted);
    } else {
      beginWalks();
      step();
    }
  }

  private int[] unlisted() {
    return IntStream.range(0, listFrom.length).filter(at -> listFrom[at] != Slices.END).toArray();
  }

  private void list(int[] partitions) {
    List<Promise<Samples>> slices =
        Arrays.stream(partitions).mapToObj(at -> graph.samples(at, listFrom[at], every)).toList();
    for (int i = 0; i < partitions.length; i++) {
      Samples slice = slices.get(i).await();
      unwalked.addAll(slice.ids());
      listFrom[partitions[i]] = slice.next();
    }
    while (unwalked.size() > MOST_SAMPLES) {
      every *= 2;
      unwalked = samplesAmong(unwalked);
    }
  }

  private IdSet samplesAmong(IdSet ids) {
    IdSet samples = new IdSet();
    ids.forEach(
        id -> {
          if (Joiner.isSample(id, every)) {
            samples.add(id);
          }
        });
    return samples;
  }

  /** A walk soon sees about as many objects as lie between two samples. */
  private void beginWalks() {
    long seen = walks.stream().mapToLong(walk -> Math.max(walk.seen.size(), every)).sum();
    long room = (long) SEEN_A_REQUEST * requestIds - seen;
    unwalked
        .take(Math.clamp(room / every, walks.isEmpty() ? 1 : 0, Integer.MAX_VALUE))
        .forEach(id -> walks.add(new Walk(id)));
  }

  /** Takes the oldest walks a level further, as many as one round trip has room for. */
  private void step() {
    LongArrayList ids = new LongArrayList();
    int taken = 0;
    while (taken < walks.size() && ids.size() < requestIds) {
      ids.addElements(ids.size(), walks.get(taken++).level);
    }
    Long2ObjectOpenHashMap<long[]> links = read(IdSet.of(ids.toLongArray()));
    List<Walk> goingOn = new ArrayList<>();
    for (Walk walk : walks.subList(0, taken)) {
      if (walk.step(links)) {
        goingOn.add(walk);
      } else if (pieces.size() < 2 * MOST_PIECES) {
        walk.met.forEach(sample -> pieces.addAll(LongArrayList.of(sample, walk.origin)));
      }
    }
    walks.subList(0, taken).clear();
    walks.addAll(0, goingOn);
  }

  private Long2ObjectOpenHashMap<long[]> read(IdSet ids) {
    List<Promise<Links>> replies = new ArrayList<>();
    ids.byPartition(listFrom.length).forEach((to, share) -> replies.add(graph.links(to, share)));
    Long2ObjectOpenHashMap<long[]> links = new Long2ObjectOpenHashMap<>();
    for (Links reply : Promise.awaitAll(replies)) {
      reply.objects().forEach(object -> links.put(object.id(), object.links()));
    }
    return links;
  }
}
