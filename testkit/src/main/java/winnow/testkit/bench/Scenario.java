package winnow.testkit.bench;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import winnow.client.WinnowClient;
import winnow.testkit.TestCluster;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.LinkedChain.Kind;
import winnow.testkit.graph.layout.Layout;
import winnow.testkit.measure.Report;

/** What {@code winnow bench} can run, with each one's defaults. */
public final class Scenario {
  public static final List<Scenario> ALL =
      List.of(
          new Scenario("editorial", Everyday::editorial, 0, 300, 30),
          new Scenario("space", Everyday::editorial, 0, 300, 30),
          new Scenario("soak", Everyday::editorial, 0, 2_400, 600),
          new Scenario("leaks", Leaks::run, 0, 840, 30),
          new Scenario("throughput", Everyday::throughput, 0, 60, 30),
          new Scenario("growth", Everyday::growth, 50_000_000, 60, 30),
          new Scenario("burst", Bursts::burst, 1_000_000, 20, 600),
          new Scenario("linked-burst", LinkedBurst::run, 1_000_000, 0, 60),
          new Scenario("tangle", TangleRun::run, TangleRun.USUAL_SIZE, 2_400, 30),
          new Scenario("tangled-burst", TangleRun::withBurst, 5_000_000, 2_400, 60),
          new Scenario("cut-and-paste", CutAndPaste::run, 10_000_000, 20, 600),
          new Scenario("plone", PloneRun::run, 9_000, 30, 5),
          new Scenario("hold", Bursts::hold, 10_000_000, 60, 30),
          new Scenario("hub", Contention::hub, 3_000_000, 80, 1),
          new Scenario("folder", SharedFolder::run, 100_000, 20, 5),
          new Scenario("uploads", Uploads::run, 0, 60, 30),
          new Scenario("race", Contention::race, 0, 300, 30),
          new Scenario("rescue", Contention::rescue, 50_000_000, 0, 600),
          new Scenario("failover", Failures::failover, 0, 20, 30),
          new Scenario("outage", Failures::outage, 0, 600, 30),
          new Scenario("backlog", JudgeRuns::backlog, 0, 300, 600),
          new Scenario("hard-commits", JudgeRuns::hardCommits, 3_000_000, 60, 5),
          new Scenario("upkeep", Upkeep::exportAndRepair, 250_000, 30, 10),
          new Scenario("backup", Upkeep::backup, 250_000, 30, 10),
          new Scenario("erasure", Upkeep::erasure, 0, 0, 10),
          new Scenario("whole-graph", WholeGraph::run, 50_000_000, 60, 30),
          new Scenario("fleet", Fleet::run, 50_000_000, 60, 600),
          new Scenario("subscribers", Subscribers::run, 900, 20, 30),
          new Scenario("transports", Transports::compare, 0, 10, 5),
          new Scenario("btree", Shapes::btree, 1_000_000, 0, 5),
          new Scenario("chain", Shapes::chain, 1_000_000, 0, 5),
          new Scenario("scattered-chain", Shapes::scatteredChain, 30_000, 0, 5),
          new Scenario("dead-chain", Shapes::deadChain, 600_000, 0, 1),
          new Scenario("list", bench -> LiveChains.run(bench, Kind.LIST), 1_000_000, 20, 5),
          new Scenario("versions", bench -> LiveChains.run(bench, Kind.VERSIONS), 1_000_000, 20, 5),
          new Scenario("queue", bench -> LiveChains.run(bench, Kind.QUEUE), 1_000_000, 20, 5),
          new Scenario("git", GitRun::run, 0, 0, 1),
          new Scenario("moved", Shapes::moved, 50_000_000, 0, 5),
          new Scenario("dead-hub", Shapes::deadHub, 3_000_000, 0, 5),
          new Scenario("candidates", Shapes::candidates, 1_000_000, 0, 5),
          new Scenario("cycles", Shapes::cycles, 1_000_000, 0, 5),
          new Scenario("wide", Shapes::wide, 1_000_000, 0, 5));

  private final String name;
  private final Consumer<Bench> steps;
  private final long size;
  private final Duration duration;
  private final Duration window;

  private Scenario(String name, Consumer<Bench> steps, long size, int seconds, int windowSeconds) {
    this.name = name;
    this.steps = steps;
    this.size = size;
    this.duration = Duration.ofSeconds(seconds);
    this.window = Duration.ofSeconds(windowSeconds);
  }

  public static Scenario named(String name) {
    return ALL.stream()
        .filter(scenario -> scenario.name.equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no scenario '%s'. Choose from %s.".formatted(name, ALL)));
  }

  public long size() {
    return size;
  }

  public Duration duration() {
    return duration;
  }

  public Duration window() {
    return window;
  }

  /** The ledger's tables of request ids stop growing about 16 minutes after the load is steady. */
  public Duration warmUp() {
    return name.equals("leaks") ? Duration.ofMinutes(16) : Duration.ofSeconds(30);
  }

  /** A scattered chain needs branches in blocks of their own, to change block at every link. */
  public Layout layout() {
    return switch (name) {
      case "scattered-chain", "dead-chain" -> Layout.YOUNG;
      case "list", "versions", "queue", "hard-commits" -> Layout.SHUFFLED;
      default -> Layout.AGED;
    };
  }

  public Bodies.Sizes bodies() {
    return name.equals("space") ? Bodies.Sizes.REAL : Bodies.Sizes.EDITORIAL;
  }

  /** Runs the scenario and checks its outcome. Throws a {@link Violation} at a wrong answer. */
  public void run(TestCluster cluster, Settings settings, Report report) {
    try (WinnowClient client = cluster.connect(settings.connections())) {
      var bench = new Bench(cluster, client, settings, report);
      report.add(
          "scenario",
          "%s, seed %d, window %d s, %d connections",
          name,
          settings.seed(),
          bench.session().window().toSeconds(),
          settings.connections());
      report.figure("scenario", name);
      report.figure("seed", settings.seed());
      report.figure("window_s", bench.session().window().toSeconds());
      bench.withSweepLimit(
          () -> {
            steps.accept(bench);
            bench.finish();
          });
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
