package winnow.collector.judge;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord.Pin;

/**
 * Spares the judge a long walk among the living for each commit of a backlog.
 *
 * <p>Take a pointer that jumps about a ring. Each jump drops the support of the whole ring. If a
 * {@link ReachabilityProof} shows that the root reaches the old entry all through the backlog, that
 * entry is pinned. The ring goes on resting on it, and is walked only when the pin ends. Such a pin
 * hides nothing, since it says only what is true.
 *
 * <p>A proof is wasted on an object that is really cut off, or that loses its support only once. So
 * proofs are paid for by the walks that they might have spared, and a judge that keeps up tries
 * none.
 */
final class Lookahead {
  /** About two minutes, whose changes of one busy object fit a reply. */
  private static final long MOST_TIDS = 120_000_000;

  /** A new rank took two readings of its row, the log, and a write on every copy. */
  private static final int ROWS_A_NEW_RANK = 8;

  /** Every verdict repeats the pins, and every reading of a row looks through them. */
  private static final int MOST_PINS = 256;

  /** How many rows proofs may read. It is negative after one that met many changes. */
  private long credit;

  /** The last TID that a proof from this commit on should cover. */
  static long end(long commit, long lastCommit) {
    return Math.min(lastCommit, commit + MOST_TIDS);
  }

  void noteNewRanks(long objects) {
    credit += ROWS_A_NEW_RANK * objects;
  }

  /** The judge has come to the newest commit without a long walk. */
  void keptUp() {
    credit = 0;
  }

  boolean isWorthTrying() {
    return credit > 0;
  }

  /**
   * In a fiber: new pins for those of the objects that stay reachable beyond the commit.
   *
   * @param context its lens is at the {@link #end}
   */
  List<Pin> pins(SearchContext context, long commit, IdSet unseated, List<Pin> standing) {
    IdSet ids = unseated.copy();
    standing.forEach(pin -> ids.remove(pin.id()));
    List<Pin> pins = new ArrayList<>();
    for (long id : ids.take(Math.max(0, MOST_PINS - standing.size())).toArray()) {
      if (isWorthTrying()) {
        ReachabilityProof proof = new ReachabilityProof(context, commit);
        // One that fails forfeits all, so that the judge never depends on a proof.
        long stake = credit;
        credit = 0;
        long through = proof.reachableThrough(id, stake);
        credit = stake - proof.work();
        if (through > commit) {
          pins.add(Pin.proven(id, through));
        }
      }
    }
    return pins;
  }
}
