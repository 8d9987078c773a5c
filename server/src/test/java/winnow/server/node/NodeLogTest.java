package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.ContextInitializer;
import ch.qos.logback.core.joran.spi.JoranException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class NodeLogTest {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLogTest.class);

  @TempDir Path folder;

  @AfterEach
  void restoreLogging() throws JoranException {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    new ContextInitializer(context).autoConfig();
  }

  @Test
  void aFloodLeavesThreeFilesOfBoundedSize() throws IOException {
    NodeLog.writeTo(folder.resolve("100% (full)/node.log"));

    for (int line = 0; line < 3000; line++) {
      LOG.info("x".repeat(10_000));
    }
    NodeLog.flush(60);

    try (Stream<Path> files = Files.list(folder.resolve("100% (full)"))) {
      assertThat(files).hasSize(3).allMatch(file -> file.toFile().length() < 9 << 20);
    }
  }

  @Test
  void aFloodKeepsTheOperatorsActions() throws IOException {
    NodeLog.writeTo(folder.resolve("node.log"));
    LoggerFactory.getLogger("winnow.server.api.ActionLog").info("Operator's action");

    for (int line = 0; line < 20; line++) {
      LOG.info("x".repeat(1 << 20));
      NodeLog.flush(60);
    }

    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files).anyMatch(file -> contentOf(file.toFile()).contains("Operator's action"));
    }
  }

  @Test
  void aClientsTextStaysOnItsLine() {
    NodeLog.writeTo(folder.resolve("node.log"));

    LOG.info("hold {}", "a\nb");
    NodeLog.flush(60);

    assertThat(folder.resolve("node.log")).content().hasLineCount(1).contains("hold a?b");
  }

  /** A pipe that nobody reads blocks its writer, as a stalled disk does. */
  @Test
  void aFileThatTakesNoMoreBlocksNobodyWhoLogs() throws IOException, InterruptedException {
    Path pipe = folder.resolve("node.log");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      NodeLog.writeTo(pipe);

      assertThat(
              CompletableFuture.runAsync(
                  () -> IntStream.range(0, 10_000).forEach(_ -> LOG.warn("x".repeat(200)))))
          .succeedsWithin(Duration.ofSeconds(30));
    }
  }
}
