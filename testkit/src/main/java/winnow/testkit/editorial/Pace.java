package winnow.testkit.editorial;

import java.util.OptionalLong;

/**
 * How editors work.
 *
 * @param rate commits a second, from all of them together
 * @param hub an object that every commit also links or unlinks
 */
public record Pace(int rate, Mix mix, OptionalLong hub) {
  public Pace {
    if (rate <= 0) {
      throw new IllegalArgumentException("this scenario needs editors: give a --rate above 0");
    }
  }

  public static Pace everyday(int rate) {
    return new Pace(rate, Mix.EVERYDAY, OptionalLong.empty());
  }

  public Pace toggling(long hub) {
    return new Pace(rate, mix, OptionalLong.of(hub));
  }
}
