package winnow.collector.index;

import winnow.model.codec.Codec;
import winnow.model.log.FloorHistory;
import winnow.model.log.Notice;
import winnow.replica.Rows;
import winnow.runtime.Keys;

/** Tells for how long work has been due, from the due TID that travels with it. */
public final class DueTimes {
  private static final byte[] KEY = Keys.of('t');
  private static final Codec<FloorHistory.Saved> CODEC = Codec.of(FloorHistory.Saved.class);

  private final Rows stored;
  private final FloorHistory floors;

  DueTimes(Rows stored) {
    this.stored = stored;
    byte[] saved = stored.get(KEY);
    floors = saved == null ? new FloorHistory() : new FloorHistory(CODEC.decode(saved));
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
