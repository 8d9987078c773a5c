package winnow.replica;

import java.util.List;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** How a node gives other copies the bodies that they lack, before it deletes its old data. */
public final class RescueCalls {
  private RescueCalls() {}

  /** The body of one version of an object. */
  public record Wanted(long id, long version) {}

  /**
   * Asks which bodies a copy has damaged or lost, ascending from one. It answers once all that it
   * has applied is durable.
   */
  @RequestId(value = 0xc47d3a2b7e5e9ea7L, cost = Cost.PACED)
  public record ListDamaged(int partition, Wanted from) implements Request<DamagedBodies> {}

  /** A few MiB of bodies, or one larger. None at the end. */
  public record DamagedBodies(List<Wanted> bodies, long bytes) {}

  public record Found(Wanted which, byte[] body) {}

  /** It is answered once the copy has written the bodies, and has read them back. */
  @RequestId(value = 0x801c6e3db8eb77c0L, cost = Cost.PACED)
  public record Offer(int partition, String source, List<Found> bodies)
      implements Request<Request.Done> {}
}
