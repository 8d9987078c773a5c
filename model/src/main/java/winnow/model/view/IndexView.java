package winnow.model.view;

import java.util.List;
import java.util.function.LongConsumer;
import winnow.model.IdSet;

/** One index partition, frozen at a marker. For one thread at a time. */
public interface IndexView {
  /**
   * An object's row.
   *
   * @param referents ascending. For a reclaimed object: those that it may not have released yet
   * @param referrers reclaimed ones included, until they are released
   */
  record Row(long id, boolean reclaimed, int size, long[] referents, Referrers referrers) {}

  /** An object's referrers, which may be too many to hold. */
  interface Referrers {
    void forEach(LongConsumer visitor);
  }

  /** Up to {@code limit} rows that are not purged, ascending from {@code from}. */
  List<Row> scan(long from, int limit);

  /** Every id with a queue entry that no saved cursor has passed, due or not. */
  IdSet queued();
}
