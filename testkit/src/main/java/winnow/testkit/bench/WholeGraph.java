package winnow.testkit.bench;

import java.time.Duration;
import winnow.client.WinnowClient;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Pace;
import winnow.testkit.measure.Report;
import winnow.v1.AuditReply;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;

/** What an audit and a rebuild of the index cost the editors, and how long each takes. */
final class WholeGraph {
  /** The 10-minute promise does not bound a rebuild. */
  private static final Duration REBUILD_PATIENCE = Duration.ofHours(1);

  /** A fleet's status is large, and asking for it often would add to the load that is measured. */
  private static final Duration POLL = Duration.ofMillis(500);

  private WholeGraph() {}

  static void run(Bench bench) {
    Settings settings = bench.settings();
    bench.loadSubtree();
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(settings.rate()))) {
      underLoad(bench, editors);
    }
  }

  /**
   * The audit comes first, since the rebuild would erase a fault in the index. Returns once the
   * orphans that waited for it are reclaimed.
   */
  static void underLoad(Bench bench, Editors editors) {
    compare(bench, editors, "audit", () -> audit(bench));
    if (!bench.settings().trouble().rebuilds()) {
      return;
    }
    compare(bench, editors, "rebuild", () -> rebuild(bench.cluster().client(), editors));
    Load backlog = bench.measure(editors, () -> awaitBacklog(bench));
    bench.report().add("backlog reclaimed", "%.2f s after the rebuild", backlog.phase().seconds());
    backlog.reportBriefly(bench.report(), "backlog");
  }

  private static void compare(Bench bench, Editors editors, String name, Runnable work) {
    Report report = bench.report();
    report.progress("phase " + name);
    Load before = bench.measure(editors);
    before.report(report, "before the " + name);
    Load during = bench.measure(editors, work);
    during.reportBriefly(report, name);
    during.reportLags(report, name);
    during.reportCpu(report, name);
    bench.reportMemory(name + " memory");
    report.add(
        name + " under load",
        "%.2f s, p99 %.2fx",
        during.phase().seconds(),
        during.p99() / before.p99());
    report.figure(name + "_s", during.phase().seconds());
    report.figure(name + "_p99_x", during.p99() / before.p99());
  }

  private static void audit(Bench bench) {
    AuditReply audit = bench.cluster().client().operator().audit();
    if (audit.getExamplesCount() > 0) {
      throw new Violation("the audit under load is not clean: " + audit);
    }
    bench
        .report()
        .add("audited", "%d objects, %d reachable", audit.getObjects(), audit.getReachable());
  }

  /**
   * From the order on, the status is not healthy until the new index is built and audited. The hold
   * keeps the build from starting past the judge, after which the older orphans would await
   * approval.
   */
  private static void rebuild(WinnowClient client, Editors editors) {
    long held = client.operator().addHold("rebuild", REBUILD_PATIENCE);
    Time.await(
        Time.PROMISE,
        () -> "the judge has not reached TID " + held,
        () -> {
          editors.runFor(POLL);
          PreviewReply preview = client.operator().preview(PreviewRequest.getDefaultInstance());
          return preview.getJudgedTid() >= held;
        });
    client.operator().rebuild();
    Time.await(
        REBUILD_PATIENCE,
        () -> "the rebuild has not ended: " + client.status().getBlockersList(),
        () -> {
          editors.runFor(POLL);
          return client.status().getHealthy();
        });
    client.operator().releaseHold("rebuild");
  }

  private static void awaitBacklog(Bench bench) {
    WinnowClient client = bench.cluster().client();
    Time.await(
        bench.session().window().plus(Time.PROMISE),
        () -> "reclaiming has not resumed",
        () -> client.status().getPromiseKept());
    bench.awaitCaughtUp();
  }
}
