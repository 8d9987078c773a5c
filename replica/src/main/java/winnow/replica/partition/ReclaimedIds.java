package winnow.replica.partition;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import winnow.gate.OpenSet;
import winnow.gate.OpenSets;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.Reclaimed;
import winnow.replica.Rows;
import winnow.runtime.AscendingLookups;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;

/**
 * The permanent record of a partition's reclaimed ids: a row of bits for each block that has any.
 * An executed set counts from its Execute on, and is folded into the rows later.
 */
final class ReclaimedIds implements Reclaimed {
  static final char KIND = 'R';
  private static final int IN_BLOCK = (1 << Ids.BLOCK_BITS) - 1;

  /** A megabyte at most, covering eight million ids. */
  private static final int CACHED_BLOCKS = 2_048;

  private final KeyValueReader rows;
  private final ReclaimedWindow window;
  private final OpenSets sweeps;
  private final List<OpenSet> unfolded;
  private final Long2ObjectLinkedOpenHashMap<BitSet> cache = new Long2ObjectLinkedOpenHashMap<>();

  /** With the open sweeps that the rows hold now. */
  ReclaimedIds(KeyValueReader rows) {
    this.rows = rows;
    window = new ReclaimedWindow(rows);
    sweeps = OpenSets.load(rows);
    unfolded = new ArrayList<>(sweeps.executed());
  }

  OpenSets sweeps() {
    return sweeps;
  }

  /** The executed sets that the rows of bits do not hold whole. The applier keeps the list. */
  @Override
  public List<OpenSet> unfolded() {
    return unfolded;
  }

  @Override
  public boolean contains(long id) {
    for (int i = 0; i < unfolded.size(); i++) {
      if (unfolded.get(i).condemned().contains(id)) {
        return true;
      }
    }
    return isFolded(id);
  }

  @Override
  public boolean isFolded(long id) {
    return bits(Ids.block(id)).get(offset(id));
  }

  @Override
  public IdSet among(IdSet ids) {
    IdSet found = new IdSet();
    unfolded.forEach(set -> found.addAll(ids.and(set.condemned())));
    (found.isEmpty() ? ids : ids.without(found))
        .forEachRun(
            (first, length) ->
                collect(bits(Ids.block(first)), first, offset(first) + length, found));
    return found;
  }

  @Override
  public IdSet from(long id, int maxBlocks) {
    IdSet found = new IdSet();
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(KIND, Ids.block(id)), Keys.after(KIND))) {
      for (int blocks = 0; blocks < maxBlocks && scan.next(); blocks += found.isEmpty() ? 0 : 1) {
        long first = Math.max(id, Keys.number(scan.key(), 0) << Ids.BLOCK_BITS);
        collect(BitSet.valueOf(scan.value()), first, IN_BLOCK + 1, found);
      }
    }
    unfolded.forEach(set -> found.addAll(set.condemned().slice(id, Integer.MAX_VALUE, maxBlocks)));
    return found.slice(id, Integer.MAX_VALUE, maxBlocks);
  }

  @Override
  public Optional<OpenSet> openSet(long sweep) {
    return sweeps.find(sweep);
  }

  @Override
  public Collection<OpenSet> openSets() {
    return sweeps.all();
  }

  /** Marks the ids, writing each block's row once. */
  void add(IdSet ids, Rows out) {
    Long2ObjectLinkedOpenHashMap<BitSet> changed = new Long2ObjectLinkedOpenHashMap<>();
    try (var lookups = new AscendingLookups(rows, KIND)) {
      LongFunction<BitSet> before =
          block -> cache.containsKey(block) ? cache.get(block) : decode(lookups.get(block));
      ids.forEachRun(
          (first, length) ->
              changed
                  .computeIfAbsent(Ids.block(first), before)
                  .set(offset(first), offset(first) + length));
    }
    changed.forEach((block, bits) -> out.put(Keys.of(KIND, block), bits.toByteArray()));
    changed.keySet().forEach(window::forget);
  }

  /** The ids that a block's row marks, and that an earlier value of it did not. */
  static IdSet added(RowPage.Row row, byte @Nullable [] earlier) {
    BitSet bits = BitSet.valueOf(row.value());
    if (earlier != null) {
      bits.andNot(BitSet.valueOf(earlier));
    }
    IdSet ids = new IdSet();
    collect(bits, Keys.number(row.key(), 0) << Ids.BLOCK_BITS, IN_BLOCK + 1, ids);
    return ids;
  }

  private BitSet bits(long block) {
    return !cache.containsKey(block) && window.covers(block) ? window.bits(block) : lookUp(block);
  }

  private BitSet lookUp(long block) {
    BitSet bits = cache.getAndMoveToLast(block);
    if (bits == null) {
      bits = decode(rows.get(Keys.of(KIND, block)));
      cache.put(block, bits);
      if (cache.size() > CACHED_BLOCKS) {
        cache.removeFirst();
      }
    }
    return bits;
  }

  private static BitSet decode(byte @Nullable [] row) {
    return row == null ? new BitSet(0) : BitSet.valueOf(row);
  }

  /** Adds the marked ids from {@code first} up to the offset {@code end} in its block. */
  private static void collect(BitSet bits, long first, int end, IdSet found) {
    int start = offset(first);
    for (int from = bits.nextSetBit(start); from >= 0 && from < end; ) {
      int to = Math.min(end, bits.nextClearBit(from));
      found.addRun(first + from - start, to - from);
      from = bits.nextSetBit(to);
    }
  }

  private static int offset(long id) {
    return (int) id & IN_BLOCK;
  }
}
