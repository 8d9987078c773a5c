package winnow.testkit.graph;

import java.util.List;

/** How many objects a model holds to be live and dead, and the bytes of their last bodies. */
public record Census(long live, long liveBytes, long dead, long deadBytes) {
  public static Census ofLive(List<Known> objects) {
    return new Census(objects.size(), objects.stream().mapToLong(Known::length).sum(), 0, 0);
  }

  public static Census ofDead(List<Known> objects) {
    return new Census(0, 0, objects.size(), ofLive(objects).liveBytes());
  }

  public Census plus(Census other) {
    return new Census(
        live + other.live,
        liveBytes + other.liveBytes,
        dead + other.dead,
        deadBytes + other.deadBytes);
  }
}
