package winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.ContextInitializer;
import ch.qos.logback.core.joran.spi.JoranException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  void aFloodLeavesTwoFilesOfBoundedSize() throws IOException {
    NodeLog.writeTo(folder.resolve("100% (full)/node.log"));

    for (int line = 0; line < 3000; line++) {
      LOG.info("x".repeat(10_000));
    }

    try (Stream<Path> files = Files.list(folder.resolve("100% (full)"))) {
      assertThat(files).hasSize(2).allMatch(file -> file.toFile().length() < 9 << 20);
    }
  }

  @Test
  void aClientsTextStaysOnItsLine() {
    NodeLog.writeTo(folder.resolve("node.log"));

    LOG.info("hold {}", "a\nb");

    assertThat(folder.resolve("node.log")).content().hasLineCount(1).contains("hold a?b");
  }
}
