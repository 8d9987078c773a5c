package winnow.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.demo.Demo;
import winnow.testkit.measure.Report;

@Command(
    name = "demo",
    description = "Shows the main job on a throwaway cluster, and checks the result.")
final class DemoCommand implements Runnable {
  @Override
  public void run() {
    var out = new Report(new PrintWriter(System.out, true, StandardCharsets.UTF_8));
    out.progress("Starting 3 ledger members, 3 stores, 3 collectors and 2 gateways.");
    var options = new LocalCluster.Options().port(0).grace(Demo.WINDOW);
    try (var cluster =
        TestCluster.throwaway(Path.of(System.getProperty("java.io.tmpdir")), options)) {
      new Demo(cluster, out, new SplittableRandom().nextLong()).run();
    }
    out.progress("The check holds. The cluster is stopped and its folder deleted.");
  }
}
