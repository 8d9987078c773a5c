package winnow.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.backup.DirectClient;
import winnow.cli.operator.Reading;
import winnow.platform.net.Address;
import winnow.platform.security.Secret;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.Violation;
import winnow.testkit.chaos.Chaos;
import winnow.testkit.chaos.check.Verdict;
import winnow.testkit.chaos.fault.Clocks;
import winnow.testkit.chaos.fault.Fault;
import winnow.testkit.chaos.fault.Namespaces;
import winnow.testkit.chaos.fault.Rig;
import winnow.testkit.chaos.fault.Volume;
import winnow.testkit.chaos.load.Mix;
import winnow.testkit.chaos.load.Workload;

@Command(
    name = "chaos",
    sortOptions = false,
    description =
        "Records what clients send and get back while nodes fail under load, and checks the record against each promise. Exits 0 only if all were kept. With --url it needs a new database, and makes no faults. See docs/guarantees.md.")
final class ChaosCommand implements Runnable, Reading {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the faults and each client's choices (fresh).")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "Time under load (10m). With 0s, until each fault has struck once.")
  Duration duration = Duration.ofMinutes(10);

  @Option(names = "--rate", paramLabel = "N", description = "Commits a second (4000).")
  int rate = 4_000;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description =
          "Some of: ${COMPLETION-CANDIDATES} (all that the cluster allows, but the last three).")
  List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--cut-links",
      description =
          "Gives each node a network namespace, so that links can be cut or narrowed. Needs root and iproute2.")
  boolean cutLinks;

  @Option(
      names = "--own-disk",
      description =
          "Gives the cluster a file system of its own, so that it can lose power or fill up. Needs root and xfsprogs.")
  boolean ownDisk;

  @Option(
      names = "--jump-clocks",
      description = "Gives each node a time of day of its own. Needs libfaketime.")
  boolean jumpClocks;

  @Option(
      names = "--fail-reads",
      description = "Lets the nodes' disks give read errors, or be slow. Needs root and strace.")
  boolean failReads;

  @Option(
      names = "--burst",
      paramLabel = "N",
      description =
          "Every third fault strikes while N objects are reclaimed at once and partitions move. With --url, N objects go every two minutes. Another N stay detached, kept by the use of one leaf (0).")
  int burst;

  @Option(
      names = "--live",
      paramLabel = "N",
      description = "Builds N more objects that stay reachable, and keeps reading them (0).")
  int live;

  @Option(
      names = "--largest",
      description = "Also makes commits of exactly the size limit. Every node needs 1 GiB.")
  boolean largest;

  @Option(
      names = "--ledgers",
      paramLabel = "N",
      description = "Ledger members: 3 or 5, or 1 for resize-ledger alone (3).")
  int ledgers = 3;

  @Option(names = "--relays", paramLabel = "N", description = "Relays (0).")
  int relays;

  @Option(
      names = "--memory-mib",
      paramLabel = "N",
      description = "Memory for each node, as for 'up'.")
  Optional<Integer> memoryMib = Optional.empty();

  @Option(names = "--window", paramLabel = "TIME", description = "The grace window (5s).")
  Duration window = Duration.ofSeconds(5);

  @Mixin TestClusterOptions where = new TestClusterOptions();

  @ArgGroup(exclusive = false)
  @Nullable Exports exports;

  static final class Exports {
    @Option(
        names = "--export-from",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "With --url, also checks exports. Give every ledger member's address.")
    List<String> ledgers = new ArrayList<>();

    @Option(
        names = "--secret",
        required = true,
        paramLabel = "FILE",
        description = "That cluster's secret.json.")
    Path secret = Path.of("");
  }

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description =
          "Where the record goes (chaos-SEED.record in the scratch folder). The nodes' logs go beside it.")
  Optional<Path> record = Optional.empty();

  @Option(names = "--check", paramLabel = "FILE", description = "Only checks this record again.")
  Optional<Path> check = Optional.empty();

  @Override
  public boolean onlyReads() {
    return check.isPresent();
  }

  @Override
  public void run() {
    Path file = check.orElseGet(this::makeRecord);
    Verdict verdict = Chaos.check(file);
    verdict.lines().forEach(System.out::println);
    if (!verdict.broken().isEmpty()) {
      throw new Violation("promises were broken. The record is " + file + ".");
    }
    System.out.printf(
        "%nNo promise was broken, and %d went untested. The record is %s.%n",
        verdict.untested().size(), file);
  }

  private Path makeRecord() {
    boolean grows = ledgers == 1 && faults.equals(List.of(Fault.RESIZE_LEDGER));
    if (rate < 1
        || rate > 100_000
        || (ledgers != 3 && ledgers != 5 && !grows)
        || window.toMillis() < 1000) {
      throw new IllegalArgumentException(
          "--rate must be from 1 to 100000, --ledgers 3 or 5, and --window at least 1s");
    }
    if (IntStream.of(burst, live).anyMatch(n -> n != 0 && (n < 1000 || n > 50_000_000))) {
      throw new IllegalArgumentException("--burst and --live must be 0, or from 1000 to 50000000");
    }
    Path file = record.orElse(where.scratch.resolve("chaos-" + seed + ".record"));
    try (Namespaces network = cutLinks && !where.isElsewhere() ? new Namespaces() : null;
        Volume volume = ownDisk && !where.isElsewhere() ? new Volume(where.scratch) : null;
        Clocks clocks = jumpClocks && !where.isElsewhere() ? new Clocks(where.scratch) : null) {
      var rig = new Rig(network, volume, clocks, failReads);
      var chaos = new Chaos(seed, new Mix(rate, burst, live, largest), duration, deck(rig));
      if (volume != null) {
        where.scratch = volume.folder();
      }
      try (TestCluster cluster = cluster(rig)) {
        if (!cluster.isUnused()) {
          throw Workload.usedDatabase();
        }
        chaos.record(cluster, rig, cluster.isLocal() || exports != null, file, System.out::println);
      }
    }
    return file;
  }

  private List<Fault> deck(Rig rig) {
    List<Fault> possible =
        Stream.of(Fault.values())
            .filter(fault -> !where.isElsewhere() && rig.allows(fault))
            .filter(fault -> relays > 0 || fault != Fault.KILL_RELAY)
            .toList();
    if (!possible.containsAll(faults)) {
      throw new IllegalArgumentException(
          "this cluster allows only the faults "
              + possible
              + ". Others need --cut-links, --own-disk, --jump-clocks, --fail-reads or"
              + " --relays, and no --url.");
    }
    return faults.isEmpty() ? possible.stream().filter(fault -> !fault.isLong()).toList() : faults;
  }

  private TestCluster cluster(Rig rig) {
    var options = new LocalCluster.Options().grace(window).ledgers(ledgers).relays(relays);
    memoryMib.ifPresent(options::memoryMib);
    if (faults.contains(Fault.LOSE_ZONE)) {
      options.racks(3).stores(6);
    }
    return where.open(rig.place(options), this::visit);
  }

  private DirectClient visit() {
    Exports given = Objects.requireNonNull(exports);
    return new DirectClient(
        given.ledgers.stream().map(Address::parse).toList(), Secret.read(given.secret));
  }
}
