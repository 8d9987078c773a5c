package winnow.replica.partition;

import java.util.List;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.RowPage;

/** How a node fetches a partition from a peer. {@code copy} is a random name for one attempt. */
public final class CopyCalls {
  /** A peer forgets an attempt of which it has heard nothing for this long. */
  public static final long LEASE_MS = 15_000;

  private CopyCalls() {}

  /** Has the peer keep its rows as they are now. */
  @RequestId(value = 0xb081cca6110b9131L, cost = Cost.PACED)
  public record Begin(int partition, long copy) implements Request<Offer> {}

  /** With a seed, the state's other rows are not sent, and it fetches what it needs later. */
  public record Offer(byte[] bookmark, List<RowPage.Row> seed) {}

  /** Asks for the keys and digests of the rows that {@link ReadRows} would give. */
  @RequestId(value = 0x7f9d78500d01f98cL, cost = Cost.PACED)
  public record ListRows(int partition, long copy, byte[] from, byte[] to)
      implements Request<Listing> {}

  /** {@code RowDigests} reads the entries. {@code next} is as in a page of rows. */
  public record Listing(byte[] entries, byte[] next) {}

  /**
   * Asks for some rows, from one key and below another.
   *
   * @param had a bit for each row of the page, which is set if the answer can leave it out
   */
  @RequestId(value = 0x9a9ddc2d98a082d8L, cost = Cost.PACED)
  public record ReadRows(int partition, long copy, byte[] from, byte[] to, byte[] had)
      implements Request<RowPage> {}

  @RequestId(value = 0x2443d7406a186983L, cost = Cost.PROMPT)
  public record End(int partition, long copy) implements Request<Request.Done> {}
}
