package winnow.testkit.chaos.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.chaos.load.Wire;
import winnow.testkit.chaos.record.Recorder;

/** Deals the faults in a seeded order, each once before any comes again. */
public final class Nemesis {
  private final Stage stage;
  private final List<Fault> faults;

  public Nemesis(
      TestCluster cluster,
      Wire wire,
      Recorder recorder,
      @Nullable Namespaces network,
      List<Fault> faults,
      long seed) {
    this.stage = new Stage(cluster, wire, recorder, network, new SplittableRandom(~seed));
    this.faults = List.copyOf(faults);
  }

  /**
   * Goes on for the duration, or for one round if that is zero, unless the cluster fails to
   * recover.
   */
  public void run(Duration duration) {
    long start = System.nanoTime();
    List<Fault> deck = new ArrayList<>(faults);
    for (int dealt = 0;
        duration.isZero() ? dealt < deck.size() : Time.since(start).compareTo(duration) < 0;
        dealt++) {
      if (dealt % deck.size() == 0) {
        Collections.shuffle(deck, stage.random);
      }
      Time.sleep(Duration.ofMillis(stage.random.nextInt(2000, 8000)));
      if (!stage.play(deck.get(dealt % deck.size()))) {
        return;
      }
    }
  }
}
