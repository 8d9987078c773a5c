package winnow.collector.judge;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import winnow.collector.reading.Records;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/** Logs the pieces of one attempt at a large commit, several at a time. */
final class PieceLog {
  private static final int FULL_PIECES_AT_ONCE = 8;
  private static final int PIECES_AT_ONCE = 32;

  private final SearchContext context;
  private final Replica replica;
  private final List<Promise<Long>> underWay = new ArrayList<>();
  private long idsUnderWay;
  private boolean isEmpty = true;
  private long fingerprint;

  PieceLog(SearchContext context) {
    this.context = context;
    replica = context.replica();
  }

  /** Whether no piece was ever added. */
  boolean isEmpty() {
    return isEmpty;
  }

  /**
   * The same for two attempts whose pieces hide the same orphans, however those were cut up. After
   * a piece that revives, it is like no other attempt's.
   */
  long fingerprint() {
    return fingerprint;
  }

  /** In a fiber. It empties the set, whose pieces count only after {@link #flush}. */
  void add(IdSet ids, Function<IdSet, JudgeRecord.Piece> toPiece) {
    int full = context.limits().condemnIds();
    while (!ids.isEmpty()) {
      context.checkStillWanted();
      isEmpty = false;
      idsUnderWay += Math.min(full, ids.size());
      JudgeRecord.Piece piece = toPiece.apply(ids.take(full));
      piece.orphans().ids().forEach(id -> fingerprint += HashCommon.murmurHash3(id));
      fingerprint += piece.revived().isEmpty() ? 0 : piece.attempt();
      underWay.add(replica.loop().fork(() -> log(piece)));
      if (underWay.size() == PIECES_AT_ONCE || idsUnderWay >= (long) FULL_PIECES_AT_ONCE * full) {
        flush();
      }
    }
  }

  /** In a fiber: returns once this copy has applied every piece. */
  void flush() {
    Promise.awaitAll(underWay);
    underWay.clear();
    idsUnderWay = 0;
  }

  private long log(JudgeRecord.Piece piece) {
    return Records.submitAndApply(replica, piece, context.copies()::insistOn);
  }
}
