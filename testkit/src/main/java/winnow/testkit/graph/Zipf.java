package winnow.testkit.graph;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0, each as often as the inverse of its place. */
public final class Zipf {
  private final double[] cumulative;

  public Zipf(int ranks) {
    cumulative = new double[ranks];
    Arrays.setAll(cumulative, rank -> 1.0 / (rank + 1));
    Arrays.parallelPrefix(cumulative, Double::sum);
  }

  public int draw(RandomGenerator random) {
    int found =
        Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    return found < 0 ? -found - 1 : found;
  }
}
