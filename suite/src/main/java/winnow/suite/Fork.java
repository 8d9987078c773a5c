package winnow.suite;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import winnow.suite.Outcome.Kind;

/** The process that runs a few test classes of one module, and writes down their outcomes. */
final class Fork implements TestExecutionListener {
  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private final Map<TestIdentifier, Long> starts = new ConcurrentHashMap<>();

  /** Takes the file to write, the folder of {@link Claims}, and the names of the classes. */
  static void main(String[] arguments) throws IOException {
    List<Outcome> outcomes = run(Path.of(arguments[1]), Stream.of(arguments).skip(2).toList());
    try (var file = new ObjectOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
      file.writeObject(outcomes.toArray(Outcome[]::new));
    }
    // A test may have left threads behind.
    System.exit(0);
  }

  static List<Outcome> run(Path claims, List<String> classes) {
    Fork fork = new Fork();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(classes.stream().map(DiscoverySelectors::selectClass).toList())
                .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
                .configurationParameter(Claims.FOLDER, claims.toString())
                .build(),
            fork);
    return List.copyOf(fork.outcomes);
  }

  static List<Outcome> read(Path results) throws IOException {
    try (var file = new ObjectInputStream(Files.newInputStream(results))) {
      return List.of((Outcome[]) file.readObject());
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    starts.put(test, System.nanoTime());
    System.out.println("--- " + test.getUniqueId());
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    if (!reason.equals(Claims.TAKEN)) {
      add(test, Kind.SKIPPED, reason);
    }
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    switch (result.getStatus()) {
      case FAILED -> {
        var trace = new StringWriter();
        result.getThrowable().ifPresent(cause -> cause.printStackTrace(new PrintWriter(trace)));
        add(test, Kind.FAILED, test.getLegacyReportingName() + "\n" + trace);
      }
      case ABORTED -> add(test, Kind.SKIPPED, "");
      case SUCCESSFUL -> {
        if (test.isTest()) {
          add(test, Kind.PASSED, "");
        }
      }
    }
    if (path(test).size() == 2) {
      add(test, Kind.CLASS_ENDED, "");
    }
  }

  private void add(TestIdentifier test, Kind kind, String detail) {
    long now = System.nanoTime();
    String className = path(test).stream().limit(2).toList().getLast().getValue();
    long millis = (now - starts.getOrDefault(test, now)) / 1_000_000;
    outcomes.add(new Outcome(className, test.getUniqueId(), kind, millis, detail));
  }

  /** The engine, then the class, then whatever lies within it. */
  private static List<UniqueId.Segment> path(TestIdentifier test) {
    return test.getUniqueIdObject().getSegments();
  }
}
