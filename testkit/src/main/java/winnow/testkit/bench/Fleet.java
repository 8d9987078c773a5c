package winnow.testkit.bench;

import java.util.Optional;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Archive;

/**
 * Every kind of traffic in turn, on one publishing graph. It stops no node, so it suits a cluster
 * on other machines; its progress lines say when each phase begins, for whoever kills nodes there.
 */
final class Fleet {
  private Fleet() {}

  static void run(Bench bench) {
    Settings settings = bench.settings();
    Archive archive = bench.loadSubtree();
    long hub = Contention.loadHub(bench, Math.ceilDiv(settings.size() * 3, 50));
    Library library = bench.loadLibrary();
    bench.reportDisk("disk once loaded");
    Pace everyday = Pace.everyday(settings.rate());
    try (Editors editors = bench.startEditors(library, everyday)) {
      bench.report().progress("phase editorial");
      Load plain = bench.measure(editors);
      plain.report(bench.report(), "editorial");
      bench.report().progress("phase hub");
      editors.change(everyday.toggling(hub));
      Load onHub = bench.measure(editors);
      onHub.report(bench.report(), "hub");
      bench
          .report()
          .add(
              "hub against plain",
              "rate %.2fx, p99 %.2fx",
              onHub.rate() / plain.rate(),
              onHub.p99() / plain.p99());
      Questions.explain(bench, archive, hub);
      bench.report().progress("phase race");
      Contention.race(bench, editors);
      editors.change(everyday);
      editors.runFor(bench.session().window());
      // Before the burst, which takes a quarter of the graph.
      WholeGraph.underLoad(bench, editors);
      bench.report().progress("phase burst");
      new BurstRun(bench, archive, Optional.of(editors)).run();
    }
  }
}
