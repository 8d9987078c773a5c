package winnow.collector.judge;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Queue;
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

  private record Sent(Promise<Long> applied, long ids) {}

  private final SearchContext context;
  private final Replica replica;
  private final Queue<Sent> underWay = new ArrayDeque<>();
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
      long count = Math.min(full, ids.size());
      idsUnderWay += count;
      JudgeRecord.Piece piece = toPiece.apply(ids.take(full));
      piece.orphans().ids().forEachWord(this::addToFingerprint);
      fingerprint += piece.revived().isEmpty() ? 0 : piece.attempt();
      underWay.add(new Sent(replica.loop().fork(() -> log(piece)), count));
      while (underWay.size() == PIECES_AT_ONCE
          || idsUnderWay >= (long) FULL_PIECES_AT_ONCE * full) {
        awaitOldest();
      }
    }
  }

  /** In a fiber: returns once this copy has applied every piece. */
  void flush() {
    while (!underWay.isEmpty()) {
      awaitOldest();
    }
  }

  /** It is a sum over the ids, so it does not matter how a word is divided among pieces. */
  private void addToFingerprint(long word, long mask) {
    fingerprint += HashCommon.murmurHash3(2 * word + 1) * Integer.toUnsignedLong((int) mask);
    fingerprint += HashCommon.murmurHash3(2 * word + 2) * (mask >>> Integer.SIZE);
  }

  private void awaitOldest() {
    Sent oldest = underWay.remove();
    oldest.applied().await();
    idsUnderWay -= oldest.ids();
  }

  private long log(JudgeRecord.Piece piece) {
    return Records.submitAndApply(replica, piece, context.copies()::insistOn);
  }
}
