package winnow.testkit.bench;

import java.util.List;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Pace;
import winnow.v1.StatusReply;

/** Nodes die under load. */
final class Failures {
  private Failures() {}

  /** Kills one node of each kind in turn, and starts it again before the next. */
  static void failover(Bench bench) {
    TestCluster cluster = bench.cluster();
    var local = cluster.local();
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
      Load whole = bench.measure(editors);
      whole.reportBriefly(bench.report(), "whole");
      for (String kind : List.of("store", "collector", "gateway", "ledger", "leader")) {
        String victim = victim(cluster, kind);
        Load load =
            bench.measure(
                editors,
                () -> {
                  local.kill(victim);
                  editors.runFor(bench.settings().duration());
                });
        load.reportBriefly(bench.report(), kind + " killed");
        bench
            .report()
            .add(
                kind + " killed",
                "p99 %.2fx, longest time without a commit %d ms",
                load.p99() / whole.p99(),
                load.reading().longestGap().toMillis());
        local.up();
        cluster.awaitHealthy();
        bench.warmUp(editors);
      }
    }
  }

  /** Kills every collector, and times their catching up once they are back. */
  static void outage(Bench bench) {
    var local = bench.cluster().local();
    List<String> collectors =
        bench.cluster().nodes("collector").stream().map(TestCluster.Node::name).toList();
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
      bench
          .measure(editors, () -> editors.runFor(bench.settings().warmUp()))
          .reportBriefly(bench.report(), "before");
      collectors.forEach(local::kill);
      Load down = bench.measure(editors);
      down.reportBriefly(bench.report(), "collectors down");
      down.reportLags(bench.report(), "collectors down");
      bench.reportDisk("disk at their return");
      Load back =
          bench.measure(
              editors,
              () -> {
                collectors.forEach(local::start);
                Time.await(
                    Time.PROMISE,
                    () -> "the collectors have not caught up",
                    () -> isCurrent(bench.cluster().client().status()));
              });
      bench.report().add("caught up", "%.2f s", back.phase().seconds());
      back.reportBriefly(bench.report(), "catching up");
    }
  }

  private static boolean isCurrent(StatusReply status) {
    return status.getHealthy()
        && status.getAnalysisLagMs() <= 1_000
        && status.getReclaimLagMs() <= 2_000;
  }

  private static String victim(TestCluster cluster, String kind) {
    String leader = cluster.client().status().getLeader();
    return kind.equals("leader")
        ? leader
        : cluster.nodes(kind).stream()
            .map(TestCluster.Node::name)
            .filter(name -> !name.equals(leader))
            .findFirst()
            .orElseThrow();
  }
}
