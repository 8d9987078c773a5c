package winnow.simulator.fault;

import java.util.List;
import java.util.stream.Stream;
import winnow.simulator.Dice;

/**
 * The faults of one run. Each run has only some kinds, so that none drowns out the others.
 *
 * @param climate faults that last for the whole run, so that every race is run under them
 * @param meanGapMs between faults that strike at random
 * @param ambush the chance that a step of a sweep sets off a fault at once
 * @param longestMs the longest that a fault lasts
 * @param manyRebuilds whether a rebuild of the index is ordered before three faults in ten
 */
public record Mischief(
    List<Fault> faults,
    List<Fault> climate,
    long meanGapMs,
    double ambush,
    long longestMs,
    boolean manyRebuilds) {
  public static Mischief draw(Dice dice) {
    double share = dice.oneOf(0.1, 0.2, 0.4, 0.8);
    return new Mischief(
        Stream.of(Fault.values()).filter(fault -> dice.chance(share * weight(fault))).toList(),
        Stream.of(
                Fault.STORM,
                Fault.SLOW_NODE,
                Fault.SLOW_NODE,
                Fault.SLOW_MESSAGES,
                Fault.SLOW_QUORUM)
            .filter(_ -> dice.chance(0.25))
            .toList(),
        dice.oneOf(200L, 600L, 2_000L),
        dice.oneOf(0.0, 0.05, 0.3),
        dice.oneOf(300L, 1_500L, 4_000L, 12_000L),
        false);
  }

  /** These take long to recover from, or leave little to sweep. */
  private static double weight(Fault fault) {
    return switch (fault) {
      case DEAD_NODE -> 0.01;
      case LOST_INDEX, REBUILD -> 0.25;
      default -> 1;
    };
  }

  public Mischief slower(int times) {
    return new Mischief(
        faults, climate, meanGapMs * times, ambush, longestMs * times, manyRebuilds);
  }

  public Mischief withManyRebuilds() {
    return new Mischief(faults, climate, meanGapMs, ambush, longestMs, true);
  }
}
