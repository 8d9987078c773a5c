package winnow.ledger.leader.commit;

import winnow.ledger.state.RecentRequests;
import winnow.runtime.Loop;

/**
 * Keeps the request ids within a quarter of the smallest member's heap. An id stays for ten
 * minutes, so a plain bound would stop all commits for that long. Instead, commits may come only so
 * fast as would fill the room that is left in 150 s.
 */
final class RequestPace {
  private static final int HEAP_PARTS = 4;
  private static final long FILLING_NANOS = 150_000_000_000L;

  /** With less room than this, one commit would use up the turns of many seconds. */
  private static final long LEAST_ROOM = 1_000;

  /** Turns that nobody took are kept for this long, and nobody waits longer for one. */
  private static final long SLACK_NANOS = 1_000_000_000;

  private long nextTurnNanos = Long.MIN_VALUE;

  /** In a fiber: waits for one commit's turn. False if there is none soon. */
  boolean awaitTurn(Loop loop, long remembered, long heapBytes) {
    long room = heapBytes / HEAP_PARTS / RecentRequests.BYTES_EACH - remembered;
    long now = loop.nanos();
    long turn = Math.max(nextTurnNanos, now - SLACK_NANOS);
    if (room < LEAST_ROOM || turn - now > SLACK_NANOS) {
      return false;
    }
    nextTurnNanos = turn + FILLING_NANOS / room;
    if (turn > now) {
      loop.sleep(Math.ceilDiv(turn - now, 1_000_000));
    }
    return true;
  }
}
