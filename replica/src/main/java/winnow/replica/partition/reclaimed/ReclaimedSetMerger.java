package winnow.replica.partition.reclaimed;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.log.Notice;
import winnow.replica.ReplicaTuning;
import winnow.replica.Rows;
import winnow.runtime.Keys;

/**
 * Folds executed sets into the reclaimed ids, a step of each at every tick, so that an Execute
 * takes the same short time at any size. A set gets more steps if it would take too long, or while
 * nobody commits. The steps follow from the log alone, and so are alike on all copies.
 */
public final class ReclaimedSetMerger {
  private static final char KIND = 'F';
  private static final Codec<Progress> CODEC = Codec.of(Progress.class);

  /** No set takes more ticks than this, which is 100 s. */
  private static final int MOST_TICKS = 1_000;

  private static final int STEPS_WITHOUT_COMMITS = 4;

  /** Ids that each have a block to themselves are folded only so many times slower than others. */
  private static final int SCATTERED_COST = 4;

  /** Hears of each step. */
  public interface Receiver {
    void reclaim(long tid, long clockMs, IdSet ids);
  }

  /** The set was executed at this reading of the log's clock, and is folded below {@code next}. */
  private record Progress(long clockMs, long next) {}

  private final Rows rows;
  private final ReclaimedIds reclaimed;
  private final ReplicaTuning.Folding step;
  private final int partitions;
  private final Receiver receiver;

  public ReclaimedSetMerger(
      Rows rows,
      ReclaimedIds reclaimed,
      ReplicaTuning.Folding step,
      int partitions,
      Receiver receiver) {
    this.partitions = partitions;
    this.rows = rows;
    this.reclaimed = reclaimed;
    this.step = step;
    this.receiver = receiver;
    reclaimed.unfolded().sort(Comparator.comparingLong(OpenSet::executedAt));
  }

  /** Takes a set at its Execute, with the first step, which is the only one for most sets. */
  public void add(OpenSet set, boolean lazy, long clockMs) {
    reclaimed.unfolded().add(set);
    IdSet ids = lazy ? set.condemned().slice(0, step.ids(), step.blocks()) : set.condemned();
    fold(set, ids, clockMs, false);
  }

  /**
   * Release 0.1.0 took one step at each tick, and other copies may have applied its ticks before
   * the upgrade. Those have no time of day.
   */
  public void tick(Notice.Tick tick) {
    for (OpenSet set : List.copyOf(reclaimed.unfolded())) {
      int steps = tick.wallMs() != 0 && tick.commitMicros() == 0 ? STEPS_WITHOUT_COMMITS : 1;
      long least = (long) steps * step.ids() / SCATTERED_COST;
      long owed = tick.wallMs() == 0 ? 0 : Math.max(least, set.condemned().size() / MOST_TICKS);
      do {
        Progress progress = progress(set);
        IdSet ids = set.condemned().slice(progress.next(), step.ids(), step.blocks());
        fold(set, ids, progress.clockMs(), true);
        owed -= ids.size();
      } while ((--steps > 0 || owed > 0) && reclaimed.unfolded().contains(set));
    }
  }

  /** The log's clock at the oldest Execute that is not folded yet. */
  public OptionalLong oldestMs() {
    List<OpenSet> sets = reclaimed.unfolded();
    return sets.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(progress(sets.getFirst()).clockMs());
  }

  private void fold(OpenSet set, IdSet ids, long clockMs, boolean hasProgress) {
    if (!ids.isEmpty()) {
      reclaimed.add(ids, partitions, rows);
      receiver.reclaim(set.executedAt(), clockMs, ids);
    }
    if (ids.last() < set.condemned().last()) {
      rows.put(key(set), CODEC.encode(new Progress(clockMs, ids.last() + 1)));
      return;
    }
    if (hasProgress) {
      rows.delete(key(set));
    }
    reclaimed.unfolded().remove(set);
    reclaimed.sweeps().forget(set);
  }

  private Progress progress(OpenSet set) {
    return CODEC.decode(Objects.requireNonNull(rows.get(key(set))));
  }

  private static byte[] key(OpenSet set) {
    return Keys.of(KIND, set.executedAt());
  }
}
