package winnow.model.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord.Released;

/**
 * Released references, each from the referrer to the survivor at the same index, in the order of
 * their survivors.
 *
 * <p>A large set releases millions of survivors, most from one referrer. As {@link Released} each
 * would be six objects, in the memory of every ledger member and relay.
 */
public record ReleasedPairs(long[] survivors, long[] referrers) {
  public static final ReleasedPairs NONE = new ReleasedPairs(new long[0], new long[0]);

  /** Takes references in the order of their survivors. */
  public static final class Builder {
    private final LongArrayList survivors = new LongArrayList();
    private final LongArrayList referrers = new LongArrayList();

    public void add(long survivor, long referrer) {
      survivors.add(survivor);
      referrers.add(referrer);
    }

    public ReleasedPairs build() {
      return new ReleasedPairs(survivors.toLongArray(), referrers.toLongArray());
    }
  }

  public int size() {
    return survivors.length;
  }

  /** The others, and then these in the same form. */
  public List<Released> after(List<Released> others) {
    List<Released> all = new ArrayList<>(others);
    for (int first = 0, end = 0; first < survivors.length; first = end) {
      while (end < survivors.length && survivors[end] == survivors[first]) {
        end++;
      }
      all.add(new Released(survivors[first], IdSet.of(Arrays.copyOfRange(referrers, first, end))));
    }
    return all;
  }

  /** The non-empty share of each survivor's partition. */
  public NavigableMap<Integer, ReleasedPairs> byPartition(int partitions) {
    Builder[] builders = new Builder[partitions];
    for (int i = 0; i < survivors.length; i++) {
      int partition = Ids.partition(survivors[i], partitions);
      builders[partition] = builders[partition] == null ? new Builder() : builders[partition];
      builders[partition].add(survivors[i], referrers[i]);
    }
    NavigableMap<Integer, ReleasedPairs> shares = new TreeMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      if (builders[partition] != null) {
        shares.put(partition, builders[partition].build());
      }
    }
    return shares;
  }
}
