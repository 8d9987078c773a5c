package winnow.model.log;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Tag;

/** A record from the collector to its own index. The ledger orders these without reading them. */
public sealed interface CollectorRecord extends LogRecord {
  /** Queues each id as a possible orphan, due when its last use leaves the window. */
  @Tag(30)
  record Suspect(IdSet ids) implements CollectorRecord {}

  /**
   * Drops reclaimed objects' references to survivors, and queues those survivors.
   *
   * @param purged the lowest id of each batch of reclaimed objects that has no reference left to
   *     release, and whose rows can go
   */
  @Tag(31)
  record Release(List<Released> references, long[] purged) implements CollectorRecord {}

  /** The reclaimed referrers that one survivor loses. */
  record Released(long survivor, IdSet referrers) {}

  /** All that was due in the partition at {@code position} is settled. */
  @Tag(32)
  record Cursor(int partition, long position) implements CollectorRecord {}
}
