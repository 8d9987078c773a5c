package winnow.collector.index.block;

import winnow.replica.Rows;

/** Fills a partition that has no rows with full blocks. Rows must come in ascending order of id. */
public final class BlockWriter {
  private final BlockStore store;
  private RowPacker block = new RowPacker(0);
  private long last;

  public BlockWriter(Rows stored, int blockRows) {
    store = new BlockStore(stored, blockRows);
  }

  public void add(long id, long used, byte[] body) {
    if (store.isFull(block)) {
      store.splitOff(last, block);
      block = new RowPacker(block.size());
    }
    block.add(id, used, body);
    last = id;
  }

  /** Writes the last block. */
  public void finish() {
    store.putBase(BlockStore.LAST, new PackedRows(block.toBytes()));
  }
}
