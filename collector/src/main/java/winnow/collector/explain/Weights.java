package winnow.collector.explain;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Mark;
import winnow.model.IdSet;
import winnow.replica.Replica;

/**
 * Adds up the bytes of the groups that are marked in bitmaps, whose rows no verdict reads. Only a
 * copy that is asked does so, in idle time. It starts a group again if that has lost members.
 */
final class Weights {
  private static final int ROWS_A_SLICE = 2_048;

  /** One group's sum so far. */
  static final class Weight {
    private final long objects;
    private final IdSet unread;
    private long bytes;

    private Weight(IdSet ids) {
      objects = ids.size();
      unread = ids;
    }

    long bytes() {
      return bytes;
    }

    boolean isWhole() {
      return unread.isEmpty();
    }
  }

  private final Replica replica;
  private final Index index;
  private final Map<Mark, Weight> weights = new LinkedHashMap<>();
  private boolean running;

  Weights(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
  }

  /** {@code ids} are all that have the mark and are not reclaimed. It keeps that set. */
  Weight of(Mark mark, IdSet ids) {
    Weight weight = weights.get(mark);
    if (weight == null || weight.objects != ids.size()) {
      weight = new Weight(ids);
      weights.put(mark, weight);
    }
    readSlice(weight);
    if (!weight.isWhole() && !running) {
      running = true;
      replica.loop().spawn(this::finishAll);
    }
    return weight;
  }

  /** The commit may give the object another size, so its row is read again. */
  void beforeUse(Row old, Mark mark) {
    Weight weight = weights.get(mark);
    if (weight != null && weight.unread.add(old.id())) {
      weight.bytes -= old.size();
    }
  }

  void forgetEnded() {
    weights.keySet().removeIf(mark -> !index.marks().trash().isLarge(mark.commit()));
  }

  private void finishAll() {
    for (Mark mark : List.copyOf(weights.keySet())) {
      for (Weight weight; (weight = weights.get(mark)) != null && !weight.isWhole(); ) {
        index.ahead().first(weight.unread, ROWS_A_SLICE);
        readSlice(weight);
        replica.paceIdly();
      }
    }
    running = false;
  }

  private void readSlice(Weight weight) {
    weight.bytes += bytesOf(weight.unread.take(ROWS_A_SLICE));
  }

  long bytesOf(IdSet ids) {
    long bytes = 0;
    for (long id : ids.toArray()) {
      Row row = index.row(id);
      bytes += row == null ? 0 : row.size();
    }
    return bytes;
  }
}
