package winnow.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.platform.SetupFailure;
import winnow.server.local.LocalCluster.Options;

class LayoutTest {
  @Test
  void nodesKeepTheMemoryThatTheyWereGiven() {
    Layout grown = Layout.found(new Options().memoryMib(300), 7400).grow(new Options().stores(4));

    assertThat(grown.settings(Path.of("cluster"), grown.slot("store-4")))
        .containsEntry("memory-mib", "300");
  }

  /** As 0.1.0 wrote it. Every later version must read it. */
  @Test
  void aLayoutOfFormatOneIsRead(@TempDir Path dir) throws IOException {
    Files.writeString(
        dir.resolve("layout.json"),
        """
        {"format": 1, "port": 7400, "partitions": 2, "graceMs": 5000, "stores": 1, "collectors": 1,
         "memoryMib": 300, "slots": [
          {"name": "gateway-1", "role": "GATEWAY", "host": "127.0.0.1", "port": 7401, "httpPort": 7400, "wrapper": []},
          {"name": "ledger-1", "role": "LEDGER", "host": "127.0.0.1", "port": 7402, "httpPort": 0, "wrapper": []}]}
        """);

    Layout layout = Layout.read(dir);

    assertThat(layout.settings(dir, layout.slot("gateway-1")))
        .containsEntry("address", "127.0.0.1:7401")
        .containsEntry("http", "127.0.0.1:7400")
        .containsEntry("ledgers", "127.0.0.1:7402")
        .containsEntry("memory-mib", "300");
  }

  @Test
  void tooLittleMemoryIsRefused() {
    assertThatThrownBy(() -> Layout.found(new Options().memoryMib(255), 7400))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining("--memory-mib must be from 256");
  }
}
