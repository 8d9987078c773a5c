package winnow.testkit.bench;

import static winnow.testkit.measure.Phase.CPU_MS;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;

/** The work that a burst cost the nodes, from its detach until no work was left. */
record BurstCosts(Baseline baseline, Phase window, Phase reclaiming, Phase freeing) {
  void report(Report report, long deadObjects, long deadBytes) {
    report.add("cores busy in the window", "%s", window.coresBusy());
    report.add("cores busy until reclaimed", "%s", reclaiming.coresBusy());
    report.add("cores busy after that", "%s", freeing.coresBusy());
    report.add("CPU for each dead object", "%s µs", cpuByRole(deadObjects));
    report.figure("cpu_us", extra(CPU_MS) * 1e3 / deadObjects);
    report.figure("cpu_window_us", baseline.extra(window, CPU_MS) * 1e3 / deadObjects);
    report.figure(
        "cpu_gross_us", phases().mapToLong(phase -> phase.total(CPU_MS)).sum() * 1e3 / deadObjects);
    report.add(
        "background work, all lanes",
        "worked %.1f s and rested %.1f s; on the disk, %.1f s and %.1f s",
        extra("background_work_us") / 1e6,
        extra("background_rest_us") / 1e6,
        extra("background_disk_work_us") / 1e6,
        extra("background_disk_rest_us") / 1e6);
    report.figure("moved_per_freed", extra("store_rewritten_bytes") / deadBytes);
    report.figure("rows_per_dead", extra("index_rows_read") / deadObjects);
    report.figure("survivors_queued", extra("survivors_queued"));
    report.figure("ranks_lowered", extra("ranks_lowered"));
    report.figure("busiest_collector_x", reclaiming.busiestAgainstMedian("collector", CPU_MS));
  }

  private String cpuByRole(long deadObjects) {
    return window.counted(CPU_MS).keySet().stream()
        .map(
            role -> {
              double millis = phases().mapToDouble(it -> baseline.extra(it, CPU_MS, role)).sum();
              return String.format(Locale.ROOT, "%s %.1f", role, millis * 1e3 / deadObjects);
            })
        .collect(Collectors.joining(", "));
  }

  private Stream<Phase> phases() {
    return Stream.of(window, reclaiming, freeing);
  }

  private double extra(String counter) {
    return phases().mapToDouble(phase -> baseline.extra(phase, counter)).sum();
  }
}
