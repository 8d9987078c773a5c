package winnow.server.node;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.common.util.TransportType;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.consensus.RatisConsensus;
import winnow.consensus.RestoredMark;
import winnow.gateway.Database;
import winnow.ledger.Founding;
import winnow.model.Member;
import winnow.model.Release;
import winnow.model.Role;
import winnow.model.codec.Codec;
import winnow.model.message.Heartbeat;
import winnow.node.Roles;
import winnow.platform.Folders;
import winnow.platform.Libc;
import winnow.platform.NativeLibraries;
import winnow.platform.RealHost;
import winnow.platform.SetupFailure;
import winnow.platform.disk.Ballast;
import winnow.platform.disk.FolderDisk;
import winnow.platform.disk.Holes;
import winnow.platform.net.Address;
import winnow.platform.net.Transport;
import winnow.platform.security.GatewayCertificate;
import winnow.platform.security.Identity;
import winnow.platform.security.KeyedCertificate;
import winnow.platform.security.Secret;
import winnow.replica.Peers;
import winnow.runtime.Disk;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.server.api.ApiServer;

/**
 * One node, in a process that is usually its own. A node must survive a crash at any moment, so
 * that is also how it stops. A store only saves first, so that its folder can be salvaged without
 * the ledger. To spare clients a wait, a leader passes the lead on, and a gateway finishes its
 * calls.
 */
public final class NodeProcess {
  /** Part of the line that a node prints once it has started. */
  public static final String STARTED = " listens on ";

  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final int FAILED = 1;
  private static final int LOG_PATIENCE_SECONDS = 2;
  private static final long BALLAST_CHECK_MS = 1_000;
  private static final Duration LAST_SAVE = Duration.ofSeconds(10);
  private static final Duration HAND_OVER = Duration.ofSeconds(4);
  private static final Duration LAST_CALLS = Duration.ofSeconds(3);

  /** A lock that nothing refers to would be collected, and so given up. */
  private static final List<NodeFolder> CLAIMED = new ArrayList<>();

  private static final Deque<Runnable> LAST_STEPS = new ConcurrentLinkedDeque<>();

  private final NodeSettings node;
  private final Secret secret;
  private boolean gaveUpBallast;

  private NodeProcess(NodeSettings node, Secret secret) {
    this.node = node;
    this.secret = secret;
  }

  /** Each argument is a setting, as {@code name=value}. */
  public static void main(String[] args) throws InterruptedException {
    run(
        () -> List.of(NodeSettings.parse(settings(args))),
        node ->
            System.out.println(
                node.name() + STARTED + node.listensOn() + " and logs to " + node.log()));
  }

  /**
   * Makes this process the given nodes, and never returns. They start in this order, stop in the
   * reverse, and all use the first one's log. {@code started} is called with the last.
   */
  public static void run(Supplier<List<NodeSettings>> settings, Consumer<NodeSettings> started)
      throws InterruptedException {
    try {
      List<NodeSettings> all = settings.get();
      Libc.createForOwnerAlone();
      List<NodeProcess> nodes =
          all.stream().map(node -> new NodeProcess(node, Secret.read(node.secret()))).toList();
      for (NodeProcess node : nodes) {
        CLAIMED.add(node.claim());
      }
      NodeLog.writeTo(all.getFirst().log());
      Runtime.getRuntime().addShutdownHook(new Thread(() -> LAST_STEPS.forEach(Runnable::run)));
      nodes.forEach(node -> node.start(all.stream().map(NodeSettings::dir).toList()));
      NodeLog.flush(LOG_PATIENCE_SECONDS);
      started.accept(all.getLast());
      new CountDownLatch(1).await();
    } catch (SetupFailure e) {
      System.err.println(e.getMessage());
      Runtime.getRuntime().halt(FAILED);
    } catch (RuntimeException | IOException | Error e) {
      halt(Thread.currentThread(), e);
    }
  }

  private static Map<String, String> settings(String[] args) {
    Map<String, String> text = new HashMap<>();
    for (String arg : args) {
      List<String> pair = Splitter.on('=').limit(2).splitToList(arg);
      text.put(pair.getFirst(), pair.getLast());
    }
    return text;
  }

  private void checkSurroundings() {
    requireFreePorts();
    if (!VersionFile.isRecent(node.dir())) {
      OldClusterCheck.require(node.ledgers(), secret);
    }
  }

