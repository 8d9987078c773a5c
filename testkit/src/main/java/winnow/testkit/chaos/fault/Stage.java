package winnow.testkit.chaos.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.client.Operator;
import winnow.model.Role;
import winnow.platform.SetupFailure;
import winnow.server.local.ClusterFile;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.testkit.chaos.load.Wire;
import winnow.testkit.chaos.load.Workload;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.v1.StatusReply;

/**
 * The local cluster as faults act on it. Like a supervisor, it restarts a node that stops by
 * itself.
 */
final class Stage {
  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(5);

  /** Longer than the ledger takes to notice that a node has gone. */
  private static final Duration STEADY = Duration.ofSeconds(3);

  private static final Duration POLL = Duration.ofMillis(200);
  private static final int WITH_SPARE = 4;
  private static final List<Role> HOLDERS = List.of(Role.STORE, Role.COLLECTOR);

  final SplittableRandom random;
  private final TestCluster cluster;
  private final Wire wire;
  private final Recorder recorder;
  private final Rig rig;
  private final Set<String> retired = new HashSet<>();
  private final Set<String> withOtherFolder = new HashSet<>();
  private final List<String> effects = new ArrayList<>();
  private String fault = "";

  Stage(TestCluster cluster, Wire wire, Recorder recorder, Rig rig, SplittableRandom random) {
    this.cluster = cluster;
    this.wire = wire;
    this.recorder = recorder;
    this.rig = rig;
    this.random = random;
  }

  /**
   * Returns whether the cluster was healthy again in time. With {@code amid}, the fault strikes as
   * a burst falls due, while a store and a collector arrive and two others are drained.
   */
  boolean play(Fault next, Optional<Workload> amid) {
    fault = next + (amid.isPresent() ? " *" : "");
    try {
      List<String> leaving = amid.map(this::burstAndRebalance).orElse(List.of());
      effects.clear();
      withOtherFolder.clear();
      next.strike(this);
      recorder.note(Entry.Kind.REPAIRED, fault, String.join(", ", effects));
      awaitHealth();
      // A drain must outlast any fault. But a node that has lost its folder may join as new.
      leaving.stream().filter(withOtherFolder::contains).forEach(this::drain);
      leaving.forEach(this::retireWhenEmpty);
      recorder.note(Entry.Kind.RECOVERED, fault, "");
      return true;
    } catch (Violation | SetupFailure e) {
      recorder.note(Entry.Kind.NOT_RECOVERED, fault, String.valueOf(e.getMessage()));
      return false;
    }
  }

  void begin(Object detail) {
    recorder.note(Entry.Kind.FAULT, fault, detail.toString());
  }

  /** Adds to what the record says of the fault when it is over. */
  void report(String effect) {
    effects.add(effect);
  }

  Optional<ProcessHandle> process(String node) {
    return cluster.local().process(node);
  }

  List<String> all() {
    return cluster.nodes().stream()
        .map(TestCluster.Node::name)
        .filter(name -> !retired.contains(name))
        .toList();
  }

  List<String> all(Role role) {
    return all().stream().filter(name -> name.startsWith(role.word())).toList();
  }

  String any(Role role) {
    return anyOf(all(role));
  }

  /** The first must stay, since it may be damaged. */
  String anyButFirst(Role role) {
    return anyOf(all(role).stream().skip(1).toList());
  }

