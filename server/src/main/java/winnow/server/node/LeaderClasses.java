package winnow.server.node;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the classes that only a leader uses, while its member still follows. Commits would
 * otherwise wait for that after an election.
 */
final class LeaderClasses {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderClasses.class);

  /** By then the node has started, and has time to spare. */
  private static final Duration DELAY = Duration.ofSeconds(15);

  /** Each stands for its package. */
  private static final List<String> SAMPLES =
      List.of(
          "winnow.ledger.leader.Leader",
          "winnow.ledger.overload.Throttle",
          "winnow.ledger.placement.NodeReports",
          "winnow.gate.SweepGate",
          "winnow.replica.stream.LogServer",
          "org.apache.ratis.server.impl.LeaderStateImpl",
          "org.apache.ratis.server.leader.LogAppenderBase",
          "org.apache.ratis.grpc.server.GrpcLogAppender");

  private LeaderClasses() {}

  static void loadSoon() {
    CompletableFuture.delayedExecutor(DELAY.toSeconds(), TimeUnit.SECONDS)
        .execute(LeaderClasses::load);
  }

  private static void load() {
    for (String sample : SAMPLES) {
      try {
        loadPackageOf(Class.forName(sample, false, LeaderClasses.class.getClassLoader()));
      } catch (IOException | ClassNotFoundException | URISyntaxException e) {
        LOG.warn("Cannot load the classes beside {}, so an election may take longer", sample, e);
      }
    }
  }

  /** A release has only jars. */
  private static void loadPackageOf(Class<?> sample)
      throws IOException, ClassNotFoundException, URISyntaxException {
    Path code = Path.of(sample.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (!code.toString().endsWith(".jar")) {
      return;
    }
    try (JarFile jar = new JarFile(code.toFile())) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        String name = entry.getName().replace('/', '.');
        if (name.startsWith(sample.getPackageName() + ".") && name.endsWith(".class")) {
          // Reflection links and verifies a class, without running its initialiser.
          var _ =
              Class.forName(
                      name.substring(0, name.length() - ".class".length()),
                      false,
                      sample.getClassLoader())
                  .getDeclaredMethods();
        }
      }
    }
  }
}
