package winnow.testkit.graph.layout;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Cuts the slots into runs of 1 to 20, with a mean of 6, and puts each run at a random place.
 *
 * <p>Each group of 120 slots is cut in the same way. Each of its 20 runs moves, by a shuffle of its
 * own, to the place for a run of that length in another group, so no gaps are left. A group of
 * positions starts with a random one of its runs. Slots after the last whole group stay in place.
 */
final class Runs implements Placement {
  private static final int[] LENGTHS = {
    4, 1, 9, 2, 20, 3, 6, 1, 12, 5, 2, 8, 3, 15, 1, 7, 4, 10, 2, 5
  };
  private static final int GROUP = Arrays.stream(LENGTHS).sum();

  /** The run to which each offset in a group belongs. */
  private static final int[] RUN_AT =
      IntStream.range(0, LENGTHS.length)
          .flatMap(run -> IntStream.range(0, LENGTHS[run]).map(_ -> run))
          .toArray();

  private static final int[] STARTS =
      IntStream.range(0, LENGTHS.length).map(run -> Arrays.stream(LENGTHS, 0, run).sum()).toArray();

  private final long seed;
  private final long grouped;
  private final Shuffle[] groups = new Shuffle[LENGTHS.length];

  Runs(long seed, long size) {
    this.seed = seed;
    grouped = size - size % GROUP;
    Arrays.setAll(groups, run -> new Shuffle(seed * LENGTHS.length + run, size / GROUP));
  }

  @Override
  public long position(long slot) {
    if (slot >= grouped) {
      return slot;
    }
    int offset = (int) (slot % GROUP);
    long group = groups[RUN_AT[offset]].position(slot / GROUP);
    return group * GROUP + Math.floorMod(offset - start(group), GROUP);
  }

  @Override
  public long slot(long position) {
    if (position >= grouped) {
      return position;
    }
    long group = position / GROUP;
    int offset = (int) ((position + start(group)) % GROUP);
    return groups[RUN_AT[offset]].slot(group) * GROUP + offset;
  }

  private int start(long group) {
    return STARTS[Math.floorMod(HashCommon.murmurHash3(seed + group), STARTS.length)];
  }
}
