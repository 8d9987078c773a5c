package winnow.replica;

import java.util.List;
import winnow.model.message.Request;

/** How a node gives other copies the bodies that they lack, before it deletes its old data. */
public final class RescueCalls {
  private RescueCalls() {}

  /** The body of one version of an object. */
  public record Wanted(long id, long version) {}

  /**
   * Asks which bodies a copy has damaged or lost, ascending from one. It answers once all that it
   * has applied is durable.
   */
  public record ListDamaged(int partition, Wanted from) implements Request<DamagedBodies> {}

  /** A few MiB of bodies, or one larger. None at the end. */
  public record DamagedBodies(List<Wanted> bodies, long bytes) {}

  public record Found(Wanted which, byte[] body) {}

  /** It is answered once the copy has written the bodies, and has read them back. */
  public record Offer(int partition, String source, List<Found> bodies)
      implements Request<Request.Done> {}
}
