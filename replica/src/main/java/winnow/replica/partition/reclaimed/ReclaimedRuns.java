package winnow.replica.partition.reclaimed;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Those of the {@link ReclaimedIds} that are kept as runs. The rows divide all blocks between them,
 * and each has its last block as its key. A row is halved when it grows, and joins the next when it
 * shrinks.
 */
final class ReclaimedRuns {
  static final char KIND = 'Q';

  /** A block with more runs is about as small as a bitmap. */
  static final int MOST_IN_A_BLOCK = 128;

  private static final int MOST_IN_A_ROW = 2 * MOST_IN_A_BLOCK;
  private static final int LEAST_IN_A_ROW = MOST_IN_A_ROW / 8;
  private static final long LAST_BLOCK = Ids.block(-1);

  /** About a megabyte at most. */
  private static final int CACHED_ROWS = 256;

  private final KeyValueReader rows;
  private final NavigableMap<Long, RunRow> cache = new TreeMap<>();
  private @Nullable RunRow recent;
  private @Nullable RunRow unwritten;

  ReclaimedRuns(KeyValueReader rows) {
    this.rows = rows;
  }

  boolean contains(long id) {
    return rowOf(Ids.block(id)).contains(id);
  }

  /** Visits those that it has of some consecutive ids, which share a block. */
  void forEachRunIn(long first, int length, IdSet.RunConsumer visitor) {
    rowOf(Ids.block(first)).forEachRun(first, first + length - 1, 1, visitor);
  }

  /** The ids from this one on, in at least so many blocks if there are as many. */
  IdSet from(long id, int blocks) {
    IdSet found = new IdSet();
    int[] left = {blocks};
    for (long block = Ids.block(id); block <= LAST_BLOCK && left[0] > 0; ) {
      RunRow row = rowOf(block);
      IdSet some = new IdSet();
      row.forEachRun(id, Long.MAX_VALUE, left[0], some::addRun);
      some.forEachBlock(_ -> left[0]--);
      found.addAll(some);
      block = row.lastBlock() + 1;
    }
    return found;
  }

  /** Replaces the ids of a block that is not yet whole. Give ascending blocks, and then flush. */
  void set(long block, BitSet bits, int partitions, Rows out) {
    if (unwritten != null && !unwritten.covers(block)) {
      flush(out);
    }
    RunRow row = rowOf(block);
    row.set(block, bits, partitions);
    if (row.size() < LEAST_IN_A_ROW && row.lastBlock() < LAST_BLOCK) {
      RunRow lower = row;
      row = rowOf(lower.lastBlock() + 1);
      row.absorb(lower);
      cache.remove(lower.lastBlock());
      out.delete(Keys.of(KIND, lower.lastBlock()));
    }
    while (row.size() > MOST_IN_A_ROW) {
      write(row.splitOffLower(), out);
    }
    unwritten = row;
  }

  void flush(Rows out) {
    if (unwritten != null) {
      write(unwritten, out);
      unwritten = null;
    }
  }

  private static void write(RunRow row, Rows out) {
    out.put(Keys.of(KIND, row.lastBlock()), row.encode());
  }

  private RunRow rowOf(long block) {
    // It may have left the cache, and the table has yet to get it.
    if (unwritten != null && unwritten.covers(block)) {
      return unwritten;
    }
    if (recent == null || !recent.covers(block)) {
      Map.Entry<Long, RunRow> cached = cache.ceilingEntry(block);
      recent = cached != null && cached.getValue().covers(block) ? cached.getValue() : read(block);
    }
    return recent;
  }

  private RunRow read(long block) {
    RunRow row;
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(KIND, block), Keys.after(KIND))) {
      row =
          scan.next()
              ? RunRow.decode(Keys.number(scan.key(), 0), scan.value())
              : new RunRow(0, LAST_BLOCK);
    }
    // The lowest ids are the oldest, and passes go upward.
    if (cache.size() == CACHED_ROWS) {
      cache.pollFirstEntry();
    }
    cache.put(row.lastBlock(), row);
    return row;
  }
}
