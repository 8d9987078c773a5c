package winnow.testkit.bench;

import com.google.common.io.CountingOutputStream;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import winnow.backup.DirectClient;
import winnow.backup.Export;
import winnow.backup.continuous.Backup;
import winnow.backup.continuous.Restore;
import winnow.platform.Folders;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.measure.Cohort;
import winnow.v1.StatusReply;

/** What exports, backups and repairs cost, and what must go on meanwhile. */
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

  /** Compares the editorial load by itself, beside a backup's base, and beside its log. */
  static void backup(Bench bench) {
    bench.loadSubtree();
    try {
      Path folder = Files.createTempDirectory("winnow-backup-");
      try (Editors editors =
          bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
        editors.runFor(bench.session().window());
        reportWithCpu(bench, "usual", bench.measure(editors));
        backUp(bench, editors, folder);
        reportWithCpu(bench, "after", bench.measure(editors));
      } finally {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the temporary folder: " + e, e);
    }
  }

  private static void backUp(Bench bench, Editors editors, Path folder) {
    try (DirectClient nodes = bench.cluster().visit();
        Backup backup = new Backup(nodes, folder, Backup.Retention.STANDARD, _ -> {})) {
      Load base = bench.measure(editors, () -> catchUp(backup));
      long baseBytes = Folders.allocatedBytes(folder);
      report(bench, "base", base);
      bench.report().figure("base_mb_s", baseBytes / 1e6 / base.phase().seconds());

      Load log = bench.measure(editors);
      reportWithCpu(bench, "log", log);
      long logBytes = Folders.allocatedBytes(folder) - baseBytes;
      bench.report().figure("log_bytes_per_commit", (double) logBytes / log.commits());
      bench.report().figure("lag_mean_ms", log.phase().mean(Upkeep::backupLagMs));
      bench.report().figure("lag_max_ms", (double) log.phase().worst(Upkeep::backupLagMs));
      log.reportMix(bench.report());

      catchUp(backup);
      var restore = new Restore(folder, OptionalLong.empty(), (_, _, _) -> {});
      if (restore.dangling().length > 0) {
        throw new Violation("the backup lacks object " + restore.dangling()[0]);
      }
      bench.report().add("the backup", "%s", backup.catalog().describeCoverage());
    }
  }

  /** Under load, TIDs tell it more finely than the status's own figure. */
  private static long backupLagMs(StatusReply status) {
    return (status.getTid() - status.getBackupTid()) / 1_000;
  }

  private static void catchUp(Backup backup) {
    if (!backup.catchUpWithin(Time.PROMISE)) {
      throw new Violation("the backup did not catch up");
    }
  }

  private static void reportWithCpu(Bench bench, String name, Load load) {
    report(bench, name, load);
    bench.report().figure(name + "_commit_cpu_us", load.nodesCpuSeconds() * 1e6 / load.commits());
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
    try (DirectClient nodes = bench.cluster().visit()) {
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
