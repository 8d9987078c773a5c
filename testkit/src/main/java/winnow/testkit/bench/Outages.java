package winnow.testkit.bench;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.measure.Report;
import winnow.v1.StatusReply;

/**
 * Measures the load through outages that somebody else causes, such as a rack that is cut off or a
 * machine that is replaced.
 */
final class Outages {
  private static final Duration PATIENCE = Duration.ofHours(1);
  private static final Duration POLL = Duration.ofSeconds(1);

  private final Bench bench;
  private final Editors editors;

  Outages(Bench bench, Editors editors) {
    this.bench = bench;
    this.editors = editors;
  }

  void follow() {
    for (int number = 1; number <= bench.settings().trouble().outages(); number++) {
      follow("outage" + number);
    }
  }

  private void follow(String name) {
    Report report = bench.report();
    report.progress("phase " + name + ": waiting for nodes to go down");
    var mostDown = new AtomicLong();
    until(name + " noticed", status -> mostDown.accumulateAndGet(down(status), Math::max) > 0);
    until(
        name + " over",
        status -> {
          mostDown.accumulateAndGet(down(status), Math::max);
          return down(status) == 0;
        });
    Load healing = until(name + " healed", StatusReply::getHealthy);
    report.figure(name + "_nodes", mostDown.get());
    report.figure(name + "_healed_s", healing.phase().seconds());
  }

  private Load until(String name, Predicate<StatusReply> reached) {
    Load load =
        bench.measure(
            editors,
            () ->
                Time.await(
                    PATIENCE,
                    () -> "waited in vain for: " + name,
                    () -> {
                      editors.runFor(POLL);
                      return reached.test(bench.cluster().client().status());
                    }));
    String title = "until %s, %.0f s:".formatted(name, load.phase().seconds());
    load.reportBriefly(bench.report(), title);
    load.reportLags(bench.report(), title);
    return load;
  }

  private static long down(StatusReply status) {
    return status.getNodesList().stream().filter(node -> !node.getUp()).count();
  }
}
