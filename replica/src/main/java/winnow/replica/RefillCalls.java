package winnow.replica;

import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/**
 * How a copy is built afresh, as of a {@link Notice.Rebuild}, from parts that others send it. A
 * session is one attempt on one node: a copy that restarts refuses the rest of it.
 */
public final class RefillCalls {
  /** A copy gives up a session of which it has heard nothing for this long. */
  public static final long LEASE_MS = 20_000;

  private RefillCalls() {}

  /** Asks whether the copy's last attempt ran out of disk room, and another would too. */
  @RequestId(value = 0x5477589dcaf91399L, cost = Cost.PROMPT)
  public record AskRoom(int partition) implements Request<Room> {}

  public record Room(boolean lacking) {}

  /**
   * The parts will hold the objects as of {@code base}, and the commits through the marker.
   *
   * @param kept in a partial build, how far the other partitions have judged
   */
  @RequestId(value = 0x1714788702d60ca5L, cost = Cost.PACED)
  public record Begin(int partition, long marker, long base, @Since(6) Judged kept)
      implements Request<Session> {}

  public record Session(long id) {}

  @RequestId(value = 0x5a3dd45aa1f37265L, cost = Cost.PROMPT)
  public record Keep(int partition, long session) implements Request<Request.Done> {}

  /**
   * All that one slice of a source's ids holds for the partition. Slices may be repeated, and may
   * overlap when several copies of the source cut them. A slice is sent only once all below its
   * start has arrived, so the receiver takes whatever lies above the furthest end so far.
   *
   * @param through the last id of the slice
   */
  @RequestId(value = 0xf0a157028e6d6db7L, cost = Cost.PACED)
  public record Add(int partition, long session, int source, long through, byte[] part)
      implements Request<Progress> {}

  /**
   * Done once the copy is durable. It then follows the log from the marker. A copy whose {@link
   * ReplicaKind.Builder#sum} is another is thrown away instead.
   */
  @RequestId(value = 0x4cb22894dc836ac2L, cost = Cost.PACED)
  public record Finish(int partition, long marker, long session, long sum)
      implements Request<Progress> {}

  /** A copy that is not done with a request is busy, and must be asked again. */
  public record Progress(boolean done) {}
}
