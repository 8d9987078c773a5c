package winnow.testkit.bench;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Pace;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;

/**
 * Compares loads that differ by less than one load drifts in a minute. They take short turns, in an
 * order that is drawn anew for each round. A turn is measured only after a window of its own load,
 * so that the sweeps which a load causes count against it and not against the next.
 */
final class Alternation {
  private static final Duration TURN = Duration.ofSeconds(2);

  /** All the turns of one load. */
  private record Turns(Pace pace, List<Load> loads) {
    Histogram latency() {
      var all = new Histogram(3);
      loads.forEach(load -> all.add(load.reading().latency()));
      return all;
    }

    double p99() {
      return Report.p99(latency());
    }

    double perSecond(ToDoubleFunction<Load> figure) {
      return sum(figure) / sum(load -> load.phase().seconds());
    }

    String cpuByRole() {
      Map<String, Long> millis = new TreeMap<>();
      for (Load load : loads) {
        load.phase().counted(Phase.CPU_MS).forEach((role, ms) -> millis.merge(role, ms, Long::sum));
      }
      double commits = sum(Load::commits);
      return millis.entrySet().stream()
          .map(role -> role.getKey() + " " + Math.round(role.getValue() * 1e3 / commits) + " µs")
          .collect(Collectors.joining(", "));
    }

    double sum(ToDoubleFunction<Load> figure) {
      return loads.stream().mapToDouble(figure).sum();
    }
  }

  private final Bench bench;
  private final SequencedMap<String, Turns> all = new LinkedHashMap<>();

  Alternation(Bench bench) {
    this.bench = bench;
  }

  /** The others are compared with the first. */
  Alternation with(String name, Pace pace) {
    all.put(name, new Turns(pace, new ArrayList<>()));
    return this;
  }

  /** Measures each load for the run's duration, and reports. */
  void run(Editors editors) {
    Duration duration = bench.settings().duration();
    long rounds = Math.max(1, Math.ceilDiv(duration.toNanos(), TURN.toNanos()));
    var order = new ArrayList<>(all.values());
    for (long round = 1; round <= rounds; round++) {
      bench.report().progress("round %d of %d".formatted(round, rounds));
      Collections.shuffle(order, bench.random());
      for (Turns turns : order) {
        editors.change(turns.pace());
        editors.runFor(bench.session().window());
        turns.loads().add(bench.measure(editors, () -> editors.runFor(duration.dividedBy(rounds))));
      }
    }
    all.forEach(this::report);
  }

  private void report(String name, Turns turns) {
    Report report = bench.report();
    double rate = turns.perSecond(Load::commits);
    report.add(name + " %.0f commits/s".formatted(rate), turns.latency());
    report.add(
        name + " costs",
        "%.2f index rows read a commit, %.1f cores busy",
        turns.sum(load -> load.phase().rowsRead()) / turns.sum(Load::commits),
        turns.perSecond(Load::nodesCpuSeconds));
    report.add(name + " CPU a commit", "%s", turns.cpuByRole());
    Map.Entry<String, Turns> first = all.firstEntry();
    Turns plain = first.getValue();
    if (!name.equals(first.getKey())) {
      var ratios = new ArrayList<Double>();
      for (int round = 0; round < turns.loads().size(); round++) {
        ratios.add(turns.loads().get(round).p99() / plain.loads().get(round).p99());
      }
      report.add(
          name + " against " + first.getKey(),
          "rate %.2fx, p99 %.2fx; p99 in the median round %.2fx",
          rate / plain.perSecond(Load::commits),
          turns.p99() / plain.p99(),
          Quantiles.median().compute(ratios));
    }
  }
}
