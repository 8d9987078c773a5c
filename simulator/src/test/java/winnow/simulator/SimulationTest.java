package winnow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.simulator.story.Story;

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
  void seedsThatFinalizeAnUpgradeKeepEveryPromise() {
    for (long seed = 1_000_000; seed < 1_000_010; seed++) {
      assertThat(Simulation.run(seed, null).records()).containsKey("Ordered");
    }
  }

  @Test
  void nothingShowsOfCommitsAndSweepsThatARecoveryHasLost() {
    Story story = new Story();
    for (int i = 0; i < 5; i++) {
      story.folder(5, 100);
    }

    assertThat(new LostStretch(story.fleet, story.client, story.rest).play()).isTrue();

    story.settle();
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
