package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import winnow.platform.Folders;
import winnow.v1.OperatorGrpc;
import winnow.v1.WinnowGrpc;

class AccessTest {
  private final TestGateway gateway = new TestGateway();

  @AfterEach
  void stop() {
    gateway.close();
  }

  @Test
  void theMonitoringTokenOpensOnlyTheStatusAndTheMetrics() throws IOException {
    assertThat(gateway.send("GET", "/v1/status", TestGateway.MONITORING, "").status())
        .isEqualTo(200);
    assertThat(gateway.send("GET", "/metrics", TestGateway.MONITORING, "").status()).isEqualTo(200);

    for (var method :
        Iterables.concat(
            WinnowGrpc.getServiceDescriptor().getMethods(),
            OperatorGrpc.getServiceDescriptor().getMethods())) {
      if (!method.equals(WinnowGrpc.getStatusMethod())) {
        String path = "/" + method.getFullMethodName();
        assertThat(gateway.send("POST", path, TestGateway.MONITORING, "{}").failure())
            .as(path)
            .startsWith("403 FORBIDDEN");
      }
    }
  }

  @Test
  void aLongOrderIsRefused() throws IOException {
    assertThat(gateway.post("/v1/pause", "{'reason': '" + "x".repeat(5_000) + "'}").failure())
        .contains("TOO_LARGE", "at most 4096 bytes");
  }

  @Test
  void theKernelProbesAnIdleClientWithinAMinute() throws IOException {
    gateway.post("/v1/list-holds", "{}");
    int port = URI.create(gateway.url()).getPort();
    // An open socket of this port, whose keepalive timer has under 0x2000 hundredths of a second
    // left.
    Pattern probed = Pattern.compile(":%04X \\S+:\\S+ 01 \\S+ 02:0000[01]".formatted(port));

    long start = System.nanoTime();
    while (!probed.matcher(sockets()).find()) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(30));
    }
  }

  private static String sockets() throws IOException {
    Path ipv6 = Path.of("/proc/net/tcp6");
    return Files.readString(Path.of("/proc/net/tcp"))
        + (Folders.exists(ipv6) ? Files.readString(ipv6) : "");
  }

  @Test
  void anOperatorsActionsAreLoggedWithTheirOutcomes() {
    Logger log = (Logger) LoggerFactory.getLogger(ActionLog.class);
    ListAppender<ILoggingEvent> lines = new ListAppender<>();
    lines.start();
    log.setLevel(Level.INFO);
    log.addAppender(lines);
    try {
      gateway.post("/v1/list-holds", "{}");
      gateway.post("/v1/read", "{'ids': ['0']}");
      gateway.post("/v1/pause", "{'reason': 'two\\nlines'}");
      assertThat(gateway.post("/v1/drain", "{'ticket': 'none'}").status()).isEqualTo(400);
      gateway.post("/v1/pause", "{'reason': '" + "x".repeat(100_000) + "'}");
    } finally {
      log.detachAppender(lines);
      log.setLevel(null);
    }

    assertThat(lines.list)
        .map(line -> line.getFormattedMessage().replaceFirst("Operator's action \\w+ ", ""))
        .containsExactly(
            "by operator from 127.0.0.1: pause {reason: \"two\\nlines\"}",
            "by operator from 127.0.0.1: pause is done",
            "by operator from 127.0.0.1: drain {ticket: \"none\"}",
            "by operator from 127.0.0.1: drain ended with INVALID: this is no ticket; get one from /v1/ticket",
            "by operator from 127.0.0.1: pause {a request of 100004 bytes}",
            "by operator from 127.0.0.1: pause ended with TOO_LARGE: an operator's request of this size cannot be logged");
  }
}