  private void requireFreePorts() {
    for (Address address : node.listensOn()) {
      address
          .obstacle()
          .ifPresent(
              obstacle -> {
                throw new SetupFailure(
                    obstacle + ". Stop what uses the port, or give this node another.");
              });
    }
  }

  private NodeFolder claim() throws IOException {
    NodeFolder folder = NodeFolder.claim(node, secret.clusterId(), this::checkSurroundings);
    Path data = FolderDisk.dataFolder(node.dir());
    if (holdsData()) {
      Folders.create(data);
      Ballast.makeRoom(node.dir(), 0);
    }
    if (node.restored() && node.role() == Role.LEDGER) {
      new RestoredMark(node.raftFolder()).set();
    }
    if (node.role() == Role.STORE) {
      Holes.require(data);
      Holes.requireOwnSegments(data);
    }
    return folder;
  }

  private void start(List<Path> foldersOfTheProcess) {
    if (!node.unused().isEmpty()) {
      String notice =
          "This %s does not use the settings %s".formatted(node.role().word(), node.unused());
      LOG.warn(notice);
      System.out.println(notice);
    }
    startRole(foldersOfTheProcess);
    LOG.info(
        "Started {} of cluster {} at {}, with {}",
        node.name(),
        secret.clusterId(),
        node.address(),
        node.share());
  }

  private void startRole(List<Path> foldersOfTheProcess) {
    Optional<Identity> identity = secret.identityFor(node.address());
    RealHost host =
        new RealHost(
            new RealHost.Settings(
                node.dir(),
                new Transport.Settings(node.address(), secret, identity, Transport.TICK_MS),
                node.share().lanes(node.role()),
                (long) node.share().tablesMib(node.role()) << 20,
                NodeProcess::halt));
    // No commit waits for a collector's loops, and its purge waits for its compactions.
    if (node.role() == Role.STORE || node.role() == Role.LEDGER) {
      FolderDisk.lowerCompactionPriority();
    }
    VersionFile.follow(foldersOfTheProcess, host.addressing().clusterVersion());
    Usage.report(host, node.dir());
    if (node.dir().equals(foldersOfTheProcess.getFirst())) {
      DirectMemoryWatch.start(host);
    }
    reportSettings(host);
    node.ownProbes().ifPresent(address -> Probes.serve(address, host, node));
    if (holdsData()) {
      keepBallast(host);
    }
    Peers peers =
        new Peers(
            new Member(node.name(), node.role(), node.address().toString(), node.rack()),
            node.ledgers().stream().map(Address::toString).toList());
    switch (node.role()) {
      case LEDGER -> startLedger(host, peers);
      case RELAY -> Roles.startRelay(host, peers);
      case STORE ->
          atExit(
              Roles.startStore(host, peers)::saveAll,
              LAST_SAVE,
              "The node stops before it has saved; the ledger has the rest.");
      case COLLECTOR -> Roles.startCollector(host, peers);
      case GATEWAY -> startGateway(host, peers);
    }
    LAST_STEPS.addFirst(host.counters().get(Heartbeat.STOPPING)::increment);
  }

  /** The ledger's leader compares them with the database's. */
  private void reportSettings(Host host) {
    host.counters().get(Heartbeat.NEWEST_CLUSTER_VERSION).add(Codec.SCHEMA);
    host.counters().get(Heartbeat.RELEASE).add(Release.of(NodeProcess.class).number());
    host.counters().get(Heartbeat.SECRET_FINGERPRINT).add(secret.fingerprint());
    host.counters().get(Heartbeat.CONFIGURED_LEDGERS).add(node.ledgers().size());
    if (node.named().contains("grace")) {
      host.counters().get(Heartbeat.CONFIGURED_GRACE_MS).add(node.grace().toMillis());
    }
    if (node.named().contains("partitions")) {
      host.counters().get(Heartbeat.CONFIGURED_PARTITIONS).add(node.partitions());
    }
  }

  private boolean holdsData() {
    return node.role() != Role.GATEWAY && node.role() != Role.RELAY;
  }

  private void keepBallast(Host host) {
    Loop loop = host.newLoop("ballast");
    loop.repeat(BALLAST_CHECK_MS, () -> loop.awaitOffloaded(() -> adjustBallast(host.disk())));
  }