  String anyOf(List<String> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  String leader() {
    return awaitStatus(status -> !status.getLeader().isEmpty()).getLeader();
  }

  /** A ledger member, which is the leader half of the time, a store and a collector. */
  List<String> oneOfEach() {
    return List.of(
        random.nextBoolean() ? leader() : any(Role.LEDGER), any(Role.STORE), any(Role.COLLECTOR));
  }

  /** From a blip that nothing may notice to an absence that outlasts the window. */
  void linger() {
    Time.sleep(
        Duration.ofMillis(
            random.nextInt(4) == 0 ? random.nextInt(200, 2000) : random.nextInt(3000, 15_000)));
  }

  /** All die at once, and have let go of their files when this returns. */
  void kill(List<String> nodes) {
    List<ProcessHandle> processes = nodes.stream().flatMap(node -> process(node).stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  void start(List<String> nodes) {
    nodes.forEach(cluster.local()::start);
  }

  void signal(String signal, List<String> nodes) {
    nodes.forEach(
        node ->
            process(node)
                .ifPresent(
                    process -> Command.run("kill", "-" + signal, Long.toString(process.pid()))));
  }

  /** Each link is a sender and a receiver. TCP needs both directions, so either may fall silent. */
  void cut(List<List<String>> links) {
    links.forEach(link -> network().cut(link.getFirst(), link.getLast()));
  }

  Path folder(String node) {
    return cluster.local().folder(node);
  }

  /** Empties a stopped node's folder, or puts an older one in its place. */
  void changeFolder(String node, Consumer<Path> how) {
    withOtherFolder.add(node);
    how.accept(folder(node));
  }

  Namespaces network() {
    return Objects.requireNonNull(rig.network());
  }

  Volume volume() {
    return Objects.requireNonNull(rig.volume());
  }

  Clocks clocks() {
    return Objects.requireNonNull(rig.clocks());
  }

  void rebuildIndex() {
    begin("");
    cluster.client().operator().rebuild();
  }

  /** Makes it four of the role. Every node that was retired comes back too, empty. */
  void add(Role role) {
    retired.clear();
    int count = Math.max(WITH_SPARE, all(role).size());
    var options =
        role == Role.STORE
            ? new LocalCluster.Options().stores(count)
            : new LocalCluster.Options().collectors(count);
    LocalCluster.up(cluster.local().dir(), rig.place(options));
  }

  /** Starts a ledger node that is no member yet, and returns its address. */
  String startLedgerNode() {
    var options = new LocalCluster.Options().ledgers(all(Role.LEDGER).size() + 1);
    return LocalCluster.up(cluster.local().dir(), rig.place(options)).joiningLedgers().getFirst();
  }

  /** Stops the members that have been removed, and throws their disks away. */
  void followMembers(List<String> addresses) {
    cluster.local().followMembers(addresses).forEach(Disks::wipe);
  }

  /** The nodes are killed, and no supervisor restarts them meanwhile. */
  void whileOff(List<String> nodes, Runnable meanwhile) {
    retired.addAll(nodes);
    kill(nodes);
    meanwhile.run();
    nodes.forEach(retired::remove);
    start(nodes);
  }

  Operator operator() {
    return cluster.client().operator();
  }

  void drain(String node) {
    awaitStatus(this::allAreUp);
    cluster.client().operator().drain(node);
  }

  void retireWhenEmpty(String node) {
    awaitStatus(
        status ->
            status.getHealthy()
                && status.getNodesList().stream()
                    .noneMatch(each -> each.getName().equals(node) && each.getCopies() > 0));
    // Until the node has reported that it is empty, stopping it counts as a crash in the drain.
    awaitHealth();
    retire(node);
    awaitStatus(
        status -> status.getNodesList().stream().noneMatch(each -> each.getName().equals(node)));
  }

  /** Switches the node off, and throws its disk away. */
  void retire(String node) {
    retired.add(node);
    kill(List.of(node));
    Disks.wipe(folder(node));
  }

  void awaitCommits() {
    long before = awaitStatus(_ -> true).getCommits();
    awaitStatus(status -> status.getCommits() > before);
  }

  void awaitHealth() {
    long repaired = System.nanoTime();
    awaitStatus(
        status ->
            Time.since(repaired).compareTo(STEADY) > 0 && status.getHealthy() && allAreUp(status));
  }

  private List<String> burstAndRebalance(Workload workload) {
    HOLDERS.stream()
        .filter(role -> cluster.nodes(role.word()).size() < WITH_SPARE)
        .forEach(this::add);
    List<String> leaving = HOLDERS.stream().map(this::anyButFirst).toList();
    workload.burst(
        () -> {
          start(List.copyOf(retired));
          retired.clear();
        });
    leaving.forEach(this::drain);
    Time.sleep(Duration.ofMillis(random.nextInt(2000)));
    return leaving;
  }

  private boolean allAreUp(StatusReply status) {
    return status.getNodesList().stream()
        .filter(StatusReply.Node::getUp)
        .map(StatusReply.Node::getName)
        .toList()
        .containsAll(all());
  }

  StatusReply awaitStatus(Predicate<StatusReply> wanted) {
    for (long start = System.nanoTime(); ; Time.sleep(POLL)) {
      restartStopped();
      Optional<StatusReply> status = wire.status();
      if (status.filter(wanted).isPresent()) {
        return status.get();
      }
      if (Time.since(start).compareTo(RECOVERY_LIMIT) > 0) {
        throw new Violation(
            "still, after %d minutes: %s"
                .formatted(
                    RECOVERY_LIMIT.toMinutes(),
                    status.map(last -> last.getBlockersList().toString()).orElse("no status")));
      }
    }
  }

  private void restartStopped() {
    for (ClusterFile.Node node : cluster.local().file().nodes()) {
      if (!retired.contains(node.name()) && ProcessHandle.of(node.pid()).isEmpty()) {
        recorder.note(Entry.Kind.NODE_STOPPED, node.name(), lastWords(node));
        start(List.of(node.name()));
      }
    }
  }

  private static String lastWords(ClusterFile.Node node) {
    try (Stream<String> printed =
        Files.lines(Path.of(node.log()).resolveSibling(node.name() + ".out"))) {
      return printed.limit(6).collect(Collectors.joining(" | "));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
