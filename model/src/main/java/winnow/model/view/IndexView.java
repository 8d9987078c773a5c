package winnow.model.view;

import java.util.function.LongConsumer;
import winnow.model.IdSet;
import winnow.model.Rank;

/** One index partition's rows that are not purged. */
public interface IndexView extends View<IndexView.Row> {
  /**
   * An object's row.
   *
   * @param rank {@link Rank#BOTTOM} for the root and for a reclaimed object
   * @param referents ascending. For a reclaimed object: those that it may not have released yet
   * @param referrers reclaimed ones included, until they are released
   */
  record Row(long id, boolean reclaimed, int size, Rank rank, long[] referents, Referrers referrers)
      implements Item {}

  /** An object's referrers, which may be too many to hold. */
  interface Referrers {
    void forEach(LongConsumer visitor);
  }

  /** Every id with a queue entry that no saved cursor has passed, due or not. */
  IdSet queued();
}
