package winnow.testkit.measure;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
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
public record Phase(
    long start, long end, List<StatusReply> statuses, CounterGrowth counters, Duration ownCpu) {
  public static final String CPU_MS = "process_cpu_ms";

  private static final Duration POLL = Duration.ofMillis(250);

  /** Polls the cluster for as long as the work runs. */
  public static Phase of(TestCluster cluster, Runnable work) {
    Duration cpuBefore = cpuSoFar();
    var statuses = new ArrayList<>(List.of(cluster.client().status()));
    var counters = new CounterGrowth(statuses.getFirst());
    long start = System.nanoTime();
    var ended = new AtomicLong();
    CompletableFuture<Void> running =
        Parallel.start(work).thenRun(() -> ended.set(System.nanoTime()));
    do {
      Parallel.join(running.copy().completeOnTimeout(null, POLL.toNanos(), TimeUnit.NANOSECONDS));
      StatusReply status = cluster.client().status();
      counters.add(status);
      // A fleet has too many nodes to keep them with every status.
      statuses.add(status.toBuilder().clearNodes().build());
    } while (!running.isDone());
    Parallel.join(running);
    statuses.add(cluster.client().status());
    counters.add(statuses.getLast());
    return new Phase(start, ended.get(), statuses, counters, cpuSoFar().minus(cpuBefore));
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

  /** A counter's growth, by role. */
  public Map<String, Long> counted(String counter) {
    var sums = new TreeMap<String, Long>();
    counters.of(counter).forEach((node, growth) -> sums.merge(node.role(), growth, Long::sum));
    return sums;
  }

  /** A counter's growth on all nodes. */
  public long total(String counter) {
    return counters.of(counter).values().stream().mapToLong(growth -> growth).sum();
  }

  /** A counter's largest growth on a node of this role, as a multiple of the median. */
  public double busiestAgainstMedian(String role, String counter) {
    List<Long> growths =
        counters.of(counter).entrySet().stream()
            .filter(node -> node.getKey().role().equals(role))
            .map(Map.Entry::getValue)
            .toList();
    return growths.isEmpty()
        ? Double.NaN
        : Collections.max(growths) / Quantiles.median().compute(growths);
  }

  /** The cores that each role and this process kept busy, in words. */
  public String coresBusy() {
    Map<String, Long> millis = counted(CPU_MS);
    millis.put("bench", ownCpu.toMillis());
    return millis.entrySet().stream()
        .map(
            role ->
                String.format(
                    Locale.ROOT, "%s %.1f", role.getKey(), role.getValue() / 1e3 / seconds()))
        .collect(Collectors.joining(", "));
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
