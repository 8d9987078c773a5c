package winnow.replica.partition;

import java.util.List;
import winnow.model.message.Request;
import winnow.runtime.RowPage;

/** How a node fetches a partition from a peer. {@code copy} is a random name for one attempt. */
public final class CopyCalls {
  /** A peer forgets an attempt of which it has heard nothing for this long. */
  static final long LEASE_MS = 15_000;

  private CopyCalls() {}

  /** Has the peer keep its rows as they are now. */
  public record Begin(int partition, long copy) implements Request<Offer> {}

  /** With a seed, the state's other rows are not sent, and it fetches what it needs later. */
  public record Offer(byte[] bookmark, List<RowPage.Row> seed) {}

  /** Asks for some rows, from one key and below another. */
  public record ReadRows(int partition, long copy, byte[] from, byte[] to)
      implements Request<RowPage> {}

  public record End(int partition, long copy) implements Request<Request.Done> {}
}
