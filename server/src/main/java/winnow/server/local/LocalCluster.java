package winnow.server.local;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import winnow.consensus.RestoredMark;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.platform.Folders;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;
import winnow.platform.disk.Ballast;
import winnow.platform.net.FreePorts;
import winnow.platform.security.CredentialsFolder;
import winnow.platform.security.Secret;
import winnow.server.node.Durations;
import winnow.server.node.NodeFolder;
import winnow.server.node.NodeSettings;

/**
 * A whole cluster on this machine, one process for each node, all under one folder. The processes
 * outlive this one. Whatever cannot be done throws {@link SetupFailure}.
 */
public final class LocalCluster {
  private static final Duration COMMITS_LIMIT = Duration.ofMinutes(3);
  private static final Duration HEALTH_LIMIT = Duration.ofSeconds(30);

  /** What is left unsaid keeps its present value, or the default in a new cluster. */
  public static final class Options {
    final Map<Role, Integer> counts = new EnumMap<>(Role.class);
    Optional<Integer> port = Optional.empty();
    Optional<Integer> partitions = Optional.empty();
    Optional<Integer> racks = Optional.empty();
    Optional<Duration> grace = Optional.empty();
    Optional<Integer> memoryMib = Optional.empty();
    boolean restored;
    UnaryOperator<String> hosts = _ -> "127.0.0.1";
    Function<String, List<String>> wrappers = _ -> List.of();

    /** The first of the cluster's ports, or 0 for any free range. */
    public Options port(int first) {
      port = Optional.of(first);
      return this;
    }

    public Options ledgers(int count) {
      return count(Role.LEDGER, count);
    }

    public Options relays(int count) {
      return count(Role.RELAY, count);
    }

    public Options stores(int count) {
      return count(Role.STORE, count);
    }

    public Options collectors(int count) {
      return count(Role.COLLECTOR, count);
    }

    public Options gateways(int count) {
      return count(Role.GATEWAY, count);
    }

    public Options partitions(int count) {
      partitions = Optional.of(count);
      return this;
    }

    public Options racks(int count) {
      if (count < 1) {
        throw new SetupFailure("--racks must be at least 1, not " + count + ".");
      }
      racks = Optional.of(count);
      return this;
    }

    public Options grace(Duration window) {
      grace = Optional.of(window);
      return this;
    }

    /** The memory that each node plans for, from its next start. */
    public Options memoryMib(int each) {
      memoryMib = Optional.of(each);
      return this;
    }

    /** Whether the folders are older copies, so that reclaiming must begin paused. */
    public Options restored(boolean isRestored) {
      restored = isRestored;
      return this;
    }

    /** Each new node's IP address, by its name. Its calls to other nodes come from there too. */
    public Options hosts(UnaryOperator<String> byName) {
      hosts = byName;
      return this;
    }

    /** A command that execs each new node's own, such as {@code ip netns exec NAME}. */
    public Options wrappers(Function<String, List<String>> byName) {
      wrappers = byName;
      return this;
    }

    private Options count(Role role, int count) {
      counts.put(role, count);
      return this;
    }
  }

  private final Path dir;
  private final Processes processes;

