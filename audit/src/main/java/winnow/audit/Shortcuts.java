package winnow.audit;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import winnow.model.IdSet;
import winnow.replica.Slices;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Lets a {@link Mark} skip along a chain, on which it would take a round trip for each link.
 *
 * <p>Walks go down from a sample of the unmarked objects, all in step, and each notes the samples
 * that it meets. Once the mark comes to a sample, it may go on from all that the walks lead to. The
 * walks read the mark's own checkpoints, so they name only what it would have reached anyway.
 */
final class Shortcuts {
  /** With more objects than this many samples stand for, the samples lie further apart. */
  private static final long MOST_SAMPLES = 1 << 18;

  /** A walk is given up once it has seen so many times the distance between samples. */
  private static final int LONGEST_WALK = 64;

  /** No more walks begin while those under way have seen so many times the ids of a request. */
  private static final int SEEN_A_REQUEST = 8;

  private static final long[] NONE = {};

  /** Goes down a level at a time, and leaves what lies below another sample to that one's walk. */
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
    boolean step(Long2ObjectOpenHashMap<long[]> refs) {
      LongOpenHashSet leftToOthers = new LongOpenHashSet();
      for (long id : level) {
        if (id != origin && Hashes.isSample(id, every) && refs.containsKey(id)) {
          met.add(id);
          leftToOthers.add(id);
          Arrays.stream(refs.get(id)).forEach(leftToOthers::add);
        }
      }
      seen.addAll(leftToOthers);
      LongArrayList next = new LongArrayList();
      for (long id : level) {
        for (long ref : leftToOthers.contains(id) ? NONE : refs.getOrDefault(id, NONE)) {
          if (seen.add(ref)) {
            next.add(ref);
          }
        }
      }
      level = next.toLongArray();
      return level.length > 0 && seen.size() < (long) LONGEST_WALK * every;
    }
  }

  private final Loop loop;
  private final long marker;
  private final List<Witness> stores;
  private final int requestIds;
  private final int every;

  /** For each partition, where the listing of its samples goes on. */
  private final long[] listFrom;

  private final IdSet unwalked = new IdSet();
  private final List<Walk> walks = new ArrayList<>();
  private final IdSet reached = new IdSet();

  /** For each sample that is not reached, those that its walk met. */
  private final Long2ObjectOpenHashMap<long[]> below = new Long2ObjectOpenHashMap<>();

  Shortcuts(Loop loop, long marker, List<Witness> stores, AuditTuning tuning, long unmarked) {
    this.loop = loop;
    this.marker = marker;
    this.stores = stores;
    requestIds = tuning.requestIds();
    every = Math.toIntExact(Math.max(tuning.sampleEvery(), unmarked / MOST_SAMPLES));
    listFrom = new long[stores.size()];
  }

  boolean isDone() {
    return walks.isEmpty() && unwalked.isEmpty() && isListed();
  }

  /** In a fiber: does a round trip's work. Returns the objects that the mark may now go on from. */
  IdSet advance() {
    if (!isListed()) {
      list();
      return new IdSet();
    }
    beginWalks();
    return step();
  }

  /** The mark has come to these. Returns the objects that it may go on from as well. */
  IdSet beyond(IdSet ids) {
    LongArrayList samples = new LongArrayList();
    ids.forEach(
        id -> {
          if (Hashes.isSample(id, every)) {
            samples.add(id);
          }
        });
    return reach(samples).without(ids);
  }

  private boolean isListed() {
    return Arrays.stream(listFrom).allMatch(from -> from == Slices.END);
  }

  private void list() {
    Promise.awaitAll(
        stores.stream()
            .filter(store -> listFrom[store.partition()] != Slices.END)
            .map(store -> loop.fork(() -> list(store)))
            .toList());
  }

  private boolean list(Witness store) {
    int partition = store.partition();
    var slice = store.ask(new Calls.GetSamples(partition, marker, listFrom[partition], every));
    unwalked.addAll(slice.ids());
    listFrom[partition] = slice.next();
    return true;
  }

  /** A walk soon sees about as many objects as lie between two samples. */
  private void beginWalks() {
    long seen = walks.stream().mapToLong(walk -> Math.max(walk.seen.size(), every)).sum();
    long room = (long) SEEN_A_REQUEST * requestIds - seen;
    unwalked
        .take(Math.clamp(room / every, walks.isEmpty() ? 1 : 0, Integer.MAX_VALUE))
        .forEach(id -> walks.add(new Walk(id)));
  }

  /** Takes the oldest walks a level further, as many as one request has room for. */
  private IdSet step() {
    LongArrayList ids = new LongArrayList();
    int taken = 0;
    while (taken < walks.size() && ids.size() < requestIds) {
      ids.addElements(ids.size(), walks.get(taken++).level);
    }
    Long2ObjectOpenHashMap<long[]> refs = read(IdSet.of(ids.toLongArray()));
    List<Walk> stepping = List.copyOf(walks.subList(0, taken));
    List<Walk> goingOn = new ArrayList<>();
    LongArrayList ahead = new LongArrayList();
    for (Walk walk : stepping) {
      if (walk.step(refs)) {
        goingOn.add(walk);
      } else if (reached.contains(walk.origin)) {
        ahead.addAll(walk.met);
      } else if (!walk.met.isEmpty()) {
        below.put(walk.origin, walk.met.toLongArray());
      }
    }
    walks.subList(0, taken).clear();
    walks.addAll(0, goingOn);
    return reach(ahead);
  }

  private Long2ObjectOpenHashMap<long[]> read(IdSet ids) {
    List<Promise<Calls.Refs>> replies = new ArrayList<>();
    for (Map.Entry<Integer, IdSet> share : ids.byPartition(stores.size()).entrySet()) {
      var request = new Calls.GetRefs(share.getKey(), marker, share.getValue());
      replies.add(loop.fork(() -> stores.get(share.getKey()).ask(request)));
    }
    Long2ObjectOpenHashMap<long[]> refs = new Long2ObjectOpenHashMap<>();
    for (Calls.Refs reply : Promise.awaitAll(replies)) {
      reply.objects().forEach(object -> refs.put(object.id(), object.refs()));
    }
    return refs;
  }

  /** Returns those of the samples, and of all that they lead to, that were not reached before. */
  private IdSet reach(LongArrayList samples) {
    IdSet fresh = new IdSet();
    while (!samples.isEmpty()) {
      long sample = samples.popLong();
      if (reached.add(sample)) {
        fresh.add(sample);
        samples.addElements(samples.size(), below.getOrDefault(sample, NONE));
        below.remove(sample);
      }
    }
    return fresh;
  }
}
