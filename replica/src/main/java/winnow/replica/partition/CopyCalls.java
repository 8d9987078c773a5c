package winnow.replica.partition;

import java.util.List;
import winnow.model.message.Request;
import winnow.runtime.RowPage;

/** How a node fetches a partition from a peer. {@code copy} is a random name for one attempt. */
public final class CopyCalls {
  /** A peer forgets an attempt of which it has heard nothing for this long. */
  static final long LEASE_MS = 15_000;

  private CopyCalls() {}

  /** Has the peer keep its rows as they are now, and its files from losing anything. */
  public record Begin(int partition, long copy) implements Request<Offer> {}

  public record Offer(byte[] bookmark, List<File> files) {}

  public record File(String name, long size) {}

  /** Asks for some rows from this key on. */
  public record ReadRows(int partition, long copy, byte[] from) implements Request<RowPage> {}

  /** Asks for part of a file, from a multiple of the page size. */
  public record ReadFile(int partition, long copy, String name, long offset, long end)
      implements Request<FilePart> {}

  /** What lies before {@code next} and in no extent is a hole. */
  public record FilePart(List<Extent> extents, long next) {}

  public record Extent(long offset, byte[] bytes) {}

  public record End(int partition, long copy) implements Request<Request.Done> {}
}
