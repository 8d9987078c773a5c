package winnow.suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the tests of a built checkout side by side. {@code ./winnow test} starts it in the root. */
final class Suite {
  private static final Path ROOT = Path.of("").toAbsolutePath();
  private static final Path CENSUS = Path.of("suite/census.txt");
  private static final OperatingSystemMXBean MACHINE =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private Suite() {}

  static void main(String[] arguments) throws IOException, InterruptedException {
    boolean recording = List.of(arguments).equals(List.of("--record"));
    boolean partial = arguments.length == 2 && arguments[0].equals("--only");
    if (arguments.length > 0 && !recording && !partial) {
      System.err.println("usage: ./winnow test [--record | --only REGEX | MAVEN'S OPTIONS]");
      System.exit(2);
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    Census recorded = Census.read(CENSUS);
    long start = System.nanoTime();
    Tally tally = run(Pattern.compile(partial ? arguments[1] : "").asPredicate(), recorded);

    Census now = tally.census();
    System.out.printf(
        "%d tests of %d classes in %d s%n",
        now.tests(), now.classes().size(), (System.nanoTime() - start) / 1_000_000_000);
    now.write(Path.of("target/suite/census.txt"));
    if (now.tests() == 0) {
      tally.fail("no test has run");
    } else if (recording && tally.passed()) {
      now.write(CENSUS);
    } else if (!partial && now.tests() < recorded.tests()) {
      tally.fail(
          "%s counts %d tests, and only %d ran. There are fewer in %s. If that is meant, run ./winnow test --record"
              .formatted(CENSUS, recorded.tests(), now.tests(), now.shrunkSince(recorded)));
    }
    tally.printTotals();
    System.exit(tally.passed() ? 0 : 1);
  }

  private static Tally run(Predicate<String> wanted, Census census)
      throws IOException, InterruptedException {
    Predicate<String> isSimulated = module -> Workload.of(module) == Workload.SIMULATED;
    int usualForks = forks(4, 10);
    int mostForks = forks(2, 8);
    List<Job> onRealTime =
        Job.plan(find(isSimulated.negate(), wanted), census, (usualForks + mostForks) / 2);
    List<Job> onSimulatedTime = Job.plan(find(isSimulated, wanted), census, mostForks);
    System.out.printf(
        "Testing in %d to %d forks on real time and %d on simulated time%n",
        usualForks, mostForks, mostForks);
    Tally tally =
        new Tally(
            Stream.concat(onRealTime.stream(), onSimulatedTime.stream()).toList(), System.out);
    Forks forks = new Forks(ROOT, ROOT.resolve("target/suite"));
    Places places = new Places(usualForks, mostForks, Duration.ofSeconds(5), MACHINE::getCpuLoad);
    try (ExecutorService real = Executors.newCachedThreadPool();
        ExecutorService simulated = Executors.newFixedThreadPool(mostForks)) {
      int number = 0;
      for (Job job : onSimulatedTime) {
        String name = job.module() + "-" + number++;
        simulated.execute(() -> run(name, job, forks, tally));
      }
      for (Job job : onRealTime) {
        String name = job.module() + "-" + number++;
        Runnable giveBack = places.take();
        real.execute(
            () -> {
              try {
                run(name, job, forks, tally);
              } finally {
                giveBack.run();
              }
            });
      }
    }
    return tally;
  }

  private static void run(String name, Job job, Forks forks, Tally tally) {
    try {
      tally.add(job, forks.run(name, job), forks.log(name).toString());
    } catch (IOException | InterruptedException | RuntimeException e) {
      tally.fail(job.classes() + ": " + e + ". See " + forks.log(name));
    }
  }

  /** How many forks this machine runs at once, if it needs so many cores and GiB for each. */
  private static int forks(int cores, int gib) {
    return Math.clamp(
        (MACHINE.getTotalMemorySize() >> 30) / gib,
        1,
        Math.max(1, MACHINE.getAvailableProcessors() / cores));
  }

  /** The names of the test classes, by module. */
  private static Map<String, List<String>> find(Predicate<String> modules, Predicate<String> wanted)
      throws IOException {
    Map<String, List<String>> found = new TreeMap<>();
    var listed =
        Pattern.compile("<module>(.+)</module>").matcher(Files.readString(ROOT.resolve("pom.xml")));
    for (String module : listed.results().map(match -> match.group(1)).filter(modules).toList()) {
      if (Files.readString(ROOT.resolve(module).resolve("pom.xml")).contains("surefire")) {
        throw new IOException(
            module
                + "/pom.xml has settings for Surefire, which these forks would not get. Put them in the root's pom.xml and in Forks");
      }
      Path classes = Files.createDirectories(ROOT.resolve(module).resolve("target/test-classes"));
      try (Stream<Path> files = Files.walk(classes)) {
        found.put(
            module,
            files
                .map(file -> classes.relativize(file).toString())
                .filter(path -> path.endsWith("Test.class") && !path.contains("$"))
                .map(path -> path.replaceFirst("\\.class$", "").replace('/', '.'))
                .filter(wanted)
                .sorted()
                .toList());
      }
    }
    return found;
  }
}
