package winnow.collector.search.spread;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.Edges;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Sends ids to the workers of their partitions, one batch at a time to each. It keeps all that it
 * has sent, and sends that again to whoever replaces a worker.
 */
final class Outbox {
  /** One kind of ids for one worker. */
  private static final class Stream {
    final IdSet all = new IdSet();
    final IdSet unsent = new IdSet();

    void add(IdSet ids) {
      unsent.addAll(all.addNew(ids));
    }
  }

  private static final class Route {
    final Plan.Contact to;
    final IdSet leads = new IdSet();
    final Stream ids = new Stream();
    final Stream aside = new Stream();
    final List<Edges> edges = new ArrayList<>();
    int edgesSent;
    boolean sending;
    int failures;

    Route(Plan.Contact to) {
      this.to = to;
    }

    boolean hasUnsent() {
      return edgesSent < edges.size()
          || !(leads.isEmpty() && ids.unsent.isEmpty() && aside.unsent.isEmpty());
    }

    List<Edges> nextEdges(int enough) {
      int until = edgesSent;
      for (long count = 0; until < edges.size() && count < enough; until++) {
        count += edges.get(until).count();
      }
      return List.copyOf(edges.subList(edgesSent, until));
    }
  }

  private final Replica replica;
  private final CollectorTuning limits;
  private final BooleanSupplier active;
  private final int[] routeOfPartition;
  private List<Route> routes = List.of();
  private long depth;
  private long edgeBytes;

  /** It sends only while {@code active} holds, and goes on at the next {@link #flush}. */
  Outbox(Replica replica, CollectorTuning limits, BooleanSupplier active) {
    this.replica = replica;
    this.limits = limits;
    this.active = active;
    routeOfPartition = new int[replica.partitions()];
  }

  void follow(Plan plan) {
    Map<Long, Route> old = new HashMap<>();
    routes.forEach(route -> old.put(route.to.id(), route));
    List<Route> replaced = new ArrayList<>(routes);
    routes = new ArrayList<>();
    for (Plan.Contact worker : plan.workers()) {
      for (int partition : worker.partitions()) {
        routeOfPartition[partition] = routes.size();
      }
      routes.add(old.computeIfAbsent(worker.id(), _ -> new Route(worker)));
    }
    replaced.removeAll(routes);
    replaced.forEach(route -> add(new IdSet(), route.ids.all, route.aside.all));
    replaced.forEach(route -> route(route.edges));
  }

  void add(List<Edges> edges) {
    edges.forEach(some -> edgeBytes += some.packed().length);
    route(edges);
  }

  private void route(List<Edges> edges) {
    edges.forEach(some -> routes.get(routeOfPartition[some.partition()]).edges.add(some));
  }

  /** The {@code leads} are among the {@code ids}, and go ahead even if they were sent before. */
  void add(IdSet leads, IdSet ids, IdSet aside) {
    addShares(ids, route -> route.ids);
    addShares(aside, route -> route.aside);
    IdSet[] shares = split(leads);
    for (int i = 0; i < shares.length; i++) {
      routes.get(i).leads.addAll(shares[i]);
      routes.get(i).ids.unsent.removeAll(shares[i]);
    }
  }

  /** Starts sending, and returns to how many workers. {@code hops} is the sender's depth. */
  int flush(long hops) {
    depth = hops;
    int started = 0;
    for (Route route : routes) {
      if (route.hasUnsent() && !route.sending) {
        route.sending = true;
        started++;
        replica.loop().spawn(() -> send(route));
      }
    }
    return started;
  }

  /** The node whose worker has this partition. */
  String addressOf(int partition) {
    return routes.get(routeOfPartition[partition]).to.address();
  }

  /** The memory of all that it keeps for a worker that may replace another. */
  long bytes() {
    return edgeBytes
        + routes.stream().mapToLong(route -> route.ids.all.bytes() + route.aside.all.bytes()).sum();
  }

  /** Whether all has been acknowledged. */
  boolean isIdle() {
    return routes.stream().noneMatch(route -> route.sending || route.hasUnsent());
  }

  long[] unreachable() {
    return routes.stream()
        .filter(route -> route.failures >= SpreadCalls.ATTEMPTS)
        .mapToLong(route -> route.to.id())
        .toArray();
  }

  private void send(Route route) {
    int most = limits.spreading().batchIds();
    while (route.hasUnsent() && active.getAsBoolean() && routes.contains(route)) {
      var batch =
          new SpreadCalls.Deliver(
              route.to.host(),
              route.to.id(),
              depth,
              route.leads.take(most),
              route.ids.unsent.take(most),
              route.aside.unsent.take(most),
              route.nextEdges(most));
      try {
        long timeoutMs = limits.sweeping().quickTimeoutMs();
        replica.network().call(route.to.address(), batch, timeoutMs).await();
        route.failures = 0;
        route.edgesSent += batch.edges().size();
      } catch (Unavailable e) {
        route.failures++;
        route.leads.addAll(batch.leads());
        route.ids.unsent.addAll(batch.ids());
        route.aside.unsent.addAll(batch.aside());
        replica.loop().sleep(SpreadCalls.RETRY_MS);
      }
    }
    route.sending = false;
  }

  private void addShares(IdSet ids, Function<Route, Stream> stream) {
    IdSet[] shares = split(ids);
    for (int i = 0; i < shares.length; i++) {
      stream.apply(routes.get(i)).add(shares[i]);
    }
  }

  /** A share for each route, or none at all if there are no ids. */
  private IdSet[] split(IdSet ids) {
    IdSet[] shares = new IdSet[ids.isEmpty() ? 0 : routes.size()];
    Arrays.setAll(shares, _ -> new IdSet());
    ids.forEachWord(
        (word, mask) -> {
          int partition = Ids.partition(word * Long.SIZE, routeOfPartition.length);
          shares[routeOfPartition[partition]].addWord(word, mask);
        });
    return shares;
  }
}
