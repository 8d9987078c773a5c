package winnow.collector.search;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.runtime.Promise;

/**
 * Spreads over the graph along one kind of edge, holding bitmaps only.
 *
 * <p>Partitions follow their own edges and return those that leave. Each has one request in flight,
 * and none waits for another. Requests start small and grow with the flood, so that one that could
 * end early does not run far past its end.
 */
final class Flood {
  private static final int LEAST_BUDGET = 256;

  /** The requests in flight visit about this fraction of what is visited already. */
  private static final int GROWTH_DIVISOR = 4;

  /** Decides where a flood goes on from a reply. */
  interface Course {
    /** Returns the ids to visit next, or null to end the flood. */
    @Nullable IdSet onward(SearchCalls.Followed reply);
  }

  private static final class Lane {
    IdSet fence = new IdSet();
    final IdSet leads = new IdSet();
    final IdSet pending = new IdSet();
    long trail;
    boolean busy;
  }

  private record Arrival(int partition, long depth, Promise<SearchCalls.Followed> reply) {}

  private final Scout scout;
  private final SearchCalls.Along along;
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private final TreeSet<Integer> woken = new TreeSet<>();
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private final IdSet visited = new IdSet();

  /** Visited, or waiting in a lane. */
  private final IdSet seen = new IdSet();

  private Promise<Boolean> arrived = new Promise<>();
  private int inFlight;
  private long rowsVisited;
  private long depth;

  Flood(Scout scout, SearchCalls.Along along) {
    this.scout = scout;
    this.along = along;
  }

  /** Before it runs: lets each partition follow its own edges among these ids. */
  void fence(IdSet ids) {
    byPartition(ids).forEach((partition, share) -> lane(partition).fence = share);
  }

  /** What the partitions have accepted, as opposed to merely looked at. */
  IdSet visited() {
    return visited;
  }

  long rowsVisited() {
    return rowsVisited;
  }

  /** How many round trips it has made one after another. */
  long depth() {
    return depth;
  }

  /** The partitions where this flood may have left claims. */
  Set<Integer> claimedIn() {
    return claims() ? lanes.keySet() : Set.of();
  }

  private boolean claims() {
    return along.isContested()
        && scout.view().background()
        && rowsVisited > scout.limits().confirmRows();
  }

  /** In a fiber. Returns whether the flood ran out by itself, after which it may be run again. */
  boolean run(IdSet from, Course course) {
    enqueue(from);
    while (true) {
      dispatch();
      if (inFlight == 0) {
        return true;
      }
      if (arrivals.isEmpty()) {
        awaitArrival();
      } else {
        scout.replica().loop().giveWay();
      }
      if (!absorb(arrivals.remove(), course)) {
        awaitStragglers();
        return false;
      }
    }
  }

  /** Leaves out those of the ids that are waiting to be visited. */
  void skip(IdSet ids) {
    lanes.values().forEach(lane -> lane.pending.removeAll(ids));
  }

  /** Otherwise floods that end early could send requests faster than they are answered. */
  private void awaitStragglers() {
    while (arrivals.size() < inFlight) {
      awaitArrival();
    }
  }

  private void awaitArrival() {
    arrived = new Promise<>();
    arrived.await();
  }

  private boolean absorb(Arrival arrival, Course course) {
    SearchCalls.Followed reply = arrival.reply().await();
    Lane lane = lane(arrival.partition());
    inFlight--;
    depth = Math.max(depth, arrival.depth());
    lane.busy = false;
    lane.trail = reply.trail();
    visited.addAll(reply.visited());
    seen.addAll(reply.visited());
    rowsVisited += reply.visited().size();
    IdSet onward = course.onward(reply);
    if (onward == null) {
      return false;
    }
    byPartition(reply.leads().and(onward).without(visited))
        .forEach((partition, leads) -> lane(partition).leads.addAll(leads));
    enqueue(onward);
    return true;
  }

  private void enqueue(IdSet ids) {
    IdSet fresh = ids.without(seen);
    seen.addAll(fresh);
    while (!fresh.isEmpty()) {
      byPartition(fresh.take(scout.limits().condemnIds()))
          .forEach((partition, share) -> lane(partition).pending.addAll(share));
      if (!fresh.isEmpty()) {
        scout.replica().loop().giveWay();
      }
    }
  }

  private void dispatch() {
    scout.checkStillWanted();
    for (int partition : woken) {
      Lane lane = Objects.requireNonNull(lanes.get(partition));
      if (!lane.busy && !(lane.leads.isEmpty() && lane.pending.isEmpty())) {
        send(partition, lane);
      }
    }
    woken.clear();
  }

  private void send(int partition, Lane lane) {
    long share = rowsVisited / GROWTH_DIVISOR / (inFlight + 1);
    int budget = (int) Math.min(Math.max(share, LEAST_BUDGET), scout.limits().followRows());
    IdSet leads = lane.leads.take(budget);
    IdSet ids = lane.pending.take(budget);
    var walker = scout.walker(claims());
    var request =
        new SearchCalls.Follow(
            partition, scout.view(), walker, along, lane.trail, lane.fence, leads, ids, budget);
    lane.fence = new IdSet();
    Promise<SearchCalls.Followed> reply = scout.copies().ask(request, scout.view());
    lane.busy = true;
    inFlight++;
    long deeper = depth + 1;
    reply.whenDone(
        () -> {
          arrivals.add(new Arrival(partition, deeper, reply));
          arrived.complete(true);
        });
  }

  /** The partition's lane, which the next dispatch will look at. */
  private Lane lane(int partition) {
    woken.add(partition);
    return lanes.computeIfAbsent(partition, _ -> new Lane());
  }

  private Map<Integer, IdSet> byPartition(IdSet ids) {
    return ids.byPartition(scout.replica().partitions());
  }
}
