package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.block.BlockStore;
import winnow.collector.index.block.PackedRows;
import winnow.replica.Rows;
import winnow.runtime.Counters;
import winnow.runtime.KeyValueReader;

/**
 * The rows of one partition, in {@link Block blocks} behind a cache of a fixed size in bytes. A
 * changed block is saved when it leaves the cache, or at a {@link #flush}.
 *
 * <p>Work in the order of ids pays for one lookup and one write for each block. A lone change is
 * saved in the block's delta, and the block is rewritten only when that has grown.
 */
final class RowTable {
  private final BlockStore store;
  private final CollectorTuning.Storage limits;
  private final int cacheBytes;
  private final Function<Row, @Nullable Row> update;
  private final Long2ObjectLinkedOpenHashMap<Block> cache = new Long2ObjectLinkedOpenHashMap<>();
  private final LongAdder blocksRead;
  private final LongAdder blocksWritten;
  private long cachedBytes;
  private @Nullable Block open;

  /**
   * @param update gets each row that is read. If it returns another, that takes its place
   */
  RowTable(
      Rows stored, CollectorTuning limits, Counters counters, Function<Row, @Nullable Row> update) {
    this.update = update;
    blocksRead = counters.get("index_blocks_read");
    blocksWritten = counters.get("index_blocks_written");
    this.limits = limits.storage();
    store = new BlockStore(stored, this.limits.blockRows());
    cacheBytes = limits.cacheBytes();
  }

  /** Up to {@code limit} flushed rows, ascending from {@code from}. */
  static List<Row> scan(KeyValueReader stored, long from, int limit) {
    List<Row> found = new ArrayList<>();
    BlockStore.scan(
        stored,
        from,
        rows -> {
          for (boolean more = rows.first(); more && found.size() < limit; more = rows.next()) {
            Row row = rows.id() < from ? null : Block.current(rows);
            if (row != null) {
              found.add(row);
            }
          }
          return found.size() < limit;
        });
    return found;
  }

  @Nullable Row get(long id) {
    Row row = id < 0 ? null : blockOf(id).row(id);
    Row newer = row == null ? null : update.apply(row);
    if (newer == null) {
      return row;
    }
    put(newer);
    return newer;
  }

  long idsOfBlock(long from, LongConsumer visitor) {
    Block block = blockOf(from);
    block.forEachId(visitor);
    return block.bound() + 1;
  }

  void put(Row row) {
    set(row.id(), row);
  }

  void remove(long id) {
    set(id, null);
  }

  void flush() {
    List.copyOf(cache.values()).forEach(this::save);
  }

  private void set(long id, @Nullable Row row) {
    Block block = blockOf(id);
    cachedBytes -= block.weight();
    block.set(id, row);
    cachedBytes += block.weight();
    if (block.changes() >= limits.blockRows()) {
      save(block);
    }
  }

  private Block blockOf(long id) {
    if (open == null || !open.covers(id)) {
      while (cachedBytes > cacheBytes) {
        Block oldest = cache.get(cache.firstLongKey());
        save(oldest);
        forget(oldest);
      }
      open = load(store.boundOf(id));
    }
    return open;
  }

  private Block load(long bound) {
    Block block = cache.getAndMoveToLast(bound);
    if (block == null) {
      block = new Block(store, bound);
      blocksRead.increment();
      cache.put(bound, block);
      cachedBytes += block.weight();
    }
    return block;
  }

  private void forget(Block block) {
    if (cache.remove(block.bound()) != null) {
      cachedBytes -= block.weight();
      open = null;
    }
  }

  private void save(Block block) {
    if (block.changes() == 0) {
      return;
    }
    cachedBytes -= block.weight();
    block.packChanges();
    cachedBytes += block.weight();
    blocksWritten.increment();
    if (block.hasChangedBy(limits.deltaShare())) {
      rewrite(block);
    } else {
      block.storeDelta();
    }
  }

  private void rewrite(Block block) {
    forget(block);
    PackedRows rows = block.takeRows();
    long bound = block.bound();
    boolean first = block.boundBefore() < 0;
    if (store.isTooSmall(rows) && !(first && bound == BlockStore.LAST)) {
      Block neighbour = load(first ? store.boundOf(bound + 1) : block.boundBefore());
      forget(neighbour);
      rows = PackedRows.present(rows, neighbour.takeRows());
      store.remove(Math.min(bound, neighbour.bound()));
      bound = Math.max(bound, neighbour.bound());
    }
    store.putBase(bound, rows);
  }
}
