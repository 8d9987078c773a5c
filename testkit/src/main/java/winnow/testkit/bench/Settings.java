package winnow.testkit.bench;

import java.time.Duration;
import winnow.testkit.graph.Bodies;

/**
 * A run's options, with the scenario's defaults filled in.
 *
 * @param objects in the library that editors work on
 * @param size of the scenario's own graph, such as the subtree of a burst
 * @param gap live objects after each run of that graph's ids
 * @param duration of each measured phase
 * @param imports whether a scenario that opens with a large graph imports it, and commits no part
 * @param patience how long after a window's end the run waits for space
 */
public record Settings(
    long seed,
    long objects,
    long size,
    int gap,
    boolean parents,
    Bodies.Sizes bodies,
    int rate,
    int connections,
    Duration warmUp,
    Duration duration,
    Duration patience,
    boolean imports,
    boolean audit) {
  public Settings {
    require("objects", objects, 1_000, 20_000_000);
    require("size", size, 0, 120_000_000);
    require("gap", gap, 1, 300);
    require("rate", rate, 0, 1_000_000);
    require("connections", connections, 1, 20_000);
  }

  private static void require(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          "--%s is %d, but must be from %d to %d".formatted(option, value, least, most));
    }
  }
}
