package winnow.consensus.restart;

import java.util.Comparator;
import winnow.database.ledger.Consensus.Place;

/** Orders logs as Raft does: by the term of their last entry, then by its index. */
public final class Places {
  static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::term).thenComparingLong(Place::index);

  private Places() {}

  public static boolean reaches(Place last, Place bar) {
    return ORDER.compare(last, bar) >= 0;
  }
}