  private LocalCluster(Path dir) {
    try {
      this.dir = TrustedPaths.require(dir).toRealPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    processes = new Processes(this.dir);
  }

  /**
   * Creates the cluster or adds to it, starts whichever nodes are not running, and returns when it
   * takes commits and, unless that takes long, is healthy.
   */
  public static LocalCluster up(Path dir, Options options) {
    LocalCluster cluster = create(dir);
    cluster.bringUp(options);
    return cluster;
  }

  /** Creates the cluster if there is none, and checks that all its nodes can start together. */
  static LocalCluster prepareToServe(Path dir, Options options) {
    LocalCluster cluster = create(dir);
    cluster.exclusively(
        () -> {
          if (Folders.exists(dir.resolve(Layout.FILE))) {
            OneProcess.requireFit(Layout.read(dir), cluster.processes);
          }
          Layout layout = cluster.plan(options);
          return cluster.prepare(layout, layout.slots(), options.restored);
        });
    return cluster;
  }

  private static LocalCluster create(Path dir) {
    try {
      TrustedPaths.createFolder(dir);
    } catch (IOException e) {
      throw new SetupFailure("cannot make the folder " + dir + ": " + e, e);
    }
    return new LocalCluster(dir);
  }

  /** Starts whichever nodes are not running, and waits as {@link #up(Path, Options)} does. */
  public void up() {
    bringUp(new Options());
  }

  /** An existing cluster, running or not. */
  public static LocalCluster open(Path dir) {
    if (!Folders.exists(dir.resolve(Layout.FILE))) {
      throw ClusterFile.noCluster(dir);
    }
    return new LocalCluster(dir);
  }

  public Path dir() {
    return dir;
  }

  public ClusterFile file() {
    return ClusterFile.read(dir);
  }

  public Path folder(String name) {
    return dir.resolve(Layout.read(dir).slot(name).name());
  }

  /** The node's process, if it is running. */
  public Optional<ProcessHandle> process(String name) {
    Layout layout = Layout.read(dir);
    return Optional.ofNullable(processes.running(layout).get(layout.slot(name).name()));
  }

  /** Whether 'winnow serve' runs it now. */
  public boolean isServed() {
    return processes.areServed(Layout.read(dir));
  }

  /** Ends the node with SIGKILL, and returns once it is gone. */
  public void kill(String name) {
    Processes.kill(process(name).stream().toList());
  }

  /** Starts the node unless it is running, and does not wait for it. */
  public void start(String name) {
    exclusively(
        () -> {
          Layout layout = Layout.read(dir);
          return launch(layout, List.of(layout.slot(name)));
        });
  }

  /** Asks the nodes to stop, starts them again once all have, and does not wait for them. */
  void restart(List<Layout.Slot> slots) {
    exclusively(
        () -> {
          Processes.stop(slots.stream().flatMap(slot -> process(slot.name()).stream()).toList());
          return launch(Layout.read(dir), slots);
        });
  }

  /** The addresses of the ledger nodes that wait to be made members. */
  public List<String> joiningLedgers() {
    return Layout.read(dir).of(Role.LEDGER).stream()
        .filter(slot -> !slot.isMember())
        .map(slot -> slot.address().toString())
        .toList();
  }

  /**
   * Notes that the ledger now has these members, for the nodes' next starts. A member that was
   * removed is stopped for good. Returns the folders of those, which stay.
   */
  public List<Path> followMembers(List<String> addresses) {
    return exclusively(
        () -> {
          Layout before = Layout.read(dir);
          Layout after = before.withMembers(addresses);
          if (after.slots().stream().noneMatch(Layout.Slot::isMember)) {
            throw new SetupFailure("none of the ledger's members is now a node of " + dir + ".");
          }
          List<String> removed =
              before.slots().stream()
                  .filter(slot -> slot.isMember() && !after.slots().contains(slot))
                  .map(Layout.Slot::name)
                  .toList();
          Processes.stop(removed.stream().flatMap(name -> process(name).stream()).toList());
          var _ = launch(after, List.of());
          return removed.stream().map(dir::resolve).toList();
        });
  }

  /** Brings cluster.json up to date with the secret and the running nodes. */
  public void publish() {
    exclusively(() -> launch(Layout.read(dir), List.of()));
  }

  Readiness readiness() {
    return new Readiness(file().gateways(), Secret.read(dir.resolve(Secret.FILE)));
  }

  /** Stops every node, and returns how many were running. The data stays. */
  public int down() {
    return exclusively(
        () -> {
          Layout layout = Layout.read(dir);
          Map<String, ProcessHandle> running = processes.running(layout);
          // With no gateway left, the stores can fetch and save the last commits.
          for (Role role : List.of(Role.GATEWAY, Role.STORE)) {
            Processes.stop(
                Maps.filterKeys(running, name -> layout.slot(name).role() == role).values());
          }
          Processes.stop(running.values());
          return running.size();
        });
  }

  private void bringUp(Options options) {
    boolean founding = !Folders.exists(dir.resolve(Layout.FILE));
    Map<Layout.Slot, ProcessHandle> launched =
        exclusively(
            () -> {
              Layout layout = plan(options);
              processes.requireSeparate(layout);
              if (options.restored && hasUnmarkedMemberRunning(layout)) {
                throw new SetupFailure(
                    "--restored is for a stopped cluster, and this one's ledger is running. Run 'winnow pause' at once.");
              }
              return launch(layout, layout.slots(), options.restored);
            });
    Optional<Duration> grace;
    try {
      grace = awaitReady(launched).grace();
    } catch (SetupFailure e) {
      if (founding) {
        Processes.stop(launched.values());
      }
      throw e;
    }
    // Only the ledger knows the window, since operators can change it.
    if (options.grace.isPresent() && grace.isPresent() && !options.grace.equals(grace)) {
      throw new SetupFailure(
          "the cluster is up, but its grace window is %s, and 'up' does not change that. Leave out --grace, or use 'winnow grace'."
              .formatted(Durations.format(grace.get())));
    }
  }

  /** Those that a failed start with {@code --restored} has left running still have their marks. */
  private boolean hasUnmarkedMemberRunning(Layout layout) {
    Map<String, ProcessHandle> running = processes.running(layout);
    return layout.of(Role.LEDGER).stream()
        .filter(slot -> running.containsKey(slot.name()))
        .map(slot -> NodeSettings.parse(layout.settings(dir, slot)))
        .anyMatch(node -> !new RestoredMark(node.raftFolder()).isSet());
  }

  private Layout plan(Options options) {
    if (Folders.exists(dir.resolve(Layout.FILE))) {
      return Layout.read(dir).grow(options);
    }
    int port = options.port.orElse(NodeSettings.DEFAULT_HTTP_PORT);
    if (port == 0) {
      port = FreePorts.reserve(dir, Layout.found(options, 1).slots().getLast().lastPort());
    }
    return Layout.found(options, port);
  }

  private Map<Layout.Slot, ProcessHandle> launch(Layout layout, List<Layout.Slot> wanted) {
    return launch(layout, wanted, false);
  }

  /**
   * Starts nothing until every setting, port and folder has been checked. Returns those that it
   * started.
   */
  private Map<Layout.Slot, ProcessHandle> launch(
      Layout layout, List<Layout.Slot> wanted, boolean restored) {
    Map<String, ProcessHandle> running = processes.running(layout);
    List<Layout.Slot> missing =
        wanted.stream().filter(slot -> !running.containsKey(slot.name())).toList();
    Secret secret = prepare(layout, missing, restored);
    Map<Layout.Slot, ProcessHandle> launched = new LinkedHashMap<>();
    missing.forEach(slot -> launched.put(slot, processes.start(layout, slot)));
    launched.forEach((slot, process) -> running.put(slot.name(), process));
    ClusterFile.publish(dir, layout, secret, running);
    return launched;
  }

  private Secret prepare(Layout layout, List<Layout.Slot> missing, boolean restored) {
    List<NodeSettings> nodes =
        missing.stream().map(slot -> NodeSettings.parse(layout.settings(dir, slot))).toList();
    nodes.forEach(Ports::requireFree);

    Path secretFile = dir.resolve(Secret.FILE);
    boolean hasSecret = Folders.exists(secretFile) || Folders.exists(dir.resolve(Layout.FILE));
    Secret secret = hasSecret ? Secret.read(secretFile) : Secret.create(dir);
    nodes.forEach(node -> NodeFolder.check(node, secret.clusterId()));
    nodes.forEach(LocalCluster::makeRoomToStart);
    if (restored) {
      nodes.stream().filter(node -> node.role() == Role.LEDGER).forEach(LocalCluster::markRestored);
    }
    certifyGateways(layout);
    JsonFiles.write(dir.resolve(Layout.FILE), layout);
    return secret;
  }

  /** Every member has its mark before any starts, so it does not matter which of them crash. */
  private static void markRestored(NodeSettings member) {
    try {
      TrustedPaths.createFolder(member.dir());
    } catch (IOException e) {
      throw new SetupFailure("cannot make the folder " + member.dir() + ": " + e, e);
    }
    new RestoredMark(member.raftFolder()).set();
  }

  /** The cluster's own files are written before any node can give up its ballast. */
  private static void makeRoomToStart(NodeSettings node) {
    try {
      Ballast.makeRoom(node.dir(), 0);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot make room to start " + node.name() + ": " + e, e);
    }
  }

  private void certifyGateways(Layout layout) {
    List<String> hosts =
        layout.of(Role.GATEWAY).stream()
            .filter(slot -> !slot.http().isLoopback())
            .map(Layout.Slot::host)
            .toList();
    CredentialsFolder credentials = new CredentialsFolder(dir);
    if (!credentials.gatewayCertificate().covers(hosts)) {
      credentials.issueToGateways(hosts);
    }
  }

  private Readiness awaitReady(Map<Layout.Slot, ProcessHandle> launched) {
    ClusterFile file = file();
    Readiness cluster = readiness();
    if (!Processes.within(
        COMMITS_LIMIT, () -> processes.haveStarted(launched) && cluster.takesCommits())) {
      throw new SetupFailure(
          "the cluster takes no commits after %s: %s. See the logs in %s, and 'A lost ledger quorum' in docs/runbook.md."
              .formatted(Durations.format(COMMITS_LIMIT), cluster.obstacle(), dir.resolve("logs")));
    }
    // Until it hears from a restarted node, the ledger may go by the last report of its old life.
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2 * Heartbeat.INTERVAL_MS));
    // A node that is copying much data may take longer, and is no reason to fail.
    Processes.within(
        HEALTH_LIMIT,
        () -> processes.haveStarted(launched) && cluster.healthy(file.nodes().size()));
    return cluster;
  }

  /** One command at a time starts and stops the nodes. A file lock does not exclude threads. */
  private <T> T exclusively(Supplier<T> work) {
    synchronized (LocalCluster.class) {
      try (FileChannel file =
          FileChannel.open(
              dir.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        file.lock();
        return work.get();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot lock " + dir + ": " + e, e);
      }
    }
  }
}
