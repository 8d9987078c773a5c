package winnow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The seeds that finalize an upgrade in mid-run, go on after a loss of commits, or do both. */
class UpgradeAndLossSeedsTest {
  private static final int SEEDS = 100;

  @Test
  void seedsThatFinalizeAnUpgradeKeepEveryPromise() {
    assertThat(cleanFrom(1_000_000).records().get("Ordered")).isGreaterThanOrEqualTo(SEEDS);
  }

  @Test
  void seedsThatLoseCommitsKeepEveryPromise() {
    assertThat(cleanFrom(2_000_000).reached()).containsKey("commits_lost");
  }

  @Test
  void seedsThatDoBothKeepEveryPromise() {
    assertThat(cleanFrom(3_000_000 + SEEDS).reached()).containsKey("commits_lost");
  }

  private static Survey cleanFrom(long first) {
    List<String> failures = Collections.synchronizedList(new ArrayList<>());
    Survey survey = new Survey(3, failures::add);
    survey.run(first, SEEDS, Math.min(4, Runtime.getRuntime().availableProcessors()));
    assertThat(failures).isEmpty();
    return survey;
  }
}
