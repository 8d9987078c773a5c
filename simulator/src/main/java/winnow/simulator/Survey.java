package winnow.simulator;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and adds up what they did. */
public final class Survey {
  private static final int REPORT_EVERY = 5_000;

  private final Consumer<String> report;
  private final int enoughFailures;
  private final AtomicInteger failures = new AtomicInteger();
  private final Map<String, Long> records = new TreeMap<>();
  private final Map<String, Long> reached = new TreeMap<>();
  private long clean;
  private long steps;
  private long virtualMs;

  /** It reports progress and failures, and starts no more seeds after {@code enoughFailures}. */
  public Survey(int enoughFailures, Consumer<String> report) {
    this.enoughFailures = enoughFailures;
    this.report = report;
  }

  /** Returns whether every seed was clean. */
  public boolean run(long first, long seeds, int threads) {
    AtomicLong next = new AtomicLong(first);
    Runnable worker =
        () -> {
          for (long seed = next.getAndIncrement();
              seed < first + seeds && failures.get() < enoughFailures;
              seed = next.getAndIncrement()) {
            runSeed(seed);
          }
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return failures.get() == 0;
  }

  /** How many records of each kind the clean runs committed. */
  public synchronized Map<String, Long> records() {
    return new TreeMap<>(records);
  }

  /** In how many of the clean runs each counter moved while the faults went on. */
  public synchronized Map<String, Long> reached() {
    return new TreeMap<>(reached);
  }

  @Override
  public synchronized String toString() {
    return "%,d seeds clean, %,d failed; %,d virtual seconds, %,d tasks"
        .formatted(clean, failures.get(), virtualMs / 1_000, steps);
  }

  private void runSeed(long seed) {
    try {
      add(Simulation.run(seed, null));
    } catch (Simulation.Failure failure) {
      failures.incrementAndGet();
      report.accept(failure.getMessage());
    }
  }

  private synchronized void add(Simulation.Result result) {
    clean++;
    steps += result.steps();
    virtualMs += result.virtualMs();
    result.records().forEach((kind, count) -> records.merge(kind, count, Long::sum));
    result.reached().forEach(counter -> reached.merge(counter, 1L, Long::sum));
    if (clean % REPORT_EVERY == 0) {
      report.accept(toString());
    }
  }
}