  /** An exhausted disk is given room only once, since whatever took its space may go on. */
  private void adjustBallast(Disk disk) {
    try {
      if (disk.isExhausted() && !gaveUpBallast) {
        gaveUpBallast = true;
        LOG.warn("The disk has no byte left, so this node gives up some of its ballast");
        Ballast.makeRoom(node.dir(), 0);
      } else if (!disk.isFull()) {
        gaveUpBallast = false;
      }
      Ballast.adjust(node.dir(), disk);
    } catch (IOException e) {
      LOG.warn("The space for a start on a full disk could not be adjusted: {}", e.toString());
    }
  }

  /**
   * Starts the work when the process is told to stop, and waits until it reports that it is done.
   */
  private static void atExit(Consumer<Runnable> work, Duration patience, String otherwise) {
    Runnable hook =
        () -> {
          CountDownLatch done = new CountDownLatch(1);
          work.accept(done::countDown);
          if (!Uninterruptibles.awaitUninterruptibly(done, patience)) {
            System.err.println(otherwise);
          }
          NodeLog.flush(LOG_PATIENCE_SECONDS);
        };
    LAST_STEPS.addFirst(hook);
  }

  private void startLedger(Host host, Peers peers) {
    LeaderClasses.loadSoon();
    // Raft has no handshake of its own, so it needs TLS even on loopback.
    Identity identity = secret.identity();
    RatisConsensus.Settings raft =
        new RatisConsensus.Settings(
            node.raftFolder(),
            secret.clusterId(),
            peers.self().address(),
            peers.ledgers(),
            new RatisConsensus.Tls(identity.keys().getKeyManagers()[0], identity.trustInMembers()));
    Roles.startLedger(
        host,
        peers,
        new Founding(node.partitions(), node.grace().toMillis(), node.stores(), node.collectors()),
        (loop, network) -> {
          CommandLog.serveOn(network);
          RatisConsensus consensus = new RatisConsensus(host, loop, network, raft);
          atExit(consensus::retire, HAND_OVER, "The node stops before another has taken the lead.");
          return consensus;
        });
  }

  private void startGateway(RealHost host, Peers peers) {
    Optional<KeyedCertificate> certificate = certificateForClients();
    if (certificate.filter(secret::isRetiring).isPresent()) {
      host.counters().get(Heartbeat.OLD_CERTIFICATE).add(1);
    }
    // Each lane shares a thread with some of the clients' connections, and its own to the ledger.
    EventLoopGroup threads = EventLoopGroups.newEventLoopGroup(host.lanes(), "gateway", true);
    Class<? extends Channel> sockets = TransportType.socketChannelType(threads);
    List<Database> lanes =
        Roles.startGateway(
            host, peers, _ -> host.newLoopOn(threads.next(), sockets, Set.copyOf(peers.ledgers())));
    ApiServer api =
        ApiServer.start(
            new ApiServer.Settings(
                node.http().host(),
                node.http().port(),
                secret.tokens(),
                certificate.map(own -> new ApiServer.Tls(own.keys())).orElse(null)),
            lanes,
            threads);
    LAST_STEPS.addFirst(() -> api.drain(LAST_CALLS));
  }

  private Optional<KeyedCertificate> certificateForClients() {
    if (node.certificate().isPresent()) {
      Path chain = node.certificate().get();
      return Optional.of(KeyedCertificate.read(chain, node.certificateKey().orElse(chain)));
    }
    List<String> hosts = List.of(node.http().host(), node.address().host());
    return node.http().isLoopback()
        ? Optional.empty()
        : Optional.of(
            new GatewayCertificate(node.secret()).load(secret, hosts, node.publicNames()));
  }

  /** After an unexpected failure the state in memory is in doubt, so nothing more may run. */
  private static void halt(Thread thread, Throwable failure) {
    try {
      LOG.error("The node stops, because thread {} failed", thread.getName(), failure);
      NodeLog.flush(LOG_PATIENCE_SECONDS);
      Throwable cause = Throwables.getRootCause(failure);
      System.err.println(
          "The node stops: "
              + (cause instanceof UnsatisfiedLinkError unloaded
                  ? NativeLibraries.advice(unloaded)
                  : cause));
    } finally {
      Runtime.getRuntime().halt(FAILED);
    }
  }
}
