package winnow.collector.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Logs the pieces of one attempt at a large commit, several at a time. */
final class PieceLog {
  private static final int FULL_PIECES_AT_ONCE = 8;
  private static final int PIECES_AT_ONCE = 32;
  private static final int TRIES_A_PIECE = 6;

  private final SearchContext context;
  private final Replica replica;
  private final List<Promise<Long>> underWay = new ArrayList<>();
  private long idsUnderWay;
  private boolean isEmpty = true;

  PieceLog(SearchContext context) {
    this.context = context;
    replica = context.replica();
  }

  /** Whether no piece was ever added. */
  boolean isEmpty() {
    return isEmpty;
  }

  /** In a fiber. It empties the set, whose pieces count only after {@link #flush}. */
  void add(IdSet ids, Function<IdSet, JudgeRecord.Piece> toPiece) {
    int full = context.limits().condemnIds();
    while (!ids.isEmpty()) {
      context.checkStillWanted();
      isEmpty = false;
      idsUnderWay += Math.min(full, ids.size());
      JudgeRecord.Piece piece = toPiece.apply(ids.take(full));
      underWay.add(replica.loop().fork(() -> insistOn(piece)));
      if (underWay.size() == PIECES_AT_ONCE || idsUnderWay >= (long) FULL_PIECES_AT_ONCE * full) {
        flush();
      }
    }
  }

  /** In a fiber: returns once this copy has applied every piece. */
  void flush() {
    Promise.awaitAll(underWay).forEach(replica::awaitPosition);
    underWay.clear();
    idsUnderWay = 0;
  }

  /** Giving up would waste the whole walk, and an election in a large cluster can take a while. */
  private long insistOn(JudgeRecord.Piece piece) {
    for (int tries = 1; ; tries++) {
      try {
        return replica.cluster().submit(piece);
      } catch (Unavailable e) {
        if (tries == TRIES_A_PIECE) {
          throw e;
        }
        context.checkStillWanted();
      }
    }
  }
}
