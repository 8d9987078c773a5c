package winnow.testkit.measure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import winnow.testkit.Parallel;
import winnow.testkit.TestCluster;
import winnow.v1.StatusReply;

/**
 * A stretch of a run, as the cluster's status and its processes show it.
 *
 * @param start an instant of {@link Time}, as is {@code end}
 * @param statuses as polled, from just before it to just after
 * @param cpu used by each role's processes, where they are on this machine
 */
public record Phase(long start, long end, List<StatusReply> statuses, Map<String, Duration> cpu) {
  private static final Duration POLL = Duration.ofMillis(250);

  /** Polls the cluster for as long as the work runs. */
  public static Phase of(TestCluster cluster, Runnable work) {
    Map<TestCluster.Node, Duration> cpuBefore = cluster.cpu();
    var statuses = new ArrayList<>(List.of(cluster.client().status()));
    long start = System.nanoTime();
    var ended = new AtomicLong();
    CompletableFuture<Void> running =
        Parallel.start(work).thenRun(() -> ended.set(System.nanoTime()));
    do {
      Parallel.join(running.copy().completeOnTimeout(null, POLL.toNanos(), TimeUnit.NANOSECONDS));
      StatusReply status = cluster.client().status();
      // Only the first and the last need their nodes, of which a fleet has many.
      statuses.add(status.toBuilder().clearNodes().build());
    } while (!running.isDone());
    Parallel.join(running);
    statuses.add(cluster.client().status());
    var cpu = new TreeMap<String, Duration>();
    cluster
        .cpu()
        .forEach(
            (node, used) ->
                cpu.merge(
                    node.role(),
                    used.minus(cpuBefore.getOrDefault(node, Duration.ZERO)),
                    Duration::plus));
    return new Phase(start, ended.get(), statuses, cpu);
  }

  public double seconds() {
    return (end - start) / 1e9;
  }

  public long worst(ToLongFunction<StatusReply> figure) {
    return statuses.stream().mapToLong(figure).max().orElseThrow();
  }

  public double mean(ToLongFunction<StatusReply> figure) {
    return statuses.stream().mapToLong(figure).average().orElseThrow();
  }

  public long growth(ToLongFunction<StatusReply> figure) {
    return figure.applyAsLong(statuses.getLast()) - figure.applyAsLong(statuses.getFirst());
  }

  /** A counter's growth over all nodes. What a node counted before it restarted is lost. */
  public long counted(String counter) {
    var before = new HashMap<String, Long>();
    statuses
        .getFirst()
        .getNodesList()
        .forEach(node -> before.put(node.getName(), node.getCountersOrDefault(counter, 0)));
    long sum = 0;
    for (StatusReply.Node node : statuses.getLast().getNodesList()) {
      long now = node.getCountersOrDefault(counter, 0);
      long then = before.getOrDefault(node.getName(), 0L);
      sum += now < then ? now : now - then;
    }
    return sum;
  }

  /** The index rows that sweeps read. */
  public long rowsRead() {
    return counted("index_rows_read");
  }
}
