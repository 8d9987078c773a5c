package winnow.testkit.chaos.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.model.Role;
import winnow.testkit.Time;
import winnow.v1.StatusReply;
import winnow.v1.StatusReply.Survives;
import winnow.world.real.Strace;

/** The ways of harming nodes that faults are made of. */
record Harm(Stage stage) {
  private static final int RANDOM_CUTS = 10;
  private static final List<Long> JUMP_SECONDS = List.of(7L, 900L, 86_400L, 400 * 86_400L);
  private static final List<Integer> FAILING_EVERY = List.of(1, 2, 3, 10);

  /** Bodies and tables are read at an offset, logs in sequence, and folders are listed. */
  private static final List<String> READS = List.of("pread64", "read", "getdents64");

  /** Long enough for a node to start, and to begin its copies. */
  private static final Duration START = Duration.ofSeconds(8);

  /** Several times what a slow leader may take to hand over. */
  private static final Duration HALF_DEAD = Duration.ofSeconds(20);

  private static final Duration BETWEEN_BURSTS = Duration.ofMillis(200);

  private static final Duration GIVEN_UP_AFTER = Duration.ofMinutes(5);
  private static final Duration QUICK_REPAIR = Duration.ofSeconds(20);

  void kill(List<String> nodes) {
    whileDead(nodes, stage::linger);
  }

  void pause(List<String> nodes) {
    stage.begin(nodes);
    stage.signal("STOP", nodes);
    stage.linger();
    stage.signal("CONT", nodes);
  }

  /** Cuts the links between these nodes and the rest. Clients still reach every gateway. */
  void cut(List<String> side, boolean outward, boolean inward) {
    stage.begin(side);
    List<List<String>> links = new ArrayList<>();
    for (String other : stage.all().stream().filter(node -> !side.contains(node)).toList()) {
      for (String node : side) {
        if (outward) {
          links.add(List.of(node, other));
        }
        if (inward) {
          links.add(List.of(other, node));
        }
      }
    }
    stage.cut(links);
    stage.linger();
    stage.network().heal();
  }

  void cutAtRandom() {
    List<String> nodes = stage.all();
    List<List<String>> links =
        Stream.generate(() -> List.of(stage.anyOf(nodes), stage.anyOf(nodes)))
            .filter(link -> !link.getFirst().equals(link.getLast()))
            .distinct()
            .limit(RANDOM_CUTS)
            .toList();
    stage.begin(links);
    stage.cut(links);
    stage.linger();
    stage.network().heal();
  }

  void narrow(String node, String bucket) {
    stage.begin(node);
    stage.network().whileNarrowed(node, bucket, () -> Time.sleep(HALF_DEAD));
  }

  /** The node runs only in short bursts, which come often enough for its heartbeats. */
  void starve(String node) {
    stage.begin(node);
    for (long start = System.nanoTime(); Time.since(start).compareTo(HALF_DEAD) < 0; ) {
      stage.signal("STOP", List.of(node));
      Time.sleep(BETWEEN_BURSTS);
      stage.signal("CONT", List.of(node));
      Time.sleep(BETWEEN_BURSTS.dividedBy(20));
    }
  }

