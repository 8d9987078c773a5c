package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import winnow.model.log.Notice.Tick;

/**
 * Remembers where the log's clock missed time, with no leader or a stalled one, so that a wait that
 * began at some reading can be told in true time. It may be too long by a sixteenth.
 */
final class LostTime {
  private static final int PRECISION = 16;

  /** Until the clock read {@code clockMs}, it had missed only {@code lostMs}. */
  record Gap(long clockMs, long lostMs) {}

  /** Oldest first. */
  private final List<Gap> gaps;

  LostTime(List<Gap> saved) {
    gaps = new ArrayList<>(saved);
  }

  /** What {@link Tick#elapsedMs} was at this reading of the log's clock. */
  long elapsedAtMs(long clockMs, Tick now) {
    long lostMs = now.lostMs();
    for (int i = gaps.size() - 1; i >= 0 && gaps.get(i).clockMs() > clockMs; i--) {
      lostMs = gaps.get(i).lostMs();
    }
    return clockMs + lostMs;
  }

  /** Two gaps that together are short for their age become one, at the later place. */
  void tick(Tick last, Tick now) {
    if (now.lostMs() == last.lostMs()) {
      return;
    }
    gaps.add(new Gap(now.clockMs(), last.lostMs()));
    for (int i = gaps.size() - 2; i >= 0; i--) {
      Gap next = gaps.get(i + 1);
      long lostAfterMs = i + 2 < gaps.size() ? gaps.get(i + 2).lostMs() : now.lostMs();
      long ageMs = now.elapsedMs() - next.clockMs() - lostAfterMs;
      if ((lostAfterMs - gaps.get(i).lostMs()) * PRECISION < ageMs) {
        gaps.set(i, new Gap(next.clockMs(), gaps.get(i).lostMs()));
        gaps.remove(i + 1);
      }
    }
  }

  List<Gap> save() {
    return List.copyOf(gaps);
  }
}
