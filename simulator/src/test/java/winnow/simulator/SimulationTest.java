package winnow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.runtime.Disk;
import winnow.runtime.Loop;
import winnow.simulator.story.Story;
import winnow.world.World;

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
  void workThatHoldsTheDisksMonitorIsNotPreempted() {
    World world = new World(1);
    world.machine("node").preemptOffloadedWork();
    Disk disk = world.host("node").disk();
    Loop loop = world.host("node").newLoop("main");
    Set<Integer> seen = new TreeSet<>();
    loop.repeat(1, () -> seen.add(disk.list("").size()));

    world.run(
        loop,
        () ->
            loop.awaitOffloaded(
                () -> {
                  synchronized (disk) {
                    IntStream.range(0, 50).forEach(i -> disk.openFile("file-" + i).close());
                  }
                }));
    world.runFor(2);

    assertThat(seen).containsExactly(0, 50);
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
