package winnow.testkit.bench;

import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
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
    return phase.counted("process_cpu_ms").values().stream().mapToLong(ms -> ms).sum() / 1e3;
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
    Map<String, Long> millis = phase.counted("process_cpu_ms");
    millis.put("bench", phase.ownCpu().toMillis());
    report.add(
        name + " cores busy",
        "%s",
        millis.entrySet().stream()
            .map(
                role ->
                    String.format(
                        Locale.ROOT,
                        "%s %.1f",
                        role.getKey(),
                        role.getValue() / 1e3 / phase.seconds()))
            .collect(Collectors.joining(", ")));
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
