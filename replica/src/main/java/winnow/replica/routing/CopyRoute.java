package winnow.replica.routing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.ReplicaTuning;
import winnow.replica.routing.RoutingCalls.Probe;
import winnow.replica.routing.RoutingCalls.Standing;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/**
 * One loop's way to the copies of a partition.
 *
 * <p>A call that takes a while is not sent again: its copy is probed. Only if the probe goes
 * unanswered too, or finds the copy behind, does the request go to a second copy. From then on the
 * first gets probes instead of requests, until it answers one well. When all are in doubt the cause
 * is overload, and a second call would only add to it.
 *
 * <p>A brief request costs no more than a probe, so {@link Hedges} lets it go to a second copy
 * sooner.
 */
final class CopyRoute {
  private static final long SLOWEST_CHECK_MS = 250;
  private static final long PROBE_TIMEOUT_MS = 1_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private final Network network;
  private final String self;
  private final Supplier<Topology> topology;
  private final LongAdder hedges;
  private final Map<String, Node> nodes = new HashMap<>();
  private final ReplicaTuning.Hedging tuning;
  private final Hedges early;
  private double usualProbeMs;

  CopyRoute(
      Loop loop,
      Network network,
      String self,
      Supplier<Topology> topology,
      Counters counters,
      ReplicaTuning.Hedging tuning) {
    this.tuning = tuning;
    this.early = new Hedges(tuning);
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.topology = topology;
    this.hedges = counters.get("hedged_calls");
  }

  <R> R ask(Role role, Request<R> request, long timeoutMillis) {
    long start = loop.millis();
    long deadline = start + timeoutMillis;
    Race<R> race = new Race<>();
    List<String> tried = new ArrayList<>(2);
    Race.Finished<R> failed = null;
    Copy asked = null;
    long askedAt = start;
    long hedgeAt = request.brief() ? start + early.delayMs() : NEVER;
    for (long now = start; now < deadline; now = loop.millis()) {
      // A copy that answers probes may still have lost this one request.
      boolean mustAsk = asked == null || now - askedAt > timeoutMillis / 2;
      boolean hedging = now >= hedgeAt && early.take();
      hedgeAt = now >= hedgeAt ? NEVER : hedgeAt;
      if (mustAsk || hedging || (asked != null && asked.isDoubted(now))) {
        Copy next = choose(role, request.partition(), tried, now);
        if (next == null) {
          tried.removeIf(address -> !race.isRunning(address));
        } else if (mustAsk || !next.isDoubted(now)) {
          hedges.add(race.isIdle() ? 0 : 1);
          tried.add(next.node.address);
          race.add(next.node.address, next.node.call(request, deadline - now));
          asked = next;
          askedAt = now;
        }
      }
      long wait = Math.clamp((now - start) / 2, tuning.firstCheckMs(), SLOWEST_CHECK_MS);
      Race.Finished<R> finished = race.next(Math.min(wait, Math.min(hedgeAt, deadline) - now));
      if (finished == null) {
        if (asked != null) {
          asked.probe(tuning.firstCheckMs());
        }
      } else if (finished.outcome().succeeded()) {
        if (request.brief()) {
          early.answered(loop.millis() - start);
        }
        return finished.outcome().await();
      } else {
        failed = finished;
        copy(finished.address(), request.partition()).troubled = true;
        asked = asked != null && race.isRunning(asked.node.address) ? asked : null;
      }
    }
    throw Routes.unanswered(
        "any " + role.word() + " of partition " + request.partition(), timeoutMillis, failed);
  }

  /** The best copy not yet tried: up, then not doubted, then on this node, then least busy. */
  private @Nullable Copy choose(Role role, int partition, List<String> tried, long now) {
    Topology known = topology.get();
    int[] holders = known.placement(role).get(partition);
    if (holders.length == 0) {
      return null;
    }
    int offset = loop.random().nextInt(holders.length);
    Copy best = null;
    long lowestCost = Long.MAX_VALUE;
    for (int i = 0; i < holders.length; i++) {
      Topology.Node holder = known.nodes().get(holders[(i + offset) % holders.length]);
      String address = holder.member().address();
      if (tried.contains(address)) {
        continue;
      }
      Copy copy = copy(address, partition);
      long cost = address.equals(self) ? -1 : copy.node.calls;
      if (!holder.up()) {
        cost += 1L << 41;
      } else if (copy.isDoubted(now)) {
        cost += 1L << 40;
        copy.probe(SLOWEST_CHECK_MS);
      }
      if (cost < lowestCost) {
        lowestCost = cost;
        best = copy;
      }
    }
    return best;
  }

  private Copy copy(String address, int partition) {
    Node node = nodes.computeIfAbsent(address, Node::new);
    return node.copies.computeIfAbsent(partition, _ -> new Copy(node, partition));
  }

  private final class Node {
    final String address;
    final Map<Integer, Copy> copies = new HashMap<>();
    int calls;

    /** When the first probe was sent that no answer of any kind has followed. */
    long silentSince = NEVER;

    Node(String address) {
      this.address = address;
    }

    <R> Promise<R> call(Request<R> request, long timeoutMillis) {
      calls++;
      Promise<R> call = network.call(address, request, timeoutMillis);
      call.whenDone(
          () -> {
            calls--;
            if (call.succeeded()) {
              silentSince = NEVER;
            }
          });
      return call;
    }
  }

  private final class Copy {
    final Node node;
    final int partition;
    boolean troubled;
    long probingSince = NEVER;
    long probedAt = Long.MIN_VALUE;

    Copy(Node node, int partition) {
      this.node = node;
      this.partition = partition;
    }

    boolean isDoubted(long now) {
      long patience = Math.max(tuning.leastPatienceMs(), (long) (4 * usualProbeMs));
      return troubled || Math.min(probingSince, node.silentSince) < now - patience;
    }

    void probe(long pauseMillis) {
      long sent = loop.millis();
      if (probingSince != NEVER || probedAt > sent - pauseMillis) {
        return;
      }
      probingSince = sent;
      node.silentSince = Math.min(node.silentSince, sent);
      Promise<Standing> standing = node.call(new Probe(partition), PROBE_TIMEOUT_MS);
      standing.whenDone(
          () -> {
            probingSince = NEVER;
            probedAt = loop.millis();
            troubled = !standing.succeeded() || !standing.await().keepingUp();
            if (standing.succeeded()) {
              usualProbeMs += (probedAt - sent - usualProbeMs) / 16;
            }
          });
    }
  }
}
