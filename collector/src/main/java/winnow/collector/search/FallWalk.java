package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Hints;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.replica.Replica;

/**
 * A partition's part in the flood down the supports with which a {@link Fall} begins. It enters the
 * request's ids, and each object that a reference reaches from its support.
 */
final class FallWalk {
  /** With so many more referrers than referents, an object is likely to be alive. */
  private static final int HUB_CHUNKS = 16;

  private final Replica replica;
  private final CollectorTuning limits;
  private final Reading reading;
  private final SearchCalls.Follow request;
  private final VisitedSets.Open trail;
  private final IdBits visited = new IdBits();
  private final IdBits referrers = new IdBits();
  private final IdBits spared = new IdBits();
  private final IdSet left = new IdSet();

  /** Pairs of a referent and its referrer: those to follow here, and those to report. */
  private final LongArrayList stack = new LongArrayList();

  private final LongArrayList onward = new LongArrayList();
  private final LongArrayList ownReferrers = new LongArrayList();
  private final boolean inOrder;
  private int budget;
  private long links;

  FallWalk(
      Replica replica,
      CollectorTuning limits,
      Reading reading,
      SearchCalls.Follow request,
      VisitedSets.Open trail) {
    this.replica = replica;
    this.limits = limits;
    this.reading = reading;
    this.request = request;
    this.trail = trail;
    budget = request.budget();
    inOrder = request.size() >= limits.spreading().orderedIds();
  }

  SearchCalls.Followed run() {
    reading.expecting(request.ids());
    request.ids().forEach(this::start);
    var edges = new Edges.Unpacked();
    request.edges().addTo(edges);
    reading.expecting(edges.referents.longStream());
    for (int at = 0; at < edges.size(); at++) {
      if (isFull()) {
        report(edges.referent(at), edges.referrer(at));
      } else {
        follow(edges.referent(at), edges.referrer(at));
        followLocalEdges(edges.referent(at));
      }
    }
    return new SearchCalls.Followed(
        trail.name(),
        SearchCalls.Halt.NONE,
        0,
        Rank.TOP,
        visited.toSet(),
        spared.without(trail.visited()),
        Long.MAX_VALUE,
        new IdSet(),
        new IdSet(),
        referrers.without(trail.visited()),
        left,
        onward.toLongArray());
  }

  private boolean isFull() {
    return links >= limits.followLinks();
  }

  private void start(long id) {
    if (isFull()) {
      left.add(id);
      return;
    }
    Row row = trail.visited().contains(id) ? null : reading.living(id);
    if (row != null) {
      enter(row);
      followLocalEdges(id);
    }
  }

  private void followLocalEdges(long start) {
    while (!stack.isEmpty()) {
      long referrer = stack.popLong();
      long id = stack.popLong();
      if (budget == 0 || isFull() || (inOrder && Ids.block(id) != Ids.block(start))) {
        report(id, referrer);
      } else {
        budget--;
        follow(id, referrer);
      }
    }
  }

  private void follow(long id, long referrer) {
    Row row = trail.visited().contains(id) ? null : reading.living(id);
    if (row == null) {
      return;
    }
    if (row.isSupported() ? row.hints().support() == referrer : hasNoOtherWayIn(row, referrer)) {
      if (request.along() == SearchCalls.Along.UNSHARED && isShared(row, referrer)) {
        spared.add(id);
      } else {
        enter(row);
      }
    } else if (!row.isSupported()) {
      spared.add(id);
    }
  }

  /** One that points back to its support is never spared, since it would keep that. */
  private static boolean isShared(Row row, long support) {
    return row.referents().isWhole()
        && Arrays.binarySearch(row.referents().inline(), support) < 0
        && !hasNoOtherWayIn(row, support);
  }

  /** The referrers that it refers to are likely to be its parts. */
  private static boolean hasNoOtherWayIn(Row row, long referrer) {
    long[] referents = row.referents().inline();
    for (long id : row.referrers().inline()) {
      if (id != referrer && Arrays.binarySearch(referents, id) < 0) {
        return false;
      }
    }
    return row.referrers().isWhole();
  }

  private void enter(Row row) {
    long id = row.id();
    if (!readReferrers(row)) {
      spared.add(id);
      return;
    }
    trail.visited().add(id);
    visited.add(id);
    for (int i = 0; i < ownReferrers.size(); i++) {
      referrers.add(ownReferrers.getLong(i));
    }
    // If it is dead, so is its support, which therefore needs no look on its account.
    long support = row.isSupported() ? row.hints().support() : Hints.ABSENT;
    reading.referents(
        row,
        referent -> {
          if (referent != support && referent != Ids.ROOT) {
            links++;
            boolean isLocal = Ids.partition(referent, replica.partitions()) == replica.partition();
            LongArrayList to = isLocal ? stack : onward;
            to.add(referent);
            to.add(id);
          }
        });
  }

  /** Returns false for an object that is plainly alive, or has too many references to list. */
  private boolean readReferrers(Row row) {
    long referents = row.referents().count();
    if (referents > limits.followLinks()
        || row.referrers().count() > referents + (long) HUB_CHUNKS * limits.chunkLinks()) {
      return false;
    }
    ownReferrers.clear();
    reading.referrers(row, ownReferrers::add);
    links += ownReferrers.size();
    return !ownReferrers.contains(Ids.ROOT);
  }

  private void report(long id, long referrer) {
    onward.add(id);
    onward.add(referrer);
  }
}
