package winnow.node;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import winnow.audit.AuditTuning;
import winnow.audit.Auditor;
import winnow.audit.IndexWitness;
import winnow.audit.StoreWitness;
import winnow.collector.IndexKind;
import winnow.collector.index.CollectorTuning;
import winnow.collector.rebuild.GraphSender;
import winnow.collector.rebuild.IndexRebuild;
import winnow.gateway.CommitLatency;
import winnow.gateway.Database;
import winnow.gateway.Gateway;
import winnow.gateway.GatewayTuning;
import winnow.gateway.ObjectCache;
import winnow.gateway.ReachCheck;
import winnow.gateway.RecentReadCache;
import winnow.gateway.commit.ReplacedRefs;
import winnow.ledger.Founding;
import winnow.ledger.LedgerMember;
import winnow.ledger.feed.FeedTuning;
import winnow.model.message.Heartbeat;
import winnow.replica.Checkpoints;
import winnow.replica.Cluster;
import winnow.replica.Membership;
import winnow.replica.Peers;
import winnow.replica.ReplicaKind;
import winnow.replica.Replicas;
import winnow.replica.pacing.SlowMachine;
import winnow.replica.stream.LogServer;
import winnow.replica.stream.Relay;
import winnow.runtime.Consensus;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.store.StoreKind;

/** Starts each role on a host. Servers and the simulator both come through here. */
public final class Roles {
  private Roles() {}

  public static void startLedger(
      Host host,
      Peers peers,
      Founding founding,
      BiFunction<Loop, Network, Consensus> newConsensus) {
    Membership membership = new Membership(host, peers);

    Loop loop = host.newLoop("ledger");
    Network network = host.network(loop);
    Consensus consensus = newConsensus.apply(loop, network);
    loop.execute(
        () -> {
          LedgerMember member =
              LedgerMember.start(
                  host,
                  loop,
                  consensus,
                  peers,
                  founding,
                  history -> LogServer.serve(host, membership, kinds(), history));
          loop.repeat(Heartbeat.INTERVAL_MS, () -> membership.report(member.progress()));
        });
  }

  public static void startRelay(Host host, Peers peers) {
    Relay.start(host, new Membership(host, peers), kinds());
  }

  public static Replicas startStore(Host host, Peers peers) {
    return Replicas.start(
        host,
        new Membership(host, peers),
        new Extended<>(
            new StoreKind(host.heap()),
            replica -> {
              Checkpoints.serve(replica, StoreWitness.attach(replica, StoreKind::view)::forget);
              GraphSender.attach(replica, StoreKind::view);
            }));
  }

  public static void startCollector(Host host, Peers peers) {
    CollectorTuning limits = host.tuning(CollectorTuning.STANDARD);
    IndexKind kind = new IndexKind(limits, host.heap());
    Membership membership = new Membership(host, peers);
    Replicas.start(
        host,
        membership,
        new Extended<>(
            kind,
            replica -> {
              IndexWitness.attach(replica, kind::view);
              Checkpoints.serve(replica, _ -> {});
            }));
    SlowMachine.watch(host);
    Loop loop = host.newLoop("audit");
    loop.execute(
        () -> {
          Network network = host.network(loop);
          Cluster cluster = membership.cluster(loop);
          Auditor auditor =
              Auditor.start(
                  loop, network, cluster, peers.self(), host.tuning(AuditTuning.STANDARD));
          IndexRebuild.watch(
              loop,
              network,
              cluster,
              host.disk(),
              host.counters(),
              peers.self(),
              limits,
              (build, takeovers, wanted) ->
                  auditor.accompany(build, takeovers, wanted, host.counters()));
        });
  }

  /** Returns one database for each of the host's lanes. */
  public static List<Database> startGateway(Host host, Peers peers) {
    return startGateway(host, peers, lane -> host.newLoop("gateway-" + lane));
  }

  /** The same, on loops of that host which the caller makes. */
  public static List<Database> startGateway(Host host, Peers peers, IntFunction<Loop> newLane) {
    Membership membership = new Membership(host, peers);
    ReachCheck.start(host, membership);
    GatewayTuning tuning = host.tuning(GatewayTuning.STANDARD);
    RecentReadCache sightings = new RecentReadCache(tuning.cache());
    ObjectCache cache = ObjectCache.start(host);
    ReplacedRefs replacedRefs = new ReplacedRefs(host.heap());
    CommitLatency latency = new CommitLatency(host.counters());

    return IntStream.range(0, host.lanes())
        .<Database>mapToObj(
            lane -> {
              Loop loop = newLane.apply(lane);
              if (lane == 0) {
                latency.showOn(loop);
              }
              return new Gateway(
                  loop,
                  host.network(loop),
                  membership.cluster(loop),
                  sightings,
                  cache,
                  replacedRefs,
                  tuning,
                  host.tuning(FeedTuning.STANDARD),
                  latency,
                  host::machineLoad);
            })
        .toList();
  }

  private static List<ReplicaKind<?>> kinds() {
    return List.of(new StoreKind(), new IndexKind());
  }
}
