package winnow.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.PositionsSeen;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;
import winnow.replica.routing.NameGuard;
import winnow.replica.routing.Race;
import winnow.replica.routing.Routes;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.routing.TopologyServer;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * A node's place in the cluster: it reports by heartbeat, and learns the topology by long polls.
 * Thread-safe.
 */
public final class Membership {
  private static final long POLL_PAUSE_MS = 20;
  private static final long POLL_TIMEOUT_MS = RoutingCalls.HOLD_MS * 5 / 4;

  /** Only so many relays pull from the ledger. The others pull from these. */
  private static final int ROOT_RELAYS = 2;

  /** One poll in so many goes to the ledger: every relay known to this node may be gone. */
  private static final int LEDGER_POLL_EVERY = 17;

  /** A topology, and the addresses that this node draws from it. */
  private record View(
      @Nullable Topology topology, List<String> ledgers, List<String> relays, long placedCopies) {}

  private final Host host;
  private final Peers peers;
  private final Loop loop;
  private final boolean joins;
  private final Map<Integer, Heartbeat.Progress> progress = new ConcurrentSkipListMap<>();
  private final Map<Integer, Position> reached = new ConcurrentSkipListMap<>();

  /** For each partition that has files, how far they were last known to be erased. */
  private final Map<Integer, Long> erasedMs = new ConcurrentSkipListMap<>();

  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
  private final TopologyServer server = new TopologyServer();
  private volatile View view;

  /** A term whose leader has said that it is one of several members, or 0. */
  private volatile long termOfSeveral;

  private int polls;

  public Membership(Host host, Peers peers) {
    this(host, peers, true);
  }

  private Membership(Host host, Peers peers, boolean joins) {
    this.host = host;
    this.peers = peers;
    this.joins = joins;
    this.view = new View(null, peers.ledgers(), List.of(), 0);
    host.addressing().introduce(peers.self().name(), peers.ledgers().size());
    if (joins) {
      DatabaseIdentity.founded(host.disk()).forEach(host.addressing()::join);
    }
    this.loop = host.newLoop("membership");
    loop.execute(this::start);
  }

  /** For a tool that calls the cluster's nodes without becoming one: it sends no heartbeats. */
  public static Membership visitor(Host host, List<String> ledgers) {
    return new Membership(host, new Peers(new Member("", Role.GATEWAY, "", ""), ledgers), false);
  }

  public Cluster cluster(Loop caller) {
    return new Routes(host, caller, this);
  }

  public Peers peers() {
    return peers;
  }

  /** The newest that this node has heard of; null at first. */
  public @Nullable Topology topology() {
    return view.topology();
  }

  /** The ledger's members. Until they change, also all that this node was started with. */
  public List<String> ledgers() {
    return view.ledgers();
  }

  /** The relays that this node may use, its own first. None if it is to use the ledger directly. */
  public List<String> relays() {
    return view.relays();
  }

  /** Runs the task on that loop now, and after each change of topology. */
  public void watch(Loop watcher, Runnable task) {
    watchers.add(() -> watcher.execute(task));
    watcher.execute(task);
  }

  private void noteBodiesHoldIds() {
    if (!DatabaseIdentity.noteBodiesHoldIds(host.disk())) {
      loop.execute(() -> loop.after(Heartbeat.INTERVAL_MS, this::noteBodiesHoldIds));
    }
  }

  /** Adopts the topology, unless a newer one is known. Throws if it is another database's. */
  public synchronized void learn(Topology topology) {
    Topology known = topology();
    if (known != null) {
      DatabaseIdentity.require(known.founded(), topology);
    } else if (joins && peers.self().role() != Role.LEDGER) {
      // A ledger member's log and state name its database.
      DatabaseIdentity.claim(host.disk(), topology);
    }
    boolean declared = topology.bodiesHoldIds() && (known == null || !known.bodiesHoldIds());
    if (declared && joins && peers.self().role() == Role.STORE) {
      noteBodiesHoldIds();
    }
    if (known == null || (topology.version() > known.version() && !mayBeStray(topology, known))) {
      host.addressing().learn(topology);
      view = new View(topology, ledgersIn(topology), relaysIn(topology), copiesIn(topology));
      loop.execute(() -> server.announce(topology));
      watchers.forEach(Runnable::run);
    }
  }

