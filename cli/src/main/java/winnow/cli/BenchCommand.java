package winnow.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.backup.DirectClient;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.bench.ColdFiles;
import winnow.testkit.bench.Scenario;
import winnow.testkit.bench.Settings;
import winnow.testkit.bench.Victim;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Shape;
import winnow.testkit.graph.layout.Layout;
import winnow.testkit.measure.Report;

@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Runs a seeded benchmark through the public API, checks every answer, and prints its figures last. docs/performance.md describes the main scenarios.")
final class BenchCommand implements Runnable {
  @Parameters(
      paramLabel = "SCENARIO",
      completionCandidates = Names.class,
      description = "One of: ${COMPLETION-CANDIDATES}.")
  String name = "";

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the graph and each editor's choices (fresh).")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--objects",
      paramLabel = "N",
      description = "Objects that editors work on (2000000).")
  long objects = 2_000_000;

  @Option(
      names = "--size",
      paramLabel = "N",
      description = "Objects in the scenario's own graph, such as the subtree of a burst.")
  Optional<Long> size = Optional.empty();

  @Option(
      names = "--layout",
      paramLabel = "LAYOUT",
      description = "Of that graph's ids: young, aged, shuffled or sparse (aged).")
  Optional<Layout> layout = Optional.empty();

  @Option(
      names = "--live",
      paramLabel = "N",
      description = "Live objects that lie among that graph's, for each of them (3).")
  double live = 3;

  @Option(
      names = "--graph-bodies",
      paramLabel = "MIX",
      description = "The bodies of both: small, editorial or real (small).")
  Bodies.Sizes graphBodies = Bodies.Sizes.SMALL;

  @Option(
      names = "--parents",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description = "Gives the subtree parent pointers, and references to live objects (yes).")
  boolean parents;

  @Option(
      names = "--documents",
      description =
          "Gives the subtree the real shape instead: documents with parent pointers only inside them, and pictures that live pages share.")
  boolean documents;

  @Option(
      names = "--bodies",
      paramLabel = "MIX",
      description = "The editors' bodies: small, editorial, real or photo.")
  Optional<Bodies.Sizes> bodies = Optional.empty();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Commits a second (4000). With 0, burst and rescue run without editors.")
  int rate = 4_000;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Connections, and editors (900).")
  int connections = 900;

  @Option(names = "--duration", paramLabel = "TIME", description = "Of each measured phase.")
  Optional<Duration> duration = Optional.empty();

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Unmeasured load before it (30s; 16m for leaks).")
  Optional<Duration> warmUp = Optional.empty();

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      description = "How long after a window to wait for space (5m).")
  Duration patience = Duration.ofMinutes(5);

  @Option(
      names = "--kill",
      split = ",",
      paramLabel = "NODE",
      description = "Kills these again and again during a burst: coordinator, leader, store.")
  List<Victim> victims = new ArrayList<>();

  @Option(names = "--kill-every", paramLabel = "TIME", description = "How often (30s).")
  Duration killEvery = Duration.ofSeconds(30);

  @Option(
      names = "--outages",
      paramLabel = "N",
      description = "After a burst, waits for so many outages that you cause, and measures each.")
  int outages;

  @Option(names = "--no-rebuild", description = "Leaves the rebuild out of fleet and whole-graph.")
  boolean noRebuild;

  @Option(
      names = "--relink-after",
      paramLabel = "TIME",
      description = "From the detach until rescue's re-links start (half of the window).")
  Optional<Duration> relinkAfter = Optional.empty();

  @Option(
      names = "--repository",
      paramLabel = "DIR",
      description = "The git repository whose objects the scenario git takes (this folder).")
  Path repository = Path.of(".");

  @Option(
      names = "--import",
      negatable = true,
      description =
          "Imports the large graph, into a new database (yes, unless --dir is given, or --url without --ledgers and --secret).")
  @Nullable Boolean imports;

  @Option(
      names = "--no-audit",
      description = "Leaves the cluster's own audit out of the final check.")
  boolean noAudit;

  @Option(
      names = "--cold",
      description = "Keeps the stores' and collectors' files out of the page cache.")
  boolean cold;

  @Option(
      names = "--window",
      paramLabel = "TIME",
      description = "The grace window of the cluster that it starts (10m for a burst).")
  Optional<Duration> window = Optional.empty();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Uses this new, running cluster instead, and leaves its objects there.")
  Optional<Path> dir = Optional.empty();

  @Option(
      names = "--even-if-used",
      description =
          "Accepts a database that has commits. The run changes its sweep limit and its window, ends its pauses, and leaves objects there.")
  boolean evenIfUsed;

  @ArgGroup(exclusive = false)
  Nodes.@Nullable Fleet fleet;

  @Mixin TestClusterOptions where = new TestClusterOptions();

  @Override
  public void run() {
    Scenario scenario = Scenario.named(name);
    Settings settings = settings(scenario);
    var report = new Report(new PrintWriter(System.out, true, StandardCharsets.UTF_8));
    try (TestCluster cluster = cluster(scenario)) {
      if (!evenIfUsed && !cluster.isUnused()) {
        throw new IllegalArgumentException(
            "this database has been used, and a benchmark changes the sweep limit, the window and"
                + " the pauses. Give it a new one. If nothing here matters, add --even-if-used");
      }
      try (var _ = cold ? new ColdFiles(cluster, report) : null) {
        scenario.run(cluster, settings, report);
      }
    }
    report.print();
  }

  private Settings settings(Scenario scenario) {
    return new Settings(
        seed,
        objects,
        new Settings.Graph(
            size.orElse(scenario.size()),
            layout.orElse(scenario.layout()),
            live,
            subtree(),
            graphBodies,
            Objects.requireNonNullElse(
                imports, dir.isEmpty() && (fleet != null || !where.isElsewhere())),
            repository),
        bodies.orElse(scenario.bodies()),
        rate,
        connections,
        warmUp.orElse(scenario.warmUp()),
        duration.orElse(scenario.duration()),
        patience,
        new Settings.Trouble(victims, killEvery, relinkAfter, outages, !noRebuild),
        !noAudit);
  }

  private Shape subtree() {
    if (documents && !parents) {
      throw new IllegalArgumentException(
          "give only one of --documents and --no-parents: documents have parent pointers");
    }
    return documents ? Shape.DOCUMENTS : parents ? Shape.SUBTREE : Shape.TREE;
  }

  private TestCluster cluster(Scenario scenario) {
    if (Stream.of(dir.isPresent(), where.isElsewhere(), window.isPresent())
            .filter(given -> given)
            .count()
        > 1) {
      throw new IllegalArgumentException(
          "give only one of --dir, --url and --window: an existing cluster keeps its own window");
    }
    var options = new LocalCluster.Options().grace(window.orElse(scenario.window()));
    return dir.map(TestCluster::in).orElseGet(() -> where.open(options, this::visit));
  }

  private DirectClient visit() {
    if (fleet == null) {
      throw new IllegalArgumentException("an import with --url also needs --ledgers and --secret");
    }
    return new DirectClient(
        fleet.ledgers.stream().map(Address::parse).toList(), Secret.read(fleet.secret));
  }

  static final class Names implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Scenario.ALL.stream().map(Scenario::toString).iterator();
    }
  }
}
