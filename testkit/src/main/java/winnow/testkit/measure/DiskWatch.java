package winnow.testkit.measure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import winnow.testkit.Parallel;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;

/** Samples the allocated blocks of every node in the background, until it is closed. */
public final class DiskWatch implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(250);

  /** Bytes on each role's nodes, as they were known at an instant. */
  public record Sample(long instant, Map<String, Long> byRole) {
    public long all() {
      return byRole.values().stream().mapToLong(bytes -> bytes).sum();
    }

    public long stores() {
      return of("store");
    }

    public long of(String role) {
      return byRole.getOrDefault(role, 0L);
    }
  }

  private final TestCluster cluster;
  private final Map<String, Footprint.Use> lastKnown = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private final CompletableFuture<Void> sampling;
  private volatile boolean closed;

  /** Takes the first sample before it returns. */
  public DiskWatch(TestCluster cluster) {
    this.cluster = cluster;
    sample();
    // On a virtual thread the file system's calls would keep the editors from a carrier.
    sampling = CompletableFuture.runAsync(this::keepSampling, Thread.ofPlatform().daemon()::start);
  }

  public synchronized List<Sample> samples() {
    return List.copyOf(samples);
  }

  /** The most that all nodes took at once. */
  public long peak() {
    return samples().stream().mapToLong(Sample::all).max().orElseThrow();
  }

  /** The first sample from this instant on that meets the goal. */
  public Optional<Sample> first(long from, Predicate<Sample> goal) {
    return samples().stream()
        .filter(sample -> sample.instant() - from >= 0)
        .filter(goal)
        .findFirst();
  }

  /** Waits for such a sample, but not beyond the deadline. */
  public Optional<Sample> await(long from, Predicate<Sample> goal, long deadline) {
    while (first(from, goal).isEmpty() && deadline - System.nanoTime() > 0) {
      Time.sleep(POLL);
    }
    return first(from, goal);
  }

  @Override
  public void close() {
    closed = true;
    Parallel.join(sampling);
  }

  private void keepSampling() {
    while (!closed) {
      Time.sleep(POLL);
      sample();
    }
  }

  /** A node that is down or has just started reports nothing, but its files are still there. */
  private void sample() {
    Footprint.diskByNode(cluster).stream()
        .filter(use -> use.bytes() > 0)
        .forEach(use -> lastKnown.put(use.node(), use));
    var sample = new Sample(System.nanoTime(), Footprint.byRole(lastKnown.values(), Long::sum));
    synchronized (this) {
      samples.add(sample);
    }
  }
}
