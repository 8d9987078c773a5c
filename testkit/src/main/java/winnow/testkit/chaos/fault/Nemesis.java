package winnow.testkit.chaos.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.chaos.load.Wire;
import winnow.testkit.chaos.load.Workload;
import winnow.testkit.chaos.record.Recorder;

/** Deals the faults in a seeded order, each once before any comes again. */
public final class Nemesis {
  private static final int FAULTS_A_BURST = 3;

  private final Stage stage;
  private final List<Fault> faults;

  public Nemesis(
      TestCluster cluster, Wire wire, Recorder recorder, Rig rig, List<Fault> faults, long seed) {
    this.stage = new Stage(cluster, wire, recorder, rig, new SplittableRandom(~seed));
    this.faults = List.copyOf(faults);
  }

  /**
   * Goes on for the duration, or for one round if that is zero, unless the cluster fails to
   * recover.
   */
  public void run(Duration duration, Workload workload) {
    long start = System.nanoTime();
    List<Fault> deck = new ArrayList<>(faults);
    for (int dealt = 0;
        duration.isZero() ? dealt < deck.size() : Time.since(start).compareTo(duration) < 0;
        dealt++) {
      if (dealt % deck.size() == 0) {
        Collections.shuffle(deck, stage.random);
      }
      Time.sleep(Duration.ofMillis(stage.random.nextInt(2000, 8000)));
      Fault next = deck.get(dealt % deck.size());
      boolean amid = workload.hasBursts() && dealt % FAULTS_A_BURST == 0 && !next.changesNodes();
      if (!stage.play(next, amid ? Optional.of(workload) : Optional.empty())) {
        return;
      }
    }
  }
}
