package winnow.collector.index;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.block.BlockStore;
import winnow.collector.index.block.PackedRows;
import winnow.model.IdSet;
import winnow.replica.Rows;
import winnow.runtime.Counters;
import winnow.runtime.KeyValueReader;

/**
 * The rows of one partition, in {@link Block blocks} behind a cache. A changed block is saved when
 * it leaves the cache, when too many have changed, or at a {@link #flush}.
 *
 * <p>Work in the order of ids pays for one lookup and one write for each block. A lone change is
 * saved in the block's delta, and the block is rewritten only when that has grown.
 */
public final class RowTable {
  /** Reading ahead starts once so many blocks in a row have been missed. */
  private static final int LEAST_STREAK = 4;

  private static final int MOST_READ_AHEAD = 64;

  /** A pass keeps its streak while commits miss up to so many other blocks. */
  private static final int MOST_STREAKS = 32;

  /** The cache has this much for each block that is read ahead, which is over twice the largest. */
  private static final int BYTES_A_ROW_AHEAD = 128;

  private final Rows stored;
  private final BlockStore store;
  private final CollectorTuning.Storage limits;
  private final int cacheBytes;
  private final LongSupplier sharedBytes;
  private final int mostAhead;
  private final Function<Row, @Nullable Row> update;
  private final Long2ObjectLinkedOpenHashMap<Block> cache = new Long2ObjectLinkedOpenHashMap<>();
  private final LongAdder blocksRead;
  private final LongAdder blocksWritten;
  private long cachedBytes;

  /**
   * By bound, oldest first, the weights of the blocks that have changed. Their sum is limited apart
   * from the cache, since a flush stops the loop.
   */
  private final Long2IntLinkedOpenHashMap unsaved = new Long2IntLinkedOpenHashMap();

  private long unsavedBytes;
  private long extraBytes;

  /** By the bound at which a recent read ended, how many blocks had been read in order. */
  private final Long2IntLinkedOpenHashMap streaks = new Long2IntLinkedOpenHashMap();

  private @Nullable Block open;
  private RankEra era;

  /**
   * @param update gets each row that is read. If it returns another, that takes its place
   */
  RowTable(
      Rows stored, CollectorTuning limits, Counters counters, Function<Row, @Nullable Row> update) {
    this.stored = stored;
    this.update = update;
    era = RankEra.in(stored);
    blocksRead = counters.get("index_blocks_read");
    blocksWritten = counters.get("index_blocks_written");
    this.limits = limits.storage();
    store = new BlockStore(stored, this.limits.blockRows());
    cacheBytes = limits.cacheBytes();
    sharedBytes =
        limits.cacheMayGrow() ? stored.shareCache(BlockStore.BASE, BlockStore.DELTA) : () -> 0;
    mostAhead = Math.min(MOST_READ_AHEAD, cacheBytes / BYTES_A_ROW_AHEAD / this.limits.blockRows());
  }

  /** Visits the flushed rows, ascending from {@code from}, while the visitor returns true. */
  static void scan(KeyValueReader stored, long from, Predicate<Row> visitor) {
    RankEra era = RankEra.in(stored);
    BlockStore.scan(
        stored,
        from,
        rows -> {
          for (boolean more = rows.first(); more; more = rows.next()) {
            Row row = rows.id() < from ? null : Block.current(rows);
            if (row != null && !visitor.test(era.read(row))) {
              return false;
            }
          }
          return true;
        });
  }

  public @Nullable Row get(long id) {
    Row row = id < 0 ? null : blockOf(id).row(id);
    Row newer = row == null ? null : update.apply(row);
    if (newer == null) {
      return row == null ? null : era.read(row);
    }
    set(id, newer);
    return era.read(newer);
  }

  long idsOfBlock(long from, LongConsumer visitor) {
    Block block = blockOf(from);
    block.forEachId(visitor);
    return block.bound() + 1;
  }

  void put(Row row) {
    set(row.id(), era.toStore(row));
  }

  RankEra era() {
    return era;
  }

  /** From this marker on, the objects that were born through a TID share one rank. */
  void forgetRanks(long marker, long through) {
    era = era.next(marker, through);
    era.save(stored);
  }

  /** Returns the row as it was stored, or null if there was none. */
  @Nullable Row remove(long id) {
    Row row = blockOf(id).row(id);
    if (row != null) {
      set(id, null);
    }
    return row;
  }

  public BlockStore store() {
    return store;
  }

  boolean isCached(long id) {
    return id < 0 || (open != null && open.covers(id)) || cache.containsKey(store.boundOf(id));
  }

  /** The row as it is stored, without its parked releases. It changes nothing. */
  @Nullable Row peek(long id) {
    long bound = store.boundOf(id);
    Block block = cache.get(bound);
    return (block == null ? new Block(store, store.read(bound)) : block).row(id);
  }

  /**
   * Takes the ids of one block out of {@code ids}, from the lowest on. It removes the rows of those
   * that are {@code dead}, and updates the others. Returns the block's bound.
   *
   * @param isCompacted whether the old block's space is about to come back. If not, a few dead rows
   *     are only marked as removed in the delta, which takes far less than a second block
   * @param removed gets each removed row as it was stored, and must not use this table
   */
  public long purgeBlock(IdSet ids, IdSet dead, boolean isCompacted, Consumer<Row> removed) {
    Block block = blockOf(ids.next(0));
    long[] own = ids.takeThrough(block.bound()).toArray();
    if ((long) own.length * limits.deltaShare() >= block.storedRows()
        || (isCompacted && Arrays.stream(own).anyMatch(dead::contains))) {
      forget(block);
      replace(block, block.takeRows().edit(own, rows -> purged(rows, dead, removed)));
      blocksWritten.increment();
      return block.bound();
    }
    for (long id : own) {
      if (dead.contains(id)) {
        Optional.ofNullable(remove(id)).ifPresent(removed);
      } else {
        var _ = get(id);
      }
    }
    return block.bound();
  }

