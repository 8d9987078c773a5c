package winnow.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import winnow.platform.SetupFailure;
import winnow.server.local.LocalCluster.Options;

class LayoutTest {
  @Test
  void nodesKeepTheMemoryThatTheyWereGiven() {
    Layout grown = Layout.found(new Options().memoryMib(300), 7400).grow(new Options().stores(4));

    assertThat(grown.settings(Path.of("cluster"), grown.slot("store-4")))
        .containsEntry("memory-mib", "300");
  }

  @Test
  void tooLittleMemoryIsRefused() {
    assertThatThrownBy(() -> Layout.found(new Options().memoryMib(255), 7400))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining("--memory-mib must be from 256");
  }
}
