package winnow.replica.stream;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.replica.Membership;
import winnow.replica.ReplicaKind;
import winnow.replica.routing.Routes;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Stands between the ledger and a share of the fleet: the stream goes down through it, and
 * heartbeats go up, so the ledger's work does not grow with the fleet. Two relays pull from the
 * ledger, and any others from those two. It keeps nothing on disk. A replica that is behind its
 * tail asks a ledger member.
 */
public final class Relay {
  private static final long RETRY_PAUSE_MS = 100;
  private static final long FORWARD_PAUSE_MS = 50;
  private static final long FORWARD_TIMEOUT_MS = 700;
  private static final long GIVE_UP_LAG_MS = 10_000;

  /**
   * The log ticks ten times a second, so after this long the ledger is down or cut off, and may
   * come back without its newest records. A store that missed those must not get them from here,
   * since it may be the only one that can go on with that ledger.
   */
  private static final long SILENCE_MS = 2_000;

  private final Loop loop;
  private final Network network;
  private final Routes routes;
  private final Upstream upstream;
  private final LogServer feed;
  private final Map<String, Heartbeat> gathered = new LinkedHashMap<>();
  private boolean cutOff;

  private Relay(Host host, Membership membership, List<ReplicaKind<?>> kinds) {
    this.loop = host.newLoop("relay");
    this.network = host.network(loop);
    this.routes = new Routes(host, loop, membership);
    this.upstream = new Upstream(loop, network, membership, routes.ledger());
    this.feed = LogServer.serve(host, membership, kinds, (_, _, _) -> null);
  }

  public static void start(Host host, Membership membership, List<ReplicaKind<?>> kinds) {
    Relay relay = new Relay(host, membership, kinds);
    relay.loop.execute(relay::run);
  }

  private void run() {
    network.serve(LedgerCalls.Heartbeats.class, this::gather);
    loop.repeat(FORWARD_PAUSE_MS, this::forward);
    loop.repeat(RETRY_PAUSE_MS, this::followFromHead);
  }

  /** Returns when the relay is so far behind that it is better to start again. */
  private void followFromHead() {
    routes.topology();
    Position position = routes.askLedger(new StreamCalls.GetHead()).position();
    // The feed must know every term up to its head.
    Topology topology = routes.askLedger(new RoutingCalls.AwaitTopology(-1));
    if (position.term() != 0 && !topology.holds(position)) {
      return;
    }
    feed.topology(topology);
    feed.restart(position);
    while (true) {
      // A reply can be of any age, since this process may have been frozen while it waited.
      long askedAtMs = loop.millis();
      if (!(upstream.pull(Role.RELAY, true, new int[] {LogServer.WHOLE}, List.of(position))
          instanceof StreamCalls.Records records)) {
        return;
      }
      for (StreamCalls.Piece piece : records.pieces()) {
        Batch batch = Batch.decode(piece.bytes());
        feed.expireTailAt(askedAtMs + SILENCE_MS);
        passOn(batch, piece.bytes());
        position = batch.end(position);
      }
      if (records.lagMs() > GIVE_UP_LAG_MS) {
        return;
      }
    }
  }

  private void passOn(Batch batch, byte[] encoded) {
    for (Entry entry : batch.entries()) {
      if (entry.record() instanceof LedgerRecord.Placement(Topology topology)) {
        feed.topology(topology);
      }
    }
    feed.append(batch, encoded);
  }

  private Request.Done gather(LedgerCalls.Heartbeats request) {
    request.heartbeats().forEach(beat -> gathered.put(beat.member().name(), beat));
    if (cutOff) {
      throw new Unavailable("this relay cannot reach the ledger's leader; use another");
    }
    return new Request.Done();
  }

  private void forward() {
    if (gathered.isEmpty()) {
      return;
    }
    LedgerCalls.Heartbeats all = LedgerCalls.Heartbeats.of(List.copyOf(gathered.values()));
    gathered.clear();
    try {
      routes.askLedger(all, FORWARD_TIMEOUT_MS);
      cutOff = false;
    } catch (Unavailable e) {
      cutOff = true;
    }
  }
}