  /** Writes the block of this id anew, with its delta folded in. Returns its bound. */
  public long fold(long id) {
    Block block = blockOf(id);
    forget(block);
    replace(block, block.takeRows());
    blocksWritten.increment();
    return block.bound();
  }

  /** The new body of the row at which the packed rows stand, which is empty if it is dead. */
  private byte[] purged(PackedRows rows, IdSet dead, Consumer<Row> removed) {
    Row row = Objects.requireNonNull(Block.current(rows));
    if (dead.contains(row.id())) {
      removed.accept(row);
      return ByteArrays.EMPTY_ARRAY;
    }
    return Objects.requireNonNullElse(update.apply(row), row).encode();
  }

  /** Lets the cache be larger than usual by so much. */
  void setExtraBytes(long bytes) {
    extraBytes = bytes;
    shrink();
  }

  void flush() {
    while (!unsaved.isEmpty()) {
      save(cache.get(unsaved.firstLongKey()));
    }
  }

  private void set(long id, @Nullable Row row) {
    Block block = blockOf(id);
    cachedBytes -= block.weight();
    block.set(id, row);
    cachedBytes += block.weight();
    int weight = block.weightWithoutBase();
    unsavedBytes += weight - unsaved.put(block.bound(), weight);
    if (block.changes() >= limits.blockRows()) {
      save(block);
    }
    while (unsavedBytes > cacheBytes) {
      save(cache.get(unsaved.firstLongKey()));
    }
  }

  private Block blockOf(long id) {
    if (open == null || !open.covers(id)) {
      shrink();
      long bound = store.boundOf(id);
      if (!cache.containsKey(bound) && !stored.wasReadAhead(bound, store::touchBase)) {
        readAheadIfInOrder(bound);
      }
      open = load(bound);
    }
    return open;
  }

  private void shrink() {
    long most = Math.max(sharedBytes.getAsLong(), cacheBytes);
    while (cachedBytes > most + extraBytes) {
      Block oldest = cache.get(cache.firstLongKey());
      if (oldest.changes() > 0) {
        save(oldest);
      } else {
        forget(oldest);
      }
    }
  }

  private Block load(long bound) {
    Block block = cache.getAndMoveToLast(bound);
    return block == null ? hold(store.read(bound)) : block;
  }

  /** It reads as many blocks ahead as it has read in order, so it wastes half at most. */
  private void readAheadIfInOrder(long bound) {
    long before = store.boundBefore(bound);
    for (int skipped = 0;
        skipped < LEAST_STREAK && !streaks.containsKey(before) && cache.containsKey(before);
        skipped++) {
      before = store.boundBefore(before);
    }
    int streak = Math.min(streaks.remove(before) + 1, mostAhead);
    long last = bound;
    if (streak >= LEAST_STREAK) {
      for (BlockStore.Stored ahead : store.readFrom(bound, streak)) {
        last = ahead.bound();
        if (cache.getAndMoveToLast(last) == null) {
          hold(ahead);
        }
      }
      streak *= 2;
    }
    streaks.putAndMoveToLast(last, streak);
    if (streaks.size() > MOST_STREAKS) {
      streaks.removeFirstInt();
    }
  }

  private Block hold(BlockStore.Stored stored) {
    blocksRead.increment();
    return hold(new Block(store, stored));
  }

  private Block hold(Block block) {
    cache.put(block.bound(), block);
    cachedBytes += block.weight();
    return block;
  }

  private void forget(Block block) {
    if (cache.remove(block.bound()) != null) {
      cachedBytes -= block.weight();
      unsavedBytes -= unsaved.remove(block.bound());
      open = null;
    }
  }

  private void save(Block block) {
    unsavedBytes -= unsaved.remove(block.bound());
    cachedBytes -= block.weight();
    block.packChanges();
    cachedBytes += block.weight();
    blocksWritten.increment();
    if (block.hasChangedBy(limits.deltaShare())) {
      forget(block);
      replace(block, block.takeRows());
    } else {
      block.storeDelta();
    }
  }

  /**
   * Stores the rows of a block that has left the cache. It returns there, if it stays one block.
   */
  private void replace(Block block, PackedRows rows) {
    long bound = block.bound();
    boolean first = block.boundBefore() < 0;
    boolean joins = store.isTooSmall(rows) && !(first && bound == BlockStore.LAST);
    if (joins) {
      Block neighbour = load(first ? store.boundOf(bound + 1) : block.boundBefore());
      forget(neighbour);
      rows = PackedRows.present(rows, neighbour.takeRows());
      store.remove(Math.min(bound, neighbour.bound()));
      bound = Math.max(bound, neighbour.bound());
    }
    store.putBase(bound, rows);
    if (!joins && store.boundBefore(bound) == block.boundBefore()) {
      hold(new Block(store, new BlockStore.Stored(bound, rows, PackedRows.none())));
    }
  }
}
