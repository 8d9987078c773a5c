package winnow.server.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import winnow.model.Role;
import winnow.model.codec.Codec;
import winnow.platform.FileLocks;
import winnow.platform.Folders;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.runtime.ClusterVersion;
import winnow.server.node.Durations;
import winnow.server.node.VersionFile;

/**
 * Restarts a local cluster's nodes one at a time, on this program, while commits go on. The
 * collectors go together, since those of two releases do not work with each other. A node is
 * stopped only while the cluster is healthy. Whatever cannot be done throws {@link SetupFailure},
 * and leaves the other nodes running.
 */
public final class RollingRestart {
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(1);
  private static final Duration HEALTH_LIMIT = Duration.ofMinutes(10);

  /**
   * A copy counts as healthy while it is still a little behind, so it gets this long to close up.
   */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  /** The leader pauses for old questions, so it must run this program before the collectors do. */
  private static final List<Role> ORDER =
      List.of(Role.STORE, Role.RELAY, Role.LEDGER, Role.COLLECTOR, Role.GATEWAY);

  record Restarting(String name, long pid) {}

  private final LocalCluster cluster;
  private final Processes processes;
  private final Consumer<String> notes;

  /** {@code notes} gets a line for each step. */
  public RollingRestart(LocalCluster cluster, Consumer<String> notes) {
    this.cluster = cluster;
    this.processes = new Processes(cluster.dir());
    this.notes = notes;
  }

  /**
   * Starts the nodes that are not running, unless they have left the cluster, and then restarts
   * those others whose names are wanted.
   */
  public void restart(Predicate<String> wanted) {
    FileLocks.alone(
        cluster.dir().resolve(".rolling"),
        "another command is restarting this cluster's nodes. Wait for it.",
        () -> restartInTurn(wanted));
  }

  private void restartInTurn(Predicate<String> wanted) {
    Layout layout = Layout.read(cluster.dir());
    processes.requireSeparate(layout);
    finishInterrupted(layout);
    Set<String> running = processes.running(layout).keySet();
    if (layout.of(Role.GATEWAY).stream().map(Layout.Slot::name).noneMatch(running::contains)) {
      throw new SetupFailure(
          "none of the cluster's gateways is running. Start it with 'winnow up'.");
    }
    List<Layout.Slot> members = startMissing(layout, running);
    List<Layout.Slot> waiting = new ArrayList<>(members);
    waiting.removeIf(slot -> !running.contains(slot.name()) || !wanted.test(slot.name()));
    String leader = awaitHealthy(members);
    while (!waiting.isEmpty()) {
      Layout.Slot slot = next(waiting, leader);
      if (slot.role() == Role.COLLECTOR) {
        List<Layout.Slot> collectors =
            waiting.stream().filter(it -> it.role() == Role.COLLECTOR).toList();
        waiting.removeAll(collectors);
        notes.accept("Restarting the collectors.");
        cluster.restart(collectors);
      } else {
        waiting.remove(slot);
        boolean alone = layout.of(slot.role()).size() == 1 && slot.role() != Role.RELAY;
        notes.accept(
            "Restarting " + slot.name() + (alone ? ". It is the only one, so commits wait." : "."));
        restartOne(slot);
      }
      leader = awaitHealthy(members);
    }
  }

  /** Returns all the nodes that run afterwards. */
  private List<Layout.Slot> startMissing(Layout layout, Set<String> running) {
    List<Layout.Slot> later = new ArrayList<>();
    for (Layout.Slot slot : layout.slots()) {
      if (running.contains(slot.name())) {
        continue;
      }
      if (!mayBeDrained(slot) && VersionFile.isRecent(cluster.folder(slot.name()))) {
        // The cluster may give no status until it runs.
        start(slot);
      } else {
        later.add(slot);
      }
    }
    Readiness status = requireCompatible();
    List<Layout.Slot> members = new ArrayList<>(layout.slots());
    for (Layout.Slot slot : later) {
      if (mayBeDrained(slot) && status.hasLeft(slot.name())) {
        notes.accept("Not starting " + slot.name() + ", which has left the cluster.");
        members.remove(slot);
      } else {
        start(slot);
      }
    }
    return members;
  }

  private static boolean mayBeDrained(Layout.Slot slot) {
    return slot.role() == Role.STORE || slot.role() == Role.COLLECTOR;
  }

  /** Leaves a note meanwhile, in case this command is killed. */
  private void restartOne(Layout.Slot slot) {
    long pid = cluster.process(slot.name()).map(ProcessHandle::pid).orElse(0L);
    JsonFiles.write(note(), new Restarting(slot.name(), pid));
    cluster.restart(List.of(slot));
    dropNote();
  }

  /** A node that a killed command told to stop may still look healthy, or be the only gateway. */
  private void finishInterrupted(Layout layout) {
    if (!Folders.exists(note())) {
      return;
    }
    Restarting last = JsonFiles.read(note(), Restarting.class);
    Map<String, ProcessHandle> running = processes.running(layout);
    ProcessHandle process = running.get(last.name);
    if (process == null ? !running.isEmpty() : process.pid() == last.pid) {
      notes.accept("Restarting " + last.name + ", as an interrupted command had begun to.");
      cluster.restart(List.of(layout.slot(last.name)));
    }
    dropNote();
  }

  private Path note() {
    return cluster.dir().resolve(".restarting");
  }

  private void dropNote() {
    try {
      Files.delete(note());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void start(Layout.Slot slot) {
    notes.accept("Starting " + slot.name() + ", which was not running.");
    cluster.start(slot.name());
  }

  /** The leader is the last of its role, so that the lead moves only once. */
  private static Layout.Slot next(List<Layout.Slot> waiting, String leader) {
    return Collections.min(
        waiting,
        Comparator.<Layout.Slot>comparingInt(slot -> ORDER.indexOf(slot.role()))
            .thenComparing(slot -> slot.name().equals(leader)));
  }

  private Readiness requireCompatible() {
    Readiness gateways = cluster.readiness();
    if (!Processes.within(ANSWER_LIMIT, gateways::givesStatus)) {
      throw new SetupFailure("no node was restarted, because " + gateways.obstacle());
    }
    if (gateways.clusterVersion() < Codec.PREVIOUS_SCHEMA) {
      throw new SetupFailure(
          "no node was restarted, because "
              + ClusterVersion.CLUSTER_TOO_OLD
              + " ('winnow down' and 'winnow up').");
    }
    if (gateways.clusterVersion() > Codec.SCHEMA) {
      throw new SetupFailure(
          new ClusterVersion.ProgramTooOld(gateways.clusterVersion()).getMessage() + ".");
    }
    return gateways;
  }

  /** Returns the leader's name. */
  private String awaitHealthy(List<Layout.Slot> members) {
    Readiness gateways = cluster.readiness();
    Map<Layout.Slot, ProcessHandle> nodes =
        processes.requireRunning(Layout.read(cluster.dir()), members);
    BooleanSupplier healthy =
        () ->
            processes.haveStarted(nodes)
                && gateways.takesCommits()
                && gateways.healthy(members.size());
    BooleanSupplier staysHealthy =
        () -> healthy.getAsBoolean() && !Processes.within(SETTLING, () -> !healthy.getAsBoolean());
    if (!Processes.within(HEALTH_LIMIT, staysHealthy)) {
      throw new SetupFailure(
          "the cluster is not healthy after %s, so no further node is restarted: %s. Run the command again once 'winnow status' says that it is."
              .formatted(Durations.format(HEALTH_LIMIT), gateways.obstacle()));
    }
    return gateways.leader();
  }
}
