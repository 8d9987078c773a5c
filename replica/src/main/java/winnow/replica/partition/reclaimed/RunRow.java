package winnow.replica.partition.reclaimed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * One row of {@link ReclaimedRuns}: the runs of ids in a range of blocks, ascending.
 *
 * <p>A run either lies inside one block, or covers whole blocks. The second kind skips the blocks
 * of other partitions, so any stretch of ids that are all reclaimed is one run in each partition.
 */
final class RunRow {
  private static final int BLOCK_IDS = 1 << Ids.BLOCK_BITS;

  private final LongArrayList firsts = new LongArrayList();
  private final LongArrayList lasts = new LongArrayList();
  private long firstBlock;
  private final long lastBlock;

  /** The database's number of partitions. A tool that reads one table has no other way to know. */
  private int partitions;

  RunRow(long firstBlock, long lastBlock) {
    this.firstBlock = firstBlock;
    this.lastBlock = lastBlock;
  }

  static RunRow decode(long lastBlock, byte[] value) {
    Decoder in = new Decoder(value);
    RunRow row = new RunRow(in.number(), lastBlock);
    row.partitions = (int) in.number();
    for (long id = row.firstBlock << Ids.BLOCK_BITS; in.remaining() > 0; ) {
      long gap = in.number();
      id += gap >>> 1;
      row.firsts.add(id);
      id += (gap & 1) == 0 ? 0 : in.number();
      row.lasts.add(id);
    }
    return row;
  }

  /** The lowest bit of each gap says whether a length follows, so a lone id takes none. */
  byte[] encode() {
    Encoder out = new Encoder().number(firstBlock).number(partitions);
    long id = firstBlock << Ids.BLOCK_BITS;
    for (int i = 0; i < size(); i++) {
      long more = lasts.getLong(i) - firsts.getLong(i);
      out.number((firsts.getLong(i) - id) << 1 | Long.signum(more));
      if (more > 0) {
        out.number(more);
      }
      id = lasts.getLong(i);
    }
    return out.toArray();
  }

  long lastBlock() {
    return lastBlock;
  }

  int size() {
    return firsts.size();
  }

  boolean covers(long block) {
    return firstBlock <= block && block <= lastBlock;
  }

  boolean contains(long id) {
    int i = indexOf(id);
    if (i == size() || firsts.getLong(i) > id) {
      return false;
    }
    return Ids.partition(id, partitions) == Ids.partition(firsts.getLong(i), partitions);
  }

  /** Visits the ids in a range, in runs that each lie in one block, for so many blocks at most. */
  void forEachRun(long from, long through, int maxBlocks, IdSet.RunConsumer visitor) {
    long block = -1;
    int blocks = 0;
    for (int i = indexOf(from); i < size() && firsts.getLong(i) <= through; i++) {
      int partition = Ids.partition(firsts.getLong(i), partitions);
      long last = Math.min(through, lasts.getLong(i));
      for (long id = Math.max(from, firsts.getLong(i));
          id >= 0 && id <= last;
          id = Ids.nextBlock(id)) {
        if (Ids.partition(id, partitions) != partition) {
          continue;
        }
        if (Ids.block(id) != block && blocks++ == maxBlocks) {
          return;
        }
        block = Ids.block(id);
        visitor.accept(id, (int) (Math.min(last, id | (BLOCK_IDS - 1)) - id) + 1);
      }
    }
  }

  /** Replaces the runs of a block that is not yet whole. */
  void set(long block, BitSet bits, int partitionCount) {
    partitions = partitionCount;
    long start = block << Ids.BLOCK_BITS;
    int at = indexOf(start);
    int end = at;
    while (end < size() && Ids.block(firsts.getLong(end)) == block) {
      end++;
    }
    firsts.removeElements(at, end);
    lasts.removeElements(at, end);
    for (int from = bits.nextSetBit(0); from >= 0; at++) {
      int to = bits.nextClearBit(from);
      firsts.add(at, start + from);
      lasts.add(at, start + to - 1);
      from = bits.nextSetBit(to);
    }
    joinToPrevious(at);
    joinToPrevious(at - 1);
  }

  /** Takes out about the lower half, and returns it. The first block must have less than half. */
  RunRow splitOffLower() {
    long block = Ids.block(firsts.getLong(size() / 2));
    int count = indexOf(block << Ids.BLOCK_BITS);
    RunRow lower = new RunRow(firstBlock, block - 1);
    lower.partitions = partitions;
    lower.firsts.addElements(0, firsts.elements(), 0, count);
    lower.lasts.addElements(0, lasts.elements(), 0, count);
    firsts.removeElements(0, count);
    lasts.removeElements(0, count);
    firstBlock = block;
    return lower;
  }

  /** Takes in the row just below it. */
  void absorb(RunRow lower) {
    firstBlock = lower.firstBlock;
    partitions = lower.partitions;
    firsts.addAll(0, lower.firsts);
    lasts.addAll(0, lower.lasts);
    joinToPrevious(lower.size());
  }

  /** The first run that does not end below the id. */
  private int indexOf(long id) {
    int found = Arrays.binarySearch(lasts.elements(), 0, size(), id);
    return found < 0 ? ~found : found;
  }

  private void joinToPrevious(int i) {
    if (i > 0
        && i < size()
        && isWhole(i)
        && isWhole(i - 1)
        && nextOwnBlock(lasts.getLong(i - 1)) == firsts.getLong(i)) {
      firsts.removeLong(i);
      lasts.removeLong(i - 1);
    }
  }

  private boolean isWhole(int i) {
    return lasts.getLong(i) - firsts.getLong(i) >= BLOCK_IDS - 1;
  }

  /** The first id of the next block in this id's partition. */
  private long nextOwnBlock(long id) {
    int partition = Ids.partition(id, partitions);
    long next = Ids.nextBlock(id);
    while (next >= 0 && Ids.partition(next, partitions) != partition) {
      next = Ids.nextBlock(next);
    }
    return next;
  }
}
