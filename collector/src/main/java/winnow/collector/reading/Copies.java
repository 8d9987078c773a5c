package winnow.collector.reading;

import winnow.collector.index.Limits;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A coordinator's way to the index partitions.
 *
 * <p>It asks the first copy that is up and has not just failed, and never two at once, because
 * requests can be long and a copy keeps soft state between them.
 */
public final class Copies {
  private static final long BACKGROUND_TIMEOUT_MS = 30_000;
  private static final long SHUN_MS = 10_000;

  private final Replica replica;
 private final long quickTimeoutMs;
  private final Map<String, Long> shunnedUntil = new HashMap<>();

  public Copies(Replica replica, Limits limits) {
 quickTimeoutMs = limits.sweeping().quickTimeoutMs();
    this.replica = replica;
  }

  /** The address of the copy to ask. */
  public String choose(int partition) {
    long now = replica.loop().millis();
    return replica.cluster().topology().copies(Role.COLLECTOR, partition).stream()
        .filter(Topology.Node::up)
        .map(node -> node.member().address())
        .min(Comparator.comparingLong(copy -> Math.max(now, shunnedUntil.getOrDefault(copy, now))))
        .orElseThrow(() -> new Unavailable("no copy of index partition " + partition + " is up"));
  }

  public <R> Promise<R> ask(Request<R> request, Viewpoint view) {
    return ask(choose(request.partition()), request, view);
  }

  public <R> Promise<R> ask(String address, Request<R> request, Viewpoint view) {
    long timeout = view.background() ? BACKGROUND_TIMEOUT_MS : quickTimeoutMs;
    Promise<R> reply = replica.network().call(address, request, timeout);
    reply.whenDone(
        () -> {
          if (!reply.succeeded()) {
            shunnedUntil.put(address, replica.loop().millis() + SHUN_MS);
          }
        });
    return reply;
  }

  /** Asks each partition about its share of the ids, all at once, and waits for the replies. */
  public <R> List<R> askEach(
      IdSet ids, Viewpoint view, BiFunction<Integer, IdSet, Request<R>> request) {
    List<Promise<R>> replies = new ArrayList<>();
    ids.byPartition(replica.partitions())
        .forEach((partition, share) -> replies.add(ask(request.apply(partition, share), view)));
    return Promise.awaitAll(replies);
  }

  /** Does not wait. A copy that has stalled, and so counts as down, may be the one that matters. */
  public void tellAll(Request<Request.Done> request) {
    for (Topology.Node copy :
        replica.cluster().topology().copies(Role.COLLECTOR, request.partition())) {
      replica.network().call(copy.member().address(), request, BACKGROUND_TIMEOUT_MS);
    }
  }
}
