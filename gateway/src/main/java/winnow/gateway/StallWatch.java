package winnow.gateway;

import winnow.runtime.Loop;

/** Notices that a loop has stood still. Calls may have waited in their sockets meanwhile. */
public final class StallWatch {
  /** No caller gives up this soon. */
  static final long LEAST_MS = 750;

  private static final long LOOK_EVERY_MS = 250;

  /** What waited during a stall has been read by this long after it. */
  private static final long BACKLOG_MS = 5_000;

  private record Stall(long fromMs, long toMs) {
    boolean hasBacklogAt(long nowMs) {
      return nowMs < toMs + BACKLOG_MS;
    }

    long earliestSentMs(long nowMs) {
      return hasBacklogAt(nowMs) ? fromMs : nowMs;
    }
  }

  private final Loop loop;
  private long lookedMs;

  /** The latest stalls as one, if each began in the backlog of the one before. */
  private Stall joined;

  private Stall longest;

  StallWatch(Loop loop) {
    this.loop = loop;
    lookedMs = loop.millis();
    joined = new Stall(lookedMs - BACKLOG_MS, lookedMs - BACKLOG_MS);
    longest = joined;
    loop.execute(() -> loop.repeat(LOOK_EVERY_MS, this::look));
  }

  /** On the loop's clock: how early a call that arrives now can have been sent. */
  long earliestSentMs() {
    look();
    return joined.earliestSentMs(lookedMs);
  }

  /** The same if it waited through one stall only. So a loop that stutters makes no call old. */
  public long earliestSentInOneStallMs() {
    look();
    return longest.earliestSentMs(lookedMs);
  }

  private void look() {
    long nowMs = loop.millis();
    if (nowMs - lookedMs >= LEAST_MS) {
      joined = new Stall(joined.earliestSentMs(lookedMs), nowMs);
      if (!longest.hasBacklogAt(nowMs) || nowMs - lookedMs > longest.toMs() - longest.fromMs()) {
        longest = new Stall(lookedMs, nowMs);
      }
    }
    lookedMs = nowMs;
  }
}
