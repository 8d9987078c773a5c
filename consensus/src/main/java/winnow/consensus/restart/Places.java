package winnow.consensus.restart;

import java.util.Comparator;
import winnow.runtime.Consensus.Place;

/** Orders logs as Raft does: by the term of their last entry, then by its index. */
final class Places {
  static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::term).thenComparingLong(Place::index);

  private Places() {}

  static boolean reaches(Place last, Place bar) {
    return ORDER.compare(last, bar) >= 0;
  }
}
