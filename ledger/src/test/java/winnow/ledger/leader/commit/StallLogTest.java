package winnow.ledger.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StallLogTest {
  private final List<String> lines = new ArrayList<>();
  private final StallLog log = new StallLog(lines::add);
  private long nowMs = -5_000;

  @Test
  void aLongWaitIsToldEveryTenSecondsAndAShortOneIsNot() {
    pass(1_000, Optional.empty());
    pass(500, Optional.of("a hiccup"));
    pass(1_000, Optional.empty());
    pass(12_000, Optional.of("the stores"));
    pass(1_000, Optional.empty());
    nowMs += 5_000;
    pass(1_000, Optional.empty());

    assertThat(lines)
        .containsExactly(
            "Commits have waited 1000 ms for the stores",
            "Commits have waited 11000 ms for the stores",
            "Commits go on after 12250 ms",
            "The leader decided nothing for 5250 ms: it was busy, or not running");
  }

  private void pass(long millis, Optional<String> obstacle) {
    for (long end = nowMs + millis; nowMs < end; nowMs += 250) {
      log.look(nowMs, obstacle);
    }
  }
}
