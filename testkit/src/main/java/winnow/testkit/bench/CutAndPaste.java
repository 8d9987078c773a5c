package winnow.testkit.bench;

import java.time.Duration;
import java.util.List;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Edit;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;

/**
 * What is wasted on a large subtree that is cut again and again, and always pasted back in time.
 */
final class CutAndPaste {
  private static final int CUTS = 6;

  /** The subtree stays detached for a random time, up to this percentage of the window. */
  private static final int MOST_PERCENT_CUT = 80;

  /** It then stays in place for a random time, up to this percentage. */
  private static final int MOST_PERCENT_PASTED = 20;

  private CutAndPaste() {}

  static void run(Bench bench) {
    Archive archive = bench.loadSubtree();
    Pace pace = Pace.everyday(bench.settings().rate());
    try (Editors editors = bench.startEditors(bench.loadLibrary(), pace)) {
      editors.runFor(bench.session().window());
      Load before = bench.measure(editors);
      Load cutting =
          bench.measure(
              editors,
              () -> {
                for (int i = 0; i < CUTS; i++) {
                  cutAndPaste(bench, archive, editors);
                }
                // The last cut's candidate is settled only once it falls due.
                editors.runFor(bench.session().window());
                bench.awaitCaughtUp();
              });
      Load after = bench.measure(editors);
      report(bench.report(), CUTS * archive.subject().size(), before, cutting, after);
    }
  }

  private static void cutAndPaste(Bench bench, Archive archive, Editors editors) {
    Edit.Receipt cut = bench.session().edit().write(archive.holder()).commit();
    editors.runFor(randomShare(bench, MOST_PERCENT_CUT).minus(Time.since(cut.sent())));
    bench.session().edit().write(archive.holder(), archive.subject().top()).commit();
    bench.report().progress("pasted after %d ms".formatted(Time.since(cut.sent()).toMillis()));
    editors.runFor(randomShare(bench, MOST_PERCENT_PASTED));
  }

  private static Duration randomShare(Bench bench, int mostPercent) {
    long most = bench.session().window().toNanos() / 100 * mostPercent;
    return Duration.ofNanos(bench.random().nextLong(most));
  }

  private static void report(
      Report report, long objectsCut, Load before, Load cutting, Load after) {
    before.reportBriefly(report, "before");
    cutting.report(report, "cutting");
    after.reportBriefly(report, "afterwards");
    var baseline = new Baseline(List.of(before.phase(), after.phase()));
    double cpuMs = baseline.extra(cutting.phase(), Phase.CPU_MS);
    report.figure("cuts", CUTS);
    report.figure("wasted_cores", cpuMs / 1e3 / cutting.phase().seconds());
    report.figure("cpu_us", cpuMs * 1e3 / objectsCut);
    report.figure(
        "rows_per_cut_object", baseline.extra(cutting.phase(), "index_rows_read") / objectsCut);
    report.figure("moved_mb", baseline.extra(cutting.phase(), "store_rewritten_bytes") / 1e6);
    report.figure("p99_x", cutting.p99() / Math.min(before.p99(), after.p99()));
    report.figure("others_p99_s", Report.p99(cutting.reclaimDelays()) / 1e3);
  }
}
