package winnow.transfer;

import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * All the ids that a database has ever reclaimed, on their way into another. They may be a hundred
 * times its objects, so a block that is reclaimed whole takes only what one id would.
 */
public final class ReclaimedSet {
  private static final int BLOCK_IDS = 1 << Ids.BLOCK_BITS;
  private static final int BLOCKS_A_STEP = 256;

  private final IdSet wholeBlocks = new IdSet();
  private final IdSet others = new IdSet();

  public static ReclaimedSet of(IdSet ids) {
    ReclaimedSet set = new ReclaimedSet();
    set.addAll(ids);
    return set;
  }

  public void addAll(IdSet ids) {
    ids.forEachRun(this::addRun);
  }

  /** Adds consecutive ids, which must share a block. */
  public void addRun(long first, int length) {
    long block = Ids.block(first);
    if (wholeBlocks.contains(block)) {
      return;
    }
    if (length < BLOCK_IDS) {
      others.addRun(first, length);
    }
    if (length == BLOCK_IDS || isWholeAmongOthers(block)) {
      wholeBlocks.add(block);
      if (Ids.block(others.next(block << Ids.BLOCK_BITS)) == block) {
        others.removeAll(idsOf(IdSet.of(block)));
      }
    }
  }

  /** A new set of the ids that are not among these. */
  public ReclaimedSet without(IdSet ids) {
    ReclaimedSet rest = new ReclaimedSet();
    rest.wholeBlocks.addAll(wholeBlocks);
    rest.others.addAll(others);
    ids.forEachBlock(
        id -> {
          if (rest.wholeBlocks.remove(Ids.block(id))) {
            rest.others.addRun(Ids.block(id) << Ids.BLOCK_BITS, BLOCK_IDS);
          }
        });
    rest.others.removeAll(ids);
    return rest;
  }

  public boolean contains(long id) {
    return wholeBlocks.contains(Ids.block(id)) || others.contains(id);
  }

  /** A new set of those of {@code ids} that it has. */
  public IdSet among(IdSet ids) {
    IdSet found = ids.and(others);
    ids.forEachBlock(
        id -> {
          if (wholeBlocks.contains(Ids.block(id))) {
            found.addAll(ids.slice(id, Integer.MAX_VALUE, 1));
          }
        });
    return found;
  }

  public long size() {
    return wholeBlocks.size() * BLOCK_IDS + others.size();
  }

  /** The highest id, or -1. */
  public long last() {
    return Math.max(others.last(), (wholeBlocks.last() + 1) * BLOCK_IDS - 1);
  }

  /** About how much of the heap it takes. */
  public long bytes() {
    return wholeBlocks.bytes() + others.bytes();
  }

  /** Hands over all ids, ascending. Every batch but the last has exactly so many. */
  public void forEachBatch(int count, Consumer<IdSet> receiver) {
    IdSet pending = new IdSet();
    for (long from = 0; from >= 0; ) {
      IdSet some = others.slice(from, Integer.MAX_VALUE, BLOCKS_A_STEP);
      long through = some.isEmpty() ? Long.MAX_VALUE : Ids.block(some.last());
      long block = wholeBlocks.next(Ids.block(from));
      for (int i = 0; i < BLOCKS_A_STEP && block >= 0 && block <= through; i++) {
        some.addRun(block << Ids.BLOCK_BITS, BLOCK_IDS);
        block = wholeBlocks.next(block + 1);
      }
      some = some.slice(from, Integer.MAX_VALUE, BLOCKS_A_STEP);
      from = some.isEmpty() ? -1 : Ids.nextBlock(some.last());
      pending.addAll(some);
      while (pending.size() >= (from < 0 ? 1 : count)) {
        receiver.accept(pending.take(count));
      }
    }
  }

  private boolean isWholeAmongOthers(long block) {
    int words = BLOCK_IDS / Long.SIZE;
    // Runs arrive ascending, so the last word is the last to fill.
    for (int i = words - 1; i >= 0; i--) {
      if (others.maskOf(block * words + i) != -1) {
        return false;
      }
    }
    return true;
  }

  private static IdSet idsOf(IdSet blocks) {
    IdSet ids = new IdSet();
    blocks.forEach(block -> ids.addRun(block << Ids.BLOCK_BITS, BLOCK_IDS));
    return ids;
  }
}