  /**
   * Whether it may be from a member that has led by itself, on a disk from before the members
   * changed. Its version is a time of day, so it may be the higher.
   */
  private boolean mayBeStray(Topology offered, Topology known) {
    List<String> members = known.ledger().members();
    return !members.isEmpty()
        && offered.term() != termOfSeveral
        && offered.ledger().members().size() <= 1
        && !offered.ledger().members().equals(members)
        && offered.epoch() <= known.epoch()
        && offered.contradicts(known.position());
  }

  /** Puts a replica's progress into the heartbeats from now on. */
  public void report(Heartbeat.Progress replica) {
    progress.put(replica.partition(), replica);
    long throughMs = replica.upkeep().erasedMs();
    if (throughMs == Upkeep.NOTHING_TO_ERASE) {
      forgetOldFiles(replica.partition());
    } else if (throughMs != Upkeep.UNKNOWN) {
      erasedMs.put(replica.partition(), throughMs);
    }
  }

  /**
   * The disk has a copy that was saved at this time on the log's clock. The heartbeats say so until
   * a replica tells how far the partition's files are erased, or they are gone.
   */
  public void reportOldFiles(int partition, long savedMs) {
    if (savedMs != Upkeep.UNKNOWN) {
      erasedMs.merge(partition, savedMs, Math::min);
    }
  }

  public void forgetOldFiles(int partition) {
    erasedMs.remove(partition);
  }

  long oldFilesMs() {
    return leastErasedMs(
        partition -> {
          Heartbeat.Progress replica = progress.get(partition);
          return replica == null || replica.upkeep().erasedMs() == Upkeep.UNKNOWN;
        });
  }

  long leastErasedMs(Predicate<Integer> partitions) {
    return erasedMs.entrySet().stream()
        .filter(it -> partitions.test(it.getKey()))
        .map(Map.Entry::getValue)
        .min(Long::compare)
        .orElse(Upkeep.UNKNOWN);
  }

  public void stopReporting(int partition) {
    progress.remove(partition);
    reached.remove(partition);
  }

  /** Puts a copy's position into the heartbeats, whether or not the copy serves. */
  public void report(int partition, Position position) {
    reached.put(partition, position);
  }

  List<Position> seen() {
    PositionsSeen seen = new PositionsSeen();
    reached.values().forEach(seen::add);
    Topology known = topology();
    if (known != null) {
      seen.add(known.position());
    }
    return seen.bounds();
  }

  long placedCopies() {
    return view.placedCopies();
  }

  private long copiesIn(Topology topology) {
    return Stream.concat(topology.stores().stream(), topology.collectors().stream())
        .flatMapToInt(IntStream::of)
        .filter(holder -> topology.nodes().get(holder).member().equals(peers.self()))
        .count();
  }

  List<Heartbeat.Progress> progress() {
    return List.copyOf(progress.values());
  }

  private void start() {
    Network network = host.network(loop);
    if (servesStream()) {
      server.serve(network);
    }
    if (joins) {
      new HeartbeatSender(host, loop, this).start();
      NameGuard.start(loop, network, this);
      network.serve(RoutingCalls.GetMembers.class, _ -> knownLedger());
    }
    polls = loop.random().nextInt(1 << 16);
    loop.repeat(
        POLL_PAUSE_MS,
        () -> {
          if (host.addressing().database() == 0) {
            findDatabase(network);
          } else {
            pollTopology(network);
          }
        });
  }

  private RoutingCalls.KnownLedger knownLedger() {
    Topology known = topology();
    return known == null
        ? new RoutingCalls.KnownLedger(List.of(), new Position(0, 0))
        : new RoutingCalls.KnownLedger(known.ledger().members(), known.position());
  }

