package winnow.testkit.chaos.record;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.LongStream;

/**
 * Stands for a set of objects, given in any order: the sum of their hashes in each range of ids.
 */
public final class Sums {
  private static final int RANGE = 4096;

  private final Long2LongOpenHashMap sums = new Long2LongOpenHashMap();

  public void add(long id, long[] refs, long digest) {
    long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(id) + digest);
    for (long ref : refs) {
      hash = HashCommon.murmurHash3(hash + ref);
    }
    sums.addTo(id / RANGE * RANGE, hash);
  }

  /** Each range's first id and then its sum, in ascending order. */
  public LongList pairs() {
    return LongArrayList.toList(
        sums.keySet().longStream().sorted().flatMap(id -> LongStream.of(id, sums.get(id))));
  }
}
