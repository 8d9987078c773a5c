package winnow.replica.partition.reclaimed;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
 * The permanent record of a partition's reclaimed ids. A block in which they are finely mixed with
 * others has a row of bits. All other blocks are in {@link ReclaimedRuns}, unless a release up to
 * 0.2.0 last wrote them. An executed set counts from its Execute on, and is folded into the rows
 * later.
 */
public final class ReclaimedIds implements Reclaimed {
  static final char KIND = 'R';
  private static final int IN_BLOCK = (1 << Ids.BLOCK_BITS) - 1;

  /** A megabyte at most, covering eight million ids. */
  private static final int CACHED_BLOCKS = 2_048;

  private final KeyValueReader rows;
  private final ReclaimedWindow window;
  private final ReclaimedRuns runs;
  private final OpenSets sweeps;
  private final List<OpenSet> unfolded;
  private final Long2ObjectLinkedOpenHashMap<BitSet> cache = new Long2ObjectLinkedOpenHashMap<>();

  /** With the open sweeps that the rows hold now. */
  public ReclaimedIds(KeyValueReader rows) {
    this.rows = rows;
    window = new ReclaimedWindow(rows);
    runs = new ReclaimedRuns(rows);
    sweeps = OpenSets.load(rows);
    unfolded = new ArrayList<>(sweeps.executed());
  }

  public OpenSets sweeps() {
    return sweeps;
  }

  /** The executed sets that the rows do not hold whole. The applier keeps the list. */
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
    BitSet bits = bits(Ids.block(id));
    return bits.isEmpty() ? runs.contains(id) : bits.get(offset(id));
  }

  @Override
  public IdSet among(IdSet ids) {
    IdSet found = new IdSet();
    unfolded.forEach(set -> found.addAll(ids.and(set.condemned())));
    found.addAll(foldedAmong(found.isEmpty() ? ids : ids.without(found)));
    return found;
  }

  @Override
  public IdSet from(long id, int maxBlocks) {
    IdSet found = runs.from(id, maxBlocks);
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

  /** Marks the ids, in a database of so many partitions. */
  public void add(IdSet ids, int partitions, Rows out) {
    Long2ObjectOpenHashMap<BitSet> bitmaps = bitmapsOf(ids);
    Long2ObjectLinkedOpenHashMap<BitSet> added = new Long2ObjectLinkedOpenHashMap<>();
    LongFunction<BitSet> empty = _ -> new BitSet(0);
    ids.forEachRun(
        (first, length) -> set(added.computeIfAbsent(Ids.block(first), empty), first, length));
    for (Long2ObjectMap.Entry<BitSet> each : added.long2ObjectEntrySet()) {
      add(each.getLongKey(), each.getValue(), bitmaps.get(each.getLongKey()), partitions, out);
    }
    runs.flush(out);
  }

  /**
   * Hands over, block by block, the ids that another copy's row has and that are not folded here.
   */
  public void forEachLacking(RowPage.Row theirs, Consumer<IdSet> receiver) {
    Consumer<IdSet> inOneBlock =
        ids -> {
          IdSet lacking = ids.without(foldedAmong(ids));
          if (!lacking.isEmpty()) {
            receiver.accept(lacking);
          }
        };
    if (theirs.key()[0] == KIND) {
      IdSet ids = new IdSet();
      collect(
          BitSet.valueOf(theirs.value()),
          Keys.number(theirs.key(), 0) << Ids.BLOCK_BITS,
          IN_BLOCK + 1,
          ids);
      inOneBlock.accept(ids);
    } else if (theirs.key()[0] == ReclaimedRuns.KIND) {
      RunRow row = RunRow.decode(Keys.number(theirs.key(), 0), theirs.value());
      for (long from = 0; from >= 0; ) {
        IdSet ids = new IdSet();
        row.forEachRun(from, Long.MAX_VALUE, 1, ids::addRun);
        inOneBlock.accept(ids);
        from = ids.isEmpty() ? -1 : Ids.nextBlock(ids.last());
      }
    }
  }

  private IdSet foldedAmong(IdSet ids) {
    IdSet folded = new IdSet();
    ids.forEachBlock(
        first -> {
          // A large set has hundreds of runs in a block, of which few or none are reclaimed.
          int length = (int) (ids.lastInBlockOf(first) - first) + 1;
          BitSet bits = bits(Ids.block(first));
          if (bits.isEmpty()) {
            runs.forEachRunIn(first, length, folded::addRun);
          } else {
            collect(bits, first, offset(first) + length, folded);
          }
        });
    return folded.and(ids);
  }

  private Long2ObjectOpenHashMap<BitSet> bitmapsOf(IdSet ids) {
    Long2ObjectOpenHashMap<BitSet> bitmaps = new Long2ObjectOpenHashMap<>();
    try (var lookups = new AscendingLookups(rows, KIND)) {
      ids.forEachBlock(
          id -> {
            long block = Ids.block(id);
            BitSet bits = cache.containsKey(block) ? cache.get(block) : decode(lookups.get(block));
            if (!bits.isEmpty()) {
              bitmaps.put(block, bits);
            }
          });
    }
    return bitmaps;
  }

  private void add(long block, BitSet bits, @Nullable BitSet bitmap, int partitions, Rows out) {
    BitSet before = bitmap == null ? new BitSet(0) : bitmap;
    if (bitmap == null) {
      runs.forEachRunIn(
          block << Ids.BLOCK_BITS, IN_BLOCK + 1, (first, length) -> set(before, first, length));
    }
    bits.or(before);
    if (bits.equals(before)) {
      return;
    }
    boolean asRuns = hasFewRuns(bits);
    if (asRuns || (bitmap == null && !before.isEmpty())) {
      runs.set(block, asRuns ? bits : new BitSet(0), partitions, out);
    }
    if (!asRuns) {
      out.put(Keys.of(KIND, block), bits.toByteArray());
      cache.replace(block, bits);
      window.forget(block);
    } else if (bitmap != null) {
      out.delete(Keys.of(KIND, block));
      cache.remove(block);
      window.forget(block);
    }
  }

  private static boolean hasFewRuns(BitSet bits) {
    int from = bits.nextSetBit(0);
    for (int left = ReclaimedRuns.MOST_IN_A_BLOCK; from >= 0 && left > 0; left--) {
      from = bits.nextSetBit(bits.nextClearBit(from));
    }
    return from < 0;
  }

  private static void set(BitSet bits, long first, int length) {
    bits.set(offset(first), offset(first) + length);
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
