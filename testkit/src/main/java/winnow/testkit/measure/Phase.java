package winnow.testkit.measure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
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
 * @param ownCpu used by this process
 */
public record Phase(long start, long end, List<StatusReply> statuses, Duration ownCpu) {
  private static final Duration POLL = Duration.ofMillis(250);

  /** Polls the cluster for as long as the work runs. */
  public static Phase of(TestCluster cluster, Runnable work) {
    Duration cpuBefore = cpuSoFar();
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
    return new Phase(start, ended.get(), statuses, cpuSoFar().minus(cpuBefore));
  }

  private static Duration cpuSoFar() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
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

  /** A counter's growth, by role. What a node counted before it restarted is lost. */
  public Map<String, Long> counted(String counter) {
    var before = new HashMap<String, Long>();
    for (StatusReply.Node node : statuses.getFirst().getNodesList()) {
      before.put(node.getName(), node.getCountersOrDefault(counter, 0));
    }
    var sums = new TreeMap<String, Long>();
    for (StatusReply.Node node : statuses.getLast().getNodesList()) {
      long now = node.getCountersOrDefault(counter, 0);
      long then = before.getOrDefault(node.getName(), 0L);
      sums.merge(node.getRole(), now < then ? now : now - then, Long::sum);
    }
    return sums;
  }

  /** The index rows that sweeps and purges read, for each of so many objects, in words. */
  public String rowsReadFor(long objects) {
    long purging = counted("purge_rows_read").getOrDefault("collector", 0L);
    return String.format(
        Locale.ROOT,
        "%.2f an object reclaimed, and %.2f to purge it",
        (double) rowsRead() / objects,
        (double) purging / objects);
  }

  /** The index rows that sweeps read. */
  public long rowsRead() {
    return counted("index_rows_read").getOrDefault("collector", 0L);
  }
}
