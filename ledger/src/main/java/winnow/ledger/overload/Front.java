package winnow.ledger.overload;

import java.util.ArrayDeque;
import java.util.Optional;

/**
 * Follows the front of the analysis: the time on the log's clock that it has reached.
 *
 * <p>A front that stands still is waiting for something, and one that outruns the clock is catching
 * up. Fewer commits would help neither. Only a front that moves again and again, each time by less
 * than the clock, is losing to a steady rate.
 */
final class Front {
  /** A front has moved once it has come so far. It is looked at about once a second. */
  private static final long MOVE_MS = 750;

  /** However long each takes, fewer slow moves than this do not use up its patience. */
  private static final int SLOW_MOVES = 3;

  /** The front went from one time to another, which took {@code tookMs}. */
  record Advance(long fromMs, long toMs, long tookMs) {
    double speed() {
      return (double) (toMs - fromMs) / tookMs;
    }
  }

  private record Move(long clockMs, long frontMs) {
    long lagMs() {
      return clockMs - frontMs;
    }
  }

  private final long patienceMs;
  private final ArrayDeque<Move> moves = new ArrayDeque<>();
  private Move present = new Move(0, 0);
  private long lostMs;
  private boolean excusedSinceMove;

  Front(long patienceMs) {
    this.patienceMs = patienceMs;
  }

  /**
   * @param excused whether something other than the present rate of commits may hold it up
   */
  void observe(long clockMs, long frontMs, boolean excused) {
    present = new Move(clockMs, frontMs);
    excusedSinceMove |= excused;
    Move last = moves.peekLast();
    if (last == null || frontMs < last.frontMs() - MOVE_MS) {
      moves.clear();
      moves.add(present);
    } else if (frontMs >= last.frontMs() + MOVE_MS && clockMs > last.clockMs()) {
      long mostMs = Math.ceilDiv(patienceMs, SLOW_MOVES);
      long grownMs =
          Math.clamp(present.lagMs() - last.lagMs(), -mostMs, excusedSinceMove ? 0 : mostMs);
      lostMs = Math.clamp(lostMs + grownMs, 0, lagMs());
      excusedSinceMove = false;
      moves.add(present);
      Move oldest = moves.remove();
      while (moves.size() > 1 && clockMs - moves.element().clockMs() >= patienceMs) {
        oldest = moves.remove();
      }
      moves.addFirst(oldest);
    }
  }

  /** What it has lost so far is no longer blamed on commits. */
  void forgive() {
    lostMs = 0;
  }

  boolean isOverloaded() {
    return lostMs >= patienceMs;
  }

  long lagMs() {
    return present.lagMs();
  }

  /** Its last moves, over about its patience. Empty if it has stood still for that long. */
  Optional<Advance> lately() {
    if (moves.size() < 2 || present.clockMs() - moves.getLast().clockMs() > patienceMs) {
      return Optional.empty();
    }
    Move first = moves.getFirst();
    Move last = moves.getLast();
    return Optional.of(
        new Advance(first.frontMs(), last.frontMs(), last.clockMs() - first.clockMs()));
  }
}
