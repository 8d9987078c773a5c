package winnow.testkit.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.testkit.Parallel;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.graph.Archive;
import winnow.testkit.measure.Cohort;
import winnow.testkit.measure.Footprint;

/**
 * Measures time to space. On this machine it follows a marked {@link Cohort}. Elsewhere it can see
 * only the stores' disk use, which other writes also change.
 */
final class SpaceWatch {
  private static final int COPIES = 3;

  private final Bench bench;
  private final long bytes;
  private final @Nullable Cohort cohort;

  SpaceWatch(Bench bench, Archive archive) {
    this(bench, archive.region().mark(), archive.subjectBytes());
  }

  /**
   * Finds the marked bodies, in a pass over the stores' files. All that will die is {@code bytes}.
   */
  SpaceWatch(Bench bench, long mark, long bytes) {
    this.bytes = bytes;
    this.bench = bench;
    TestCluster cluster = bench.cluster();
    cohort =
        cluster.isLocal()
            ? new Cohort(mark, folders(cluster.nodes("store")), folders(cluster.nodes()))
            : null;
  }

  /** Watches, in the background, orphans whose window ends then. */
  CompletableFuture<Void> start(long windowEnd) {
    return Parallel.start(
        () -> {
          Time.sleepUntil(windowEnd);
          Duration patience = bench.settings().patience();
          long deadline = windowEnd + patience.toNanos();
          String name =
              cohort == null ? "stores' disk down by 90% of the bytes" : "90% of the bytes back";
          OptionalLong back =
              cohort == null ? awaitShrinking(deadline) : cohort.awaitReturn(deadline);
          if (back.isPresent()) {
            bench.report().add(name, Duration.ofNanos(back.getAsLong() - windowEnd));
          } else {
            String share =
                cohort == null
                    ? ""
                    : "; %.0f%% just after".formatted(100 * cohort.searchAndCount());
            bench.report().add(name, "not within %d s%s", patience.toSeconds(), share);
          }
        });
  }

  private OptionalLong awaitShrinking(long deadline) {
    long goal = storesDisk() - (long) (0.9 * COPIES * bytes);
    while (deadline - System.nanoTime() > 0) {
      if (storesDisk() <= goal) {
        return OptionalLong.of(System.nanoTime());
      }
      Time.sleep(Duration.ofSeconds(1));
    }
    return OptionalLong.empty();
  }

  private long storesDisk() {
    return Footprint.disk(bench.cluster()).getOrDefault("store", 0L);
  }

  private static List<Path> folders(List<TestCluster.Node> nodes) {
    return nodes.stream().map(TestCluster.Node::folder).toList();
  }
}