  void slowDisk(String node) {
    stage.begin(node);
    ProcessHandle process = stage.process(node).orElseThrow();
    try (var _ = Strace.inject(process, "fsync,fdatasync", "delay_enter=450ms", List.of())) {
      Time.sleep(HALF_DEAD);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void wipe(List<String> nodes) {
    whileDead(
        nodes,
        () -> {
          nodes.forEach(node -> stage.changeFolder(node, Disks::wipe));
          stage.linger();
        });
  }

  /**
   * The nodes return with an earlier copy of their disks, and {@code alsoKilled} with their own.
   */
  void rollBack(List<String> nodes, List<String> alsoKilled) {
    whileDead(nodes, () -> nodes.forEach(node -> Disks.backUp(stage.folder(node))));
    stage.awaitHealth();
    stage.linger();
    whileDead(
        Stream.concat(nodes.stream(), alsoKilled.stream()).distinct().toList(),
        () -> nodes.forEach(node -> stage.changeFolder(node, Disks::rollBack)));
  }

  void damage(String fileNames, Role... roles) {
    List<String> nodes = firstOf(roles);
    // How many draws it takes depends on the files, and must not change the faults that follow.
    SplittableRandom random = stage.random.split();
    stage.kill(nodes);
    stage.begin(
        nodes.stream().map(node -> Disks.damage(stage.folder(node), fileNames, random)).toList());
    stage.start(nodes);
  }

  /** One of a store's segment files goes missing, and another loses its second half. */
  void loseSegments() {
    List<String> store = firstOf(Role.STORE);
    SplittableRandom random = stage.random.split();
    whileDead(store, () -> Disks.loseSegments(stage.folder(store.getFirst()), random));
  }

  /** Damage that nobody has read must not spread as each other store is emptied in its turn. */
  void damageThenReplaceStores() {
    damage(".*\\.seg", Role.STORE);
    replaceOtherStores(() -> {});
  }

  /** The disks of a running store, collector and ledger member fail some reads, for a while. */
  void failReads() {
    List<String> nodes = firstOf(Role.STORE, Role.COLLECTOR, Role.LEDGER);
    stage.begin(nodes);
    whileReadsFail(nodes, ".*", String.join(",", READS), stage::linger);
  }

  /** A start reads what a running node never does, such as its logs and manifests. */
  void failReadsAtStart() {
    List<String> nodes = firstOf(Role.STORE, Role.COLLECTOR, Role.LEDGER);
    whileDead(nodes, () -> {});
    // One kind at a time, or a listing would always be the first to fail.
    whileReadsFail(nodes, ".*", stage.anyOf(READS), () -> Time.sleep(START));
  }

  /** A new copy must not take what its peer cannot read for a body, or for nothing there. */
  void failReadsAndReplaceStores() {
    List<String> source = firstOf(Role.STORE);
    stage.begin(source);
    replaceOtherStores(
        () -> whileReadsFail(source, ".*\\.seg", "pread64", () -> Time.sleep(START)));
  }

  void restartInTurn() {
    stage.begin(stage.all());
    for (String node : stage.all()) {
      stage.kill(List.of(node));
      stage.start(List.of(node));
      stage.awaitHealth();
    }
  }

  void losePower() {
    whileDead(stage.all(), stage.volume()::losePower);
  }

  /** The first restart finds writes that were never fsynced, and must not take them for durable. */
  void killThenLosePower() {
    whileDead(stage.all(), () -> {});
    stage.awaitCommits();
    losePower();
  }

  /** Every clock jumps by itself. Then some nodes restart, which may also change the leader. */
  void jumpClocks() {
    Map<String, Duration> jumps = new LinkedHashMap<>();
    for (String node : stage.all()) {
      long seconds = JUMP_SECONDS.get(stage.random.nextInt(JUMP_SECONDS.size()));
      jumps.put(node, Duration.ofSeconds(stage.random.nextBoolean() ? seconds : -seconds));
    }
    stage.begin(jumps);
    jumps.forEach(stage.clocks()::set);
    stage.linger();
    List<String> restarted = stage.oneOfEach();
    stage.kill(restarted);
    stage.start(restarted);
    stage.awaitHealth();
    jumps.keySet().forEach(node -> stage.clocks().set(node, Duration.ZERO));
  }

  void fillDisk(Consumer<Volume> how) {
    stage.begin("");
    how.accept(stage.volume());
    stage.linger();
    stage.volume().free();
  }

  /** Adds a node, and drains an older one. */
  void replace(Role role) {
    String old = stage.anyButFirst(role);
    stage.begin(old);
    stage.add(role);
    stage.drain(old);
    stage.retireWhenEmpty(old);
  }

  /** Of four stores and four collectors, one each dies, and nobody tells the cluster. */
  void loseForGood() {
    stage.add(Role.STORE);
    stage.add(Role.COLLECTOR);
    stage.awaitHealth();
    List<String> lost = List.of(stage.anyButFirst(Role.STORE), stage.anyButFirst(Role.COLLECTOR));
    stage.begin(lost);
    lost.forEach(stage::retire);
    Time.sleep(GIVEN_UP_AFTER);
  }

  /** A rack stays off until the others have made its stores' copies again, and then returns. */
  void loseZone() {
    StatusReply before = stage.awaitStatus(status -> status.getSurvives() == Survives.ANY_RACK);
    String rack =
        stage.anyOf(before.getNodesList().stream().map(StatusReply.Node::getRack).toList());
    List<String> zone =
        before.getNodesList().stream()
            .filter(node -> node.getRack().equals(rack) && stage.all().contains(node.getName()))
            .map(StatusReply.Node::getName)
            .toList();
    List<String> stores = zone.stream().filter(stage.all(Role.STORE)::contains).toList();
    stage.operator().setRepairAfter(QUICK_REPAIR);
    stage.begin(zone);
    stage.whileOff(
        zone,
        () ->
            stage.awaitStatus(
                status ->
                    status.getSurvives() != Survives.ANY_RACK
                        && status.getGoneList().stream()
                            .map(StatusReply.Gone::getName)
                            .toList()
                            .containsAll(stores)));
    stage.operator().setRepairAfter(GIVEN_UP_AFTER);
    stage.awaitStatus(status -> status.getSurvives() == Survives.ANY_RACK);
  }

  private List<String> firstOf(Role... roles) {
    return Stream.of(roles).map(role -> stage.all(role).getFirst()).toList();
  }

  private void replaceOtherStores(Runnable asEachStarts) {
    for (String store : stage.all(Role.STORE).stream().skip(1).toList()) {
      stage.awaitHealth();
      stage.kill(List.of(store));
      stage.changeFolder(store, Disks::wipe);
      stage.start(List.of(store));
      asEachStarts.run();
    }
  }

  /** Each thread's reads of the files whose names match fail at a fixed, seeded interval. */
  private void whileReadsFail(
      List<String> nodes, String fileNames, String calls, Runnable meanwhile) {
    Map<String, Strace> tracers = new LinkedHashMap<>();
    try {
      for (String node : nodes) {
        int every = FAILING_EVERY.get(stage.random.nextInt(FAILING_EVERY.size()));
        stage
            .process(node)
            .map(process -> Disks.failReads(process, stage.folder(node), fileNames, calls, every))
            .ifPresent(tracer -> tracers.put(node, tracer));
      }
      meanwhile.run();
    } finally {
      tracers.forEach((node, tracer) -> stage.report(tracer.end() + " reads failed on " + node));
    }
  }

  private void whileDead(List<String> nodes, Runnable meanwhile) {
    stage.begin(nodes);
    stage.kill(nodes);
    meanwhile.run();
    stage.start(nodes);
  }
}