  /** A node with no database yet joins the one that a majority of the ledger's members have. */
  private void findDatabase(Network network) {
    List<Topology> answers = new ArrayList<>();
    Race<Topology> race = new Race<>();
    for (String member : peers.ledgers()) {
      race.add(member, network.call(member, new RoutingCalls.AwaitTopology(-1), POLL_TIMEOUT_MS));
    }
    while (!race.isIdle() && host.addressing().database() == 0) {
      Race.Finished<Topology> call = race.next(POLL_TIMEOUT_MS);
      if (call != null && call.outcome().succeeded()) {
        Topology answer = call.outcome().await();
        answers.add(answer);
        List<Topology> alike =
            answers.stream().filter(other -> other.founded() == answer.founded()).toList();
        if (2 * alike.size() > peers.others(peers.ledgers()).size()) {
          alike.forEach(this::learn);
        }
      }
    }
  }

  /** Each poll goes to another source, so one that is out of date costs only a second. */
  private void pollTopology(Network network) {
    View known = view;
    int poll = polls++;
    boolean direct = known.relays().isEmpty() || poll % LEDGER_POLL_EVERY == 0;
    List<String> sources = direct ? withSeeds(known.ledgers(), poll) : known.relays();
    Topology base = known.topology();
    Topology offered =
        network
            .call(
                sources.get(Math.floorMod(poll, sources.size())),
                new RoutingCalls.AwaitChange(base == null ? new Position(-1, 0) : base.position()),
                POLL_TIMEOUT_MS)
            .await()
            .applyTo(base);
    if (base != null && mayBeStray(offered, base)) {
      askWhetherAlone(network, offered);
    }
    learn(offered);
  }

  /** In a fiber. Several founders that were restored together list no members either. */
  private void askWhetherAlone(Network network, Topology offered) {
    network
        .canvass(ledgersIn(offered), new RoutingCalls.GetElection(), POLL_TIMEOUT_MS)
        .values()
        .stream()
        .filter(it -> it.term() == offered.term() && it.members() > 1)
        .forEach(it -> termOfSeveral = it.term());
  }

  /** Every member that this node knows of may have been replaced, while it was cut off. */
  private List<String> withSeeds(List<String> ledgers, int poll) {
    return Math.floorMod(poll, LEDGER_POLL_EVERY) == 0
        ? Stream.concat(ledgers.stream(), peers.ledgers().stream()).distinct().toList()
        : ledgers;
  }

  private boolean servesStream() {
    return peers.self().role() == Role.LEDGER || peers.self().role() == Role.RELAY;
  }

  private List<String> ledgersIn(Topology topology) {
    Topology.Ledger ledger = topology.ledger();
    if (!ledger.members().isEmpty()) {
      return Stream.concat(ledger.members().stream(), ledger.wanted().stream()).distinct().toList();
    }
    Stream<String> joined =
        topology.nodes(Role.LEDGER).stream().map(node -> node.member().address());
    return Stream.concat(peers.ledgers().stream(), joined).distinct().toList();
  }

  private List<String> relaysIn(Topology topology) {
    List<String> relays = new ArrayList<>();
    for (Topology.Node relay : topology.nodes(Role.RELAY)) {
      if (relay.up() && !relay.draining()) {
        relays.add(relay.member().address());
      }
    }
    if (servesStream()) {
      boolean hasParent = relays.indexOf(peers.self().address()) >= ROOT_RELAYS;
      relays = relays.subList(0, hasParent ? ROOT_RELAYS : 0);
    }
    // The nodes of one role take the relays in turn, which spreads them exactly.
    List<Member> alike =
        topology.nodes(peers.self().role()).stream().map(Topology.Node::member).toList();
    Collections.rotate(relays, alike.indexOf(peers.self()));
    return List.copyOf(relays);
  }
}
