package winnow.model.log;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Remembers when the floor passed each TID, so that an orphan's wait can be told from its due TID.
 * The answer is never too late. It may be too early by a tick, or by a sixteenth of its age.
 */
public final class FloorHistory {
  /** The floor was still here at this reading of the log's clock. */
  public record Mark(long floor, long clockMs) {}

  /** All that it remembers. */
  public record Saved(List<Mark> marks) {}

  private static final long PRECISION = 16;
  private static final long KEPT_MS = 24 * 3_600_000L;
  private static final int TICKS_BETWEEN_THINNINGS = 64;

  private final NavigableMap<Long, Long> clockByFloor = new TreeMap<>();
  private int ticks;

  public FloorHistory() {}

  public FloorHistory(Saved saved) {
    saved.marks().forEach(mark -> clockByFloor.put(mark.floor(), mark.clockMs()));
  }

  public void tick(Notice.Tick tick) {
    add(tick.floor(), tick.clockMs(), tick.clockMs());
  }

  /** Takes another's word that the TID's window did not end before {@code dueMs}. */
  public void learn(long tid, long dueMs, long nowMs) {
    for (Map.Entry<Long, Long> earlier :
        clockByFloor.headMap(tid, false).descendingMap().entrySet()) {
      if (earlier.getValue() <= dueMs) {
        break;
      }
      earlier.setValue(dueMs);
    }
    add(tid - 1, dueMs, nowMs);
  }

  private void add(long floor, long clockMs, long nowMs) {
    clockByFloor.put(floor, clockMs);
    if (++ticks % TICKS_BETWEEN_THINNINGS == 0) {
      thin(nowMs);
    }
  }

  /** The log's clock when the TID's window ended; the present if it has not, or 0 if not known. */
  public long dueMs(long tid) {
    Map.Entry<Long, Long> before = clockByFloor.lowerEntry(tid);
    return before == null ? 0 : before.getValue();
  }

  public Saved save() {
    return new Saved(
        clockByFloor.entrySet().stream().map(at -> new Mark(at.getKey(), at.getValue())).toList());
  }

  private void thin(long nowMs) {
    List<Mark> marks = save().marks();
    long keptMs = marks.getFirst().clockMs();
    for (int i = 1; i < marks.size() - 1; i++) {
      long nextMs = marks.get(i + 1).clockMs();
      if (nowMs - nextMs > KEPT_MS || nextMs - keptMs <= (nowMs - nextMs) / PRECISION) {
        clockByFloor.remove(marks.get(i).floor());
      } else {
        keptMs = marks.get(i).clockMs();
      }
    }
  }
}
