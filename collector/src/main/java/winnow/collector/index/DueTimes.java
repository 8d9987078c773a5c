package winnow.collector.index;

import winnow.model.codec.Codec;
import winnow.model.log.FloorHistory;
import winnow.model.log.Notice;
import winnow.replica.Rows;
import winnow.runtime.Keys;

/** Tells for how long work has been due, from the due TID that travels with it. */
public final class DueTimes {
  /**
   * Work that fell due further apart than this is not done together. What came of it would all
   * count from the older time, and under a steady load that could go on for ever.
   */
  private static final long ALIKE_MS = 2_000;

  private static final long LENGTHS_AN_AGE = 4;

  private static final byte[] KEY = Keys.of('t');
  private static final Codec<FloorHistory.Saved> CODEC = Codec.of(FloorHistory.Saved.class);

  private final Rows stored;
  private final FloorHistory floors;

  DueTimes(Rows stored) {
    this.stored = stored;
    byte[] saved = stored.get(KEY);
    floors = saved == null ? new FloorHistory() : new FloorHistory(CODEC.decode(saved));
  }

  /** It is the same for work that may be done together. */
  public static long period(long dueMs) {
    return dueMs / ALIKE_MS;
  }

  /**
   * The same for work that has waited until {@code nowMs}. Periods double in length with their age,
   * so a backlog has few however old it is. None is longer than a quarter of its age, unless it is
   * one of the shortest, so old work takes in no new work.
   */
  public static long period(long dueMs, long nowMs) {
    long period = period(dueMs);
    long start = period;
    for (long length = 2; ; length *= 2) {
      long wider = period - period % length;
      if (period(nowMs) - wider < LENGTHS_AN_AGE * length) {
        return start;
      }
      start = wider;
    }
  }

  /**
   * The log's clock when work fell due that has been here since {@code arrivedMs}.
   *
   * @param due 0 if an earlier release handed the work on
   */
  public long dueMs(long due, long arrivedMs) {
    return due == 0 ? arrivedMs : Math.min(arrivedMs, floors.dueMs(due));
  }

  void tick(Notice.Tick tick) {
    floors.tick(tick);
  }

  void flush() {
    stored.put(KEY, CODEC.encode(floors.save()));
  }
}
