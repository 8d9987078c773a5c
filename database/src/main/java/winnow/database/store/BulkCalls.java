package winnow.database.store;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.log.Write;
import winnow.model.message.Request;

/** How import and export reach the stores directly. */
public final class BulkCalls {
  /** A pin lapses this long after it was last asked for. */
  public static final long PIN_MS = 15_000;

  private BulkCalls() {}

  /** An object as it moves between databases. Its version stays behind. */
  public record Item(long id, long[] refs, byte[] body) {
    /** Roughly, in memory. */
    public long bytes() {
      return 64 + Write.bytes(refs, body.length);
    }
  }

  /**
   * Adds objects to one copy, for the import that began at {@code tid}. It is answered once they
   * are durable. An id that is already loaded is passed over.
   */
  public record Load(int partition, long tid, List<Item> items) implements Request<Loaded> {}

  /** How many objects the copy holds durably. */
  public record Loaded(long objects) {}

  /**
   * Stops one copy from giving space back, so that the bodies at a later marker stay.
   *
   * @param marker whose checkpoint is renewed too; 0 before there is one
   */
  public record Pin(int partition, long marker) implements Request<Request.Done> {}

  /** Some objects at a marker, ascending. The copy must have been pinned since before it. */
  public record GetItems(int partition, long marker, long from) implements Request<Items> {}

  /**
   * Some of a partition's objects.
   *
   * @param next where to go on, or -1 at the end
   * @param lost those whose body is damaged in every copy, and is given as empty
   */
  public record Items(List<Item> items, long next, IdSet lost) {}

  /** The lowest of the ids that were reclaimed by a marker, from a block's start on. */
  public record GetReclaimed(int partition, long marker, long from) implements Request<Gone> {}

  /** Whole blocks; none at the end. */
  public record Gone(IdSet ids) {}
}
