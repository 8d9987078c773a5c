package winnow.collector.search.chain;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchCalls.Along;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.replica.chain.Joiner;
import winnow.runtime.Promise;

/**
 * One worker's walks from the sampled links of its partitions, all in step. It does not know which
 * chain the flood is on, so it walks them all, for as long as the flood lasts.
 */
public final class ChainSampler {
  /** A walk is given up after so many times the distance between samples: it is in a cycle. */
  private static final int LONGEST_WALK = 16;

  /** All the workers together keep so many times {@link CollectorTuning#mostShared} links. */
  private static final int LINKS_KEPT = 16;

  /** A round is mostly messages, which the partitions do not pace. */
  private static final int STEPS_A_TURN = 512;

  /** Where the partitions' rows are read, and as of when. */
  public record Terms(Viewpoint view, Along along, IntFunction<String> address, int workers) {}

  /**
   * What a worker has learnt since it was last asked. Losing it costs only time.
   *
   * @param pieces pairs of a sample and of another that lies above it
   * @param visited the samples that the flood has visited
   */
  public record News(long[] pieces, IdSet visited) {
    public static News none() {
      return new News(new long[0], new IdSet());
    }
  }

  /**
   * Begins with a sample, and ends where the walk stands.
   *
   * @param onward whether it goes the flood's way, and not toward where that comes from
   */
  private record Walk(LongArrayList path, boolean onward) {
    long origin() {
      return path.getLong(0);
    }

    long at() {
      return path.getLong(path.size() - 1);
    }

    long cameFrom() {
      return path.size() < 2 ? ChainService.NONE : path.getLong(path.size() - 2);
    }
  }

  private final Replica replica;
  private final CollectorTuning limits;
  private final int every;
  private final ArrayDeque<Integer> unlisted = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<LongArrayList> paths = new Long2ObjectOpenHashMap<>();
  private final LongArrayList pieces = new LongArrayList();
  private IdSet visited = new IdSet();
  private List<Walk> walks = new ArrayList<>();
  private long listFrom;
  private long linksKept;
  private int unpacedSteps;

  public ChainSampler(Replica replica, CollectorTuning limits, int[] partitions) {
    this.replica = replica;
    this.limits = limits;
    every = limits.spreading().sampleEvery();
    Arrays.stream(partitions).forEach(unlisted::add);
  }

  public boolean isDone() {
    return unlisted.isEmpty() && walks.isEmpty();
  }

  /** In a fiber: starts more walks, or takes all a step further. If it throws, nothing is lost. */
  public void advance(Terms terms) {
    if (!unlisted.isEmpty() && walks.size() < limits.followRows()) {
      list(terms);
      return;
    }
    for (unpacedSteps += walks.size(); unpacedSteps >= STEPS_A_TURN; unpacedSteps -= STEPS_A_TURN) {
      replica.pace(replica.time().clockMs() - terms.view().dueMs());
    }
    step(terms);
  }

  /** The flood has visited these. Returns the links above the samples among them. */
  public IdSet onVisit(IdSet ids) {
    LongArrayList above = new LongArrayList();
    ids.forEach(
        id -> {
          if (Joiner.isSample(id, every)) {
            visited.add(id);
            LongArrayList path = paths.remove(id);
            if (path != null) {
              above.addAll(path);
            }
          }
        });
    return IdSet.of(above.toLongArray());
  }

  public News takeNews() {
    News news = new News(pieces.toLongArray(), visited);
    pieces.clear();
    visited = new IdSet();
    return news;
  }

  private void list(Terms terms) {
    var request =
        new ChainService.Sample(unlisted.getFirst(), terms.view(), terms.along(), listFrom);
    ChainService.Listed listed = call(terms, request).await();
    listed.links().forEach(id -> walks.add(new Walk(LongArrayList.of(id), false)));
    listed.oneWay().forEach(id -> walks.add(new Walk(LongArrayList.of(id), true)));
    listFrom = Math.max(0, listed.next());
    if (listed.next() < 0) {
      unlisted.remove();
    }
  }

  private void step(Terms terms) {
    IdSet ids = IdSet.of(walks.stream().mapToLong(Walk::at).toArray());
    Map<Integer, IdSet> shares = ids.byPartition(replica.partitions());
    List<Promise<ChainService.Above>> replies = new ArrayList<>();
    shares.forEach(
        (to, share) ->
            replies.add(
                call(terms, new ChainService.Step(to, terms.view(), terms.along(), share))));
    var answers = Promise.awaitAll(replies).iterator();
    var above = new Long2ObjectOpenHashMap<long[]>();
    for (IdSet share : shares.values()) {
      long[] asked = share.toArray();
      long[] found = answers.next().ids();
      for (int i = 0; i < asked.length; i++) {
        above.put(asked[i], Arrays.copyOfRange(found, 3 * i, 3 * i + 3));
      }
    }
    List<Walk> before = walks;
    walks = new ArrayList<>();
    before.forEach(walk -> goOn(walk, above.get(walk.at()), terms));
  }

  /** Only a walk that has just begun goes both ways. */
  private void goOn(Walk walk, long[] ways, Terms terms) {
    for (long id : walk.onward() ? new long[] {ways[2]} : new long[] {ways[0], ways[1]}) {
      if (id != ChainService.NONE && id != Ids.ROOT && id != walk.cameFrom()) {
        boolean begun = walk.path().size() > 1;
        Walk longer = begun ? walk : new Walk(walk.path().clone(), walk.onward());
        longer.path().add(id);
        keepOrEnd(longer, terms);
        if (begun) {
          return;
        }
      }
    }
  }

  /** A walk passes the samples that are near its origin, so that shallow trees yield no pieces. */
  private void keepOrEnd(Walk walk, Terms terms) {
    int links = walk.path().size();
    if (links > every / 2 && Joiner.isSample(walk.at(), every)) {
      pieces.add(walk.onward() ? walk.at() : walk.origin());
      pieces.add(walk.onward() ? walk.origin() : walk.at());
      if (linksKept < LINKS_KEPT * limits.mostShared() / terms.workers()) {
        linksKept += links;
        paths.computeIfAbsent(walk.origin(), _ -> new LongArrayList()).addAll(walk.path());
      }
    } else if (links < LONGEST_WALK * every) {
      walks.add(walk);
    }
  }

  private <R> Promise<R> call(Terms terms, Request<R> request) {
    String address = terms.address().apply(request.partition());
    return replica.network().call(address, request, IndexClient.BACKGROUND_TIMEOUT_MS);
  }
}
