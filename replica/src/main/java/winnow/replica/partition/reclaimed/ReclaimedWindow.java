package winnow.replica.partition.reclaimed;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * All the rows of {@link ReclaimedIds} in one range of blocks, read by one scan. Where ids are far
 * apart each has a block to itself, and a pass in their order would otherwise look every one up.
 */
final class ReclaimedWindow {
  private static final BitSet NONE = new BitSet(0);
  private static final int ROWS = 128;

  /** A scan costs about as much as this many look-ups. */
  private static final int WORTH_A_SCAN = 16;

  private final KeyValueReader rows;
  private final Long2ObjectOpenHashMap<BitSet> found = new Long2ObjectOpenHashMap<>();
  private long from;
  private long to;
  private long lastBlock;
  private int blocksInOrder;

  ReclaimedWindow(KeyValueReader rows) {
    this.rows = rows;
  }

  /** Whether it has the block. It moves there, if blocks have been asked for in order. */
  boolean covers(long block) {
    blocksInOrder = block < lastBlock ? 0 : blocksInOrder + (block > lastBlock ? 1 : 0);
    lastBlock = block;
    if (block >= from && block < to) {
      return true;
    }
    if (blocksInOrder < WORTH_A_SCAN) {
      return false;
    }
    moveTo(block);
    return true;
  }

  /** The bits of a block that it covers. They must not be changed. */
  BitSet bits(long block) {
    return found.getOrDefault(block, NONE);
  }

  /** Must be called when a block's row changes. */
  void forget(long block) {
    if (block >= from) {
      to = Math.min(to, block);
    }
  }

  private void moveTo(long block) {
    found.clear();
    blocksInOrder = 0;
    to = from;
    long end = Long.MAX_VALUE;
    char kind = ReclaimedIds.KIND;
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(kind, block), Keys.after(kind))) {
      while (end == Long.MAX_VALUE && scan.next()) {
        long next = Keys.number(scan.key(), 0);
        found.put(next, BitSet.valueOf(scan.value()));
        end = found.size() < ROWS ? end : next + 1;
      }
    }
    from = block;
    to = end;
  }
}
