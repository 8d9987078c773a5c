package winnow.testkit.bench;

import com.google.common.io.CountingOutputStream;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import winnow.server.backup.Export;
import winnow.server.backup.Visit;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.measure.Cohort;
import winnow.v1.StatusReply;

/** What exports and repairs cost, and what must go on meanwhile. */
final class Upkeep {
  private Upkeep() {}

  /** Compares the editorial load by itself, beside exports, and beside a store's repair. */
  static void exportAndRepair(Bench bench) {
    bench.loadSubtree();
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
      editors.runFor(bench.session().window());
      report(bench, "usual", bench.measure(editors));

      var file = new CountingOutputStream(OutputStream.nullOutputStream());
      Load exporting = bench.measure(editors, () -> exportForAWhile(bench, file));
      report(bench, "export", exporting);
      bench.report().figure("export_mb_s", file.getCount() / 1e6 / exporting.phase().seconds());

      TestCluster.Node store = bench.cluster().nodes("store").getFirst();
      replace(bench.cluster(), store);
      Load repairing = bench.measure(editors, bench.cluster()::awaitHealthy);
      report(bench, "repair", repairing);
      double megabytes = copiedBytes(bench.cluster(), store) / 1e6;
      bench.report().figure("repair_mb", megabytes);
      bench.report().figure("repair_mb_s", megabytes / repairing.phase().seconds());
    }
  }

  /** Searches every node's files for some orphans' bodies, until none is found. */
  static void erasure(Bench bench) {
    Library library = bench.loadLibrary();
    Cohort proofs = Cohort.on(bench.cluster(), library.mark());
    try (Editors _ = bench.startEditors(library, Pace.everyday(bench.settings().rate()))) {
      long windowEnd = bench.session().windowEnd(library.detachProofs());
      Time.sleepUntil(windowEnd);
      boolean found;
      do {
        found = proofs.isAnyMarkLeft();
      } while (found && Time.since(windowEnd).compareTo(bench.settings().patience()) < 0);
      Optional<Duration> erased = found ? Optional.empty() : Optional.of(Time.since(windowEnd));
      bench.report().figure("erased_s", erased);
    }
  }

  private static void report(Bench bench, String name, Load load) {
    load.reportBriefly(bench.report(), name);
    bench.report().figure(name + "_p99_ms", load.p99());
    bench
        .report()
        .figure(name + "_purge_lag_s", load.phase().worst(StatusReply::getPurgeLagMs) / 1e3);
  }

  private static void exportForAWhile(Bench bench, OutputStream file) {
    long start = System.nanoTime();
    try (Visit nodes = bench.cluster().visit()) {
      do {
        Export.stream(nodes, file, true, (_, _, _) -> {});
      } while (Time.since(start).compareTo(bench.settings().duration()) < 0);
    }
  }

  /** Returns once the node is running again with an empty folder. */
  private static void replace(TestCluster cluster, TestCluster.Node store) {
    cluster.local().kill(store.name());
    Time.await(
        Time.PROMISE,
        () -> "nobody misses " + store,
        () -> !cluster.client().status().getHealthy());
    try {
      MoreFiles.deleteDirectoryContents(store.folder(), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot empty " + store.folder() + ": " + e, e);
    }
    cluster.local().start(store.name());
  }

  private static long copiedBytes(TestCluster cluster, TestCluster.Node store) {
    return cluster.client().status().getNodesList().stream()
        .filter(node -> node.getName().equals(store.name()))
        .mapToLong(node -> node.getCountersOrDefault("replica_bytes_copied", 0))
        .sum();
  }
}
