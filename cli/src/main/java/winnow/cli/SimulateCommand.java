package winnow.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.cli.operator.Reading;
import winnow.simulator.Simulation;
import winnow.simulator.Survey;

@Command(
    name = "simulate",
    sortOptions = false,
    description = "Runs whole clusters on seeded faults in virtual time, and checks every promise.")
final class SimulateCommand implements Callable<Integer>, Reading {
  @Option(names = "--first", paramLabel = "SEED", description = "The first seed (0).")
  long first;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run (1000).")
  long seeds = 1_000;

  @Option(names = "--threads", paramLabel = "N", description = "Seeds at once (one for each core).")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--failures",
      paramLabel = "N",
      description = "Stops after so many failures (10).")
  int failures = 10;

  @Option(
      names = "--trace",
      description = "Runs only the first seed, and prints its faults, requests and records.")
  boolean trace;

  @Override
  public Integer call() {
    if (seeds < 1 || threads < 1 || failures < 1) {
      throw new IllegalArgumentException("--seeds, --threads and --failures must be at least 1");
    }
    return (trace ? replay() : survey()) ? 0 : 1;
  }

  private boolean replay() {
    try {
      System.out.println(Simulation.run(first, System.out::println));
      return true;
    } catch (Simulation.Failure failure) {
      failure.printStackTrace(System.out);
      return false;
    }
  }

  private boolean survey() {
    // The nodes would report every fault that they meet.
    ((LoggerContext) LoggerFactory.getILoggerFactory())
        .getLoggerList()
        .forEach(logger -> logger.setLevel(Level.OFF));
    Survey survey = new Survey(failures, System.out::println);
    boolean clean = survey.run(first, seeds, threads);
    System.out.printf(
        "Records committed: %s%nSeeds in which each counter moved under faults: %s%n%s%n",
        survey.records(), survey.reached(), survey);
    return clean;
  }
}
