package winnow.simulator;

import java.util.List;
import java.util.random.RandomGenerator;

/** The few kinds of seeded choice that the simulator makes. */
public record Dice(RandomGenerator random) {
  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** From 0 to {@code longest}, with each order of magnitude about as likely as any other. */
  public long spread(long longest) {
    return (long) Math.pow(longest + 2.0, random.nextDouble()) - 1;
  }

  public <T> T among(List<T> options) {
    return options.get(below(options.size()));
  }

  @SafeVarargs
  public final <T> T oneOf(T... options) {
    return options[below(options.length)];
  }
}
