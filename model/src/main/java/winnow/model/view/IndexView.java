package winnow.model.view;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord.Judged;

/** One index partition's rows that are not purged. */
public interface IndexView extends View<IndexView.Row> {
  /**
   * An object's row.
   *
   * @param rank {@link Rank#BOTTOM} for the root and for a reclaimed object
   * @param used the last commit that used it
   * @param mark the commit whose mark the row itself holds, or 0. See also {@link #largeDetaches}
   * @param support negative if none is known
   * @param referents ascending. For a reclaimed object: those that it may not have released yet
   * @param someReferrers with the {@code otherReferrers}: see {@link #forEachReferrer}
   */
  record Row(
      long id,
      boolean reclaimed,
      int size,
      Rank rank,
      long used,
      long mark,
      long support,
      long[] referents,
      long[] someReferrers,
      Referrers otherReferrers)
      implements Item {
    /** Reclaimed ones are included, until they are released. */
    public void forEachReferrer(LongConsumer visitor) {
      for (long referrer : someReferrers) {
        visitor.accept(referrer);
      }
      otherReferrers.forEach(visitor);
    }
  }

  /** An object's referrers, which may be too many to hold. */
  interface Referrers {
    void forEach(LongConsumer visitor);
  }

  default Optional<Row> find(long id) {
    return scan(id, 1).stream().filter(row -> row.id() == id).findAny();
  }

  /** Every id with a queue entry that no saved cursor has passed, due or not. */
  IdSet queued();

  /**
   * Visits the releases that this copy has taken from the log, and may not have in its rows yet.
   */
  void forEachParked(Consumer<CollectorRecord.Released> visitor);

  Judged judged();

  /** The objects that have a mark, though not in their rows. Reclaimed ones are left out. */
  IdSet largeDetaches();
}
