package winnow.testkit.bench;

import org.HdrHistogram.Histogram;
import winnow.testkit.editorial.Editors;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;
import winnow.v1.StatusReply;

/** How the editorial load fared in one phase. */
record Load(Phase phase, Meter.Reading reading, Editors editors) {
  long commits() {
    return reading.latency().getTotalCount();
  }

  double rate() {
    return commits() / phase.seconds();
  }

  double p99() {
    return Report.p99(reading.latency());
  }

  /** Waits for the orphans whose windows ended in this phase. */
  Histogram reclaimDelays() {
    return editors.reclaimDelays(phase);
  }

  double rowsReadACommit() {
    return (double) phase.rowsRead() / commits();
  }

  double nodesCpuSeconds() {
    return phase.total(Phase.CPU_MS) / 1e3;
  }

  /** The rate and latency, in one line. */
  void reportBriefly(Report report, String name) {
    report.add(name + " %.0f commits/s".formatted(rate()), reading.latency());
  }

  void reportLags(Report report, String name) {
    report.add(
        name + " lags",
        "analysis mean %.0f max %d, reclaim max %d, purge max %d ms",
        phase.mean(StatusReply::getAnalysisLagMs),
        phase.worst(StatusReply::getAnalysisLagMs),
        phase.worst(StatusReply::getReclaimLagMs),
        phase.worst(StatusReply::getPurgeLagMs));
  }

  void reportRows(Report report, String name) {
    report.add(
        name + " index rows read",
        "%.2f a commit, %s",
        rowsReadACommit(),
        phase.rowsReadFor(phase.growth(StatusReply::getObjectsReclaimed)));
  }

  void reportCpu(Report report, String name) {
    report.add(name + " cores busy", "%s", phase.coresBusy());
  }

  /** The figures of a steady load, for the summary line. */
  void summarise(Report report) {
    report.figure("commits_per_s", rate());
    report.figure("p50_ms", reading.latency().getValueAtPercentile(50) / 1e3);
    report.figure("p99_ms", p99());
    report.figure("commit_cpu_us", nodesCpuSeconds() * 1e6 / commits());
    report.figure("rows_per_commit", rowsReadACommit());
    report.figure("reclaimed_p99_s", Report.p99(reclaimDelays()) / 1e3);
  }

  /** All of it. Waits for the orphans whose windows ended in this phase. */
  void report(Report report, String name) {
    reportBriefly(report, name);
    report.add(name + " reclaimed after the window", reclaimDelays());
    reportLags(report, name);
    reportRows(report, name);
    reportCpu(report, name);
  }

  void reportMix(Report report) {
    report.add(
        "a commit",
        "%.2f writes, %.0f bytes, %.1f%% detach",
        (double) reading.writes() / commits(),
        (double) reading.bytes() / commits(),
        100.0 * reading.detaches() / commits());
    report.add("commit call alone", reading.call());
  }
}
