package winnow.testkit.bench;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.model.Ids;
import winnow.testkit.Parallel;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.measure.Phase;
import winnow.v1.StatusReply;

/** Kills nodes at a fixed interval, in the background, and lets each come back before the next. */
final class Kills {
  /** How long a node stays down. {@code tools/fleet-run} has the same time. */
  private static final Duration DOWN = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration NOTICED_WITHIN = Duration.ofMinutes(1);

  private final Bench bench;
  private final TestCluster cluster;
  private final Settings.Trouble trouble;
  private final long top;
  private int rounds;

  /** The coordinator is that of the sweep which starts from {@code top}. */
  Kills(Bench bench, long top) {
    this.bench = bench;
    this.cluster = bench.cluster();
    this.trouble = bench.settings().trouble();
    this.top = top;
  }

  /**
   * Goes on until the work is done, or the deadline has passed, so that a sweep which never
   * survives the interval still ends. The result completes once every node is back.
   */
  CompletableFuture<Void> during(CompletableFuture<?> work, long deadline) {
    if (trouble.victims().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long interval = trouble.killEvery().toNanos();
    long first = System.nanoTime() + bench.random().nextLong(interval);
    return Parallel.start(
        () -> {
          for (long due = first; due - deadline < 0 && !endsBefore(work, due); ) {
            killAndRestart();
            rounds++;
            // A node that was slow to return delays the next kill.
            due += Math.max(interval, Time.since(due).toNanos());
          }
          bench.report().figure("kills", (long) rounds * trouble.victims().size());
          cluster.awaitHealthy();
        });
  }

  private static boolean endsBefore(CompletableFuture<?> work, long instant) {
    return work.handle((_, _) -> true)
        .completeOnTimeout(false, instant - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }

  private void killAndRestart() {
    StatusReply status = cluster.client().status();
    List<String> names = trouble.victims().stream().map(kind -> name(kind, status)).toList();
    bench.report().progress("killing " + String.join(", ", names));
    if (cluster.isLocal()) {
      names.forEach(cluster.local()::kill);
      Time.sleep(DOWN);
      names.forEach(cluster.local()::start);
    } else {
      announce(names);
      awaitDeaths(names, status);
    }
    Time.await(
        Time.PROMISE,
        () -> "not all of " + names + " have come back",
        () -> named(names, nextStatus()).allMatch(StatusReply.Node::getUp));
  }

  private String name(Victim kind, StatusReply status) {
    int partition = Ids.partition(top, status.getPartitions());
    Predicate<StatusReply.Node> chosen =
        switch (kind) {
          case LEADER -> node -> node.getName().equals(status.getLeader());
          case COORDINATOR -> node -> node.getSweptPartitionsList().contains(partition);
          case STORE -> node -> node.getRole().equals("store");
        };
    List<StatusReply.Node> nodes = status.getNodesList().stream().filter(chosen).toList();
    return nodes.get(rounds % nodes.size()).getName();
  }

  /** {@code tools/fleet-run} reads the root's body, and kills those of its nodes that it names. */
  private void announce(List<String> names) {
    var body = ByteString.copyFromUtf8("kill " + rounds + " " + String.join(" ", names) + " ");
    cluster.client().update(edit -> edit.write(Ids.ROOT, edit.read(Ids.ROOT).getRefsList(), body));
  }

  /** A node may be back before the status can be read again, but it then has used less CPU. */
  private void awaitDeaths(List<String> names, StatusReply before) {
    Map<String, Long> living =
        named(names, before).collect(Collectors.toMap(StatusReply.Node::getName, Kills::cpuMs));
    Time.await(
        NOTICED_WITHIN,
        () -> living.keySet() + " did not stop. Give tools/fleet-run the same arguments everywhere",
        () -> {
          named(names, nextStatus())
              .filter(
                  node -> !node.getUp() || cpuMs(node) < living.getOrDefault(node.getName(), 0L))
              .forEach(node -> living.remove(node.getName()));
          return living.isEmpty();
        });
  }

  private StatusReply nextStatus() {
    Time.sleep(POLL);
    return cluster.client().status();
  }

  private static Stream<StatusReply.Node> named(List<String> names, StatusReply status) {
    return status.getNodesList().stream().filter(node -> names.contains(node.getName()));
  }

  private static long cpuMs(StatusReply.Node node) {
    return node.getCountersOrDefault(Phase.CPU_MS, 0);
  }
}
