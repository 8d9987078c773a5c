package winnow.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.model.Role;
import winnow.server.local.LocalCluster.Options;
import winnow.server.node.Durations;

class OneProcessTest {
  @ParameterizedTest
  @CsvSource({"3d, false", "72h, false", "4d, true"})
  void theWindowThatASiteBeganWithIsNotNewToIt(String asked, boolean isNew, @TempDir Path dir) {
    Layout layout = Layout.found(new Options().grace(Duration.ofDays(3)), 7400);

    assertThat(OneProcess.nodes(layout, dir, Optional.of(asked)))
        .filteredOn(it -> it.role() == Role.LEDGER)
        .singleElement()
        .satisfies(
            ledger -> {
              assertThat(ledger.grace()).isEqualTo(Durations.parse(asked));
              assertThat(ledger.named().contains("grace")).isEqualTo(isNew);
            });
  }
}
