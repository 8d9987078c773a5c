package winnow.testkit.bench;

import java.time.Duration;
import java.util.List;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.LinkedChain;
import winnow.testkit.graph.RangeTree;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;

/** The judge falls behind, under the editorial load. */
final class JudgeRuns {
  private JudgeRuns() {}

  /**
   * The collectors are down for the duration. It times their verdicts on that, as commits go on.
   */
  static void backlog(Bench bench) {
    var local = bench.cluster().local();
    List<String> collectors =
        bench.cluster().nodes("collector").stream().map(TestCluster.Node::name).toList();
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
      collectors.forEach(local::kill);
      Load down = bench.measure(editors);
      long last = bench.cluster().client().status().getTid();
      collectors.forEach(local::start);
      Load back = bench.measure(editors, () -> awaitVerdict(bench, last));
      back.reportBriefly(bench.report(), "catching up");
      back.reportCpu(bench.report(), "catching up");
      bench.report().figure("backlog", down.commits());
      bench.report().figure("judged_s", back.phase().seconds());
      bench.report().figure("judged_per_s", down.commits() / back.phase().seconds());
      bench.report().figure("judge_rounds", bench.total("judge_rounds"));
    }
  }

  /**
   * Deletes ranges of a B-tree with sibling links, evenly over the duration, and adds a version to
   * a long chain with each. It follows the editors' ordinary orphans meanwhile.
   */
  static void hardCommits(Bench bench) {
    long size = bench.settings().size();
    int deletes = (int) Math.max(1, size / RangeTree.LEAVES_A_RANGE);
    bench.describe(size);
    Library library = bench.loadLibrary();
    RangeTree tree = RangeTree.load(bench.session(), bench.site(), deletes + 2);
    LinkedChain versions =
        LinkedChain.load(
            bench.session(),
            bench.site(),
            LinkedChain.Kind.VERSIONS,
            bench.settings().graph().layout(),
            Math.max(2, size / 10),
            deletes);
    awaitVerdict(bench, versions.change().tid());
    try (Editors editors = bench.startEditors(library, Pace.everyday(bench.settings().rate()))) {
      long[] last = {0};
      Runnable stream =
          () -> {
            long start = System.nanoTime();
            for (int i = 0; i < deletes; i++) {
              Time.sleepUntil(start + bench.settings().duration().toNanos() / deletes * i);
              last[0] = tree.deleteARange(bench.random()).tid();
              if (i > 0) {
                versions.change();
              }
            }
          };
      Load load = bench.measure(editors, stream);
      Phase rest = Phase.of(bench.cluster(), () -> awaitVerdict(bench, last[0]));
      load.report(bench.report(), "beside hard commits");
      bench.report().figure("hard_commits", deletes);
      bench.report().figure("judged_after_s", rest.seconds());
      bench.report().figure("others_p99_s", Report.p99(load.reclaimDelays()) / 1e3);
      bench.report().figure("overtaking", bench.total("objects_overtaking"));
    }
  }

  private static void awaitVerdict(Bench bench, long tid) {
    Time.await(
        Duration.ofHours(1),
        () -> "the judge has not come to " + tid,
        () -> bench.cluster().client().status().getJudgedTid() >= tid);
  }
}
