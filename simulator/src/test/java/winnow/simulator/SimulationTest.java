package winnow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void aQuickBatchOfSeedsKeepsEveryPromise() {
    List<String> failures = Collections.synchronizedList(new ArrayList<>());
    Survey survey = new Survey(3, failures::add);

    survey.run(0, 300, Math.min(8, Runtime.getRuntime().availableProcessors()));

    assertThat(failures).isEmpty();
    assertThat(survey.records()).containsKeys("Commit", "Execute", "Spare", "Suspect", "Release");
    assertThat(survey.reached())
        .containsKeys(
            "store_punches", "store_rewritten_bytes", "replicas_copied", "replicas_caught_up");
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 20; seed++) {
      List<String> story = new ArrayList<>();
      List<String> retold = new ArrayList<>();

      Simulation.Result result = Simulation.run(seed, story::add);

      assertThat(Simulation.run(seed, retold::add)).isEqualTo(result);
      assertThat(retold).isEqualTo(story);
      assertThat(Simulation.run(seed, null)).isEqualTo(result);
    }
  }
}
