package winnow.simulator;

import java.util.List;
import winnow.collector.judge.JudgeTuning;
import winnow.replica.ErasurePatience;
import winnow.simulator.cluster.Layout;
import winnow.simulator.fault.Mischief;
import winnow.simulator.workload.Habits;

/**
 * All that a seed decides before its run begins.
 *
 * @param tunings each module's tuning values, but for the collector's, which are in the layout
 * @param heapBytes what nodes size their buffers by. A tiny heap keeps them full
 * @param busyMs how long clients and faults go on
 * @param thorough whether the run ends by detaching everything, and waits for the space
 */
record Recipe(
    Layout layout,
    List<Record> tunings,
    long heapBytes,
    Habits habits,
    Mischief mischief,
    long busyMs,
    boolean thorough) {
  static Recipe draw(Dice dice) {
    Layout layout =
        new Layout(
            dice.oneOf(3, 3, 3, 3, 3, 5),
            dice.oneOf(0, 0, 0, 1, 2),
            dice.oneOf(1, 3, 3, 3, 4),
            dice.oneOf(1, 2, 3, 3, 4),
            dice.oneOf(1, 2, 2),
            dice.oneOf(1, 2, 2, 3, 3, 4),
            dice.oneOf(100L, 100L, 300L, 1_000L, 2_000L),
            Tunings.collector(dice));
    List<Record> tunings =
        List.of(
            new JudgeTuning(2, 2),
            Tunings.replica(dice),
            Tunings.audit(dice),
            Tunings.store(dice),
            Tunings.copies(dice),
            Tunings.gateway(dice),
            Tunings.feed(dice),
            Tunings.patience(dice),
            Tunings.lists(dice),
            Tunings.objectCache(dice),
            Tunings.news(dice),
            Tunings.runs(layout),
            Tunings.compacting(layout),
            // No catching up takes long here, so erasure races with all of them.
            new ErasurePatience(0, 0));
    long heapBytes = dice.chance(0.7) ? Long.MAX_VALUE : dice.oneOf(16L << 10, 256L << 10);
    if (dice.chance(0.01)) {
      // Long enough for leases to run out, and for the log to be cut past a node that is down.
      return new Recipe(
          layout,
          tunings,
          heapBytes,
          Habits.draw(dice).slower(10),
          Mischief.draw(dice).slower(10),
          120_000,
          true);
    }
    if (dice.chance(0.06)) {
      // Stores let deaths gather for up to 20 s, so only these seeds move many bodies under faults.
      return new Recipe(
          layout,
          tunings,
          heapBytes,
          Habits.draw(dice).slower(3).bulky(),
          Mischief.draw(dice).slower(2),
          40_000,
          true);
    }
    return new Recipe(
        layout,
        tunings,
        heapBytes,
        Habits.draw(dice),
        Mischief.draw(dice),
        dice.oneOf(3_000L, 6_000L, 6_000L, 15_000L),
        dice.chance(0.1));
  }
}
