package winnow.consensus.pace;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Counts and times pieces of work that end in the order in which they began. Thread-safe. */
public final class WorkQueue {
  /**
   * How long a piece took, or has taken so far.
   *
   * @param bytes its own, and those of the pieces that it waited behind
   */
  record Wait(long millis, long bytes) {}

  private record Piece(long beganMs, long bytes, long bytesWithEarlier) {
    Wait waitAt(long nowMs) {
      return new Wait(nowMs - beganMs, bytesWithEarlier);
    }
  }

  /** Enough for a period. It bounds the list while nobody ends a period. */
  private static final int MOST_WAITS = 1_024;

  private final LongSupplier clockMs;
  private final Deque<Piece> open = new ArrayDeque<>();
  private final List<Wait> ended = new ArrayList<>();
  private long openBytes;
  private long periodBeganMs;

  public WorkQueue(LongSupplier clockMs) {
    this.clockMs = clockMs;
    periodBeganMs = clockMs.getAsLong();
  }

  public synchronized void begin(long bytes) {
    openBytes += bytes;
    open.addLast(new Piece(clockMs.getAsLong(), bytes, openBytes));
  }

  /** Ends the oldest piece, if there is one. */
  public synchronized void end() {
    Piece oldest = open.pollFirst();
    if (oldest != null) {
      openBytes -= oldest.bytes();
      if (ended.size() < MOST_WAITS) {
        ended.add(oldest.waitAt(clockMs.getAsLong()));
      }
    }
  }

  public synchronized long openBytes() {
    return openBytes;
  }

  /**
   * The usual wait since the last call, or else that of a piece which has been open throughout.
   * Empty if that time shows nothing.
   */
  synchronized Optional<Wait> endPeriod() {
    long nowMs = clockMs.getAsLong();
    Optional<Wait> usual =
        ended.isEmpty()
            ? Optional.ofNullable(open.peekFirst())
                .filter(oldest -> oldest.beganMs() <= periodBeganMs)
                .map(oldest -> oldest.waitAt(nowMs))
            : Optional.of(usualOfEnded());
    ended.clear();
    periodBeganMs = nowMs;
    return usual;
  }

  /**
   * The median by time spent. A process that runs in short bursts ends many pieces at once within
   * each, and a median by count would hide the long waits in between.
   */
  private Wait usualOfEnded() {
    ended.sort(Comparator.comparingLong(Wait::millis));
    long leftMs = ended.stream().mapToLong(Wait::millis).sum() / 2;
    for (Wait wait : ended) {
      leftMs -= wait.millis();
      if (leftMs < 0) {
        return wait;
      }
    }
    return ended.getLast();
  }
}
