package winnow.collector.index.block;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import winnow.model.codec.Encoder;

/** Writes what {@link PackedRows} reads. Rows must come in ascending order of id. */
public final class RowPacker {
  private final Encoder rows;
  private final LongArrayList firstIds = new LongArrayList();
  private final LongArrayList offsets = new LongArrayList();
  private int count;
  private long baseTid;
  private long lastId = -1;
  private long lastUsed;

  public RowPacker(int expectedBytes) {
    rows = new Encoder(expectedBytes);
  }

  public void add(long id, long used, byte[] body) {
    add(id, used, body, 0, body.length);
  }

  /** An empty body marks a removed row. */
  public void add(long id, long used, byte[] bytes, int from, int length) {
    if (id <= lastId) {
      throw new IllegalStateException("index row " + id + " is packed after row " + lastId);
    }
    if (count % PackedRows.GROUP_ROWS == 0) {
      baseTid = count == 0 ? used : baseTid;
      firstIds.add(id);
      offsets.add(rows.size());
      lastId = id - 1;
      lastUsed = baseTid;
    }
    long gap = id - lastId - 1;
    long change = length == 0 ? 0 : used - lastUsed;
    rows.number(
        (long) length << PackedRows.FLAG_BITS
            | (gap == 0 ? 0 : PackedRows.HAS_GAP)
            | (change == 0 ? 0 : PackedRows.HAS_USE));
    if (gap != 0) {
      rows.number(gap);
    }
    if (change != 0) {
      rows.signed(change);
    }
    rows.raw(bytes, from, length);
    lastId = id;
    lastUsed += change;
    count++;
  }

  public int count() {
    return count;
  }

  int size() {
    return rows.size();
  }

  public byte[] toBytes() {
    return new Encoder(rows.size() + 16 * (firstIds.size() + 2))
        .number(count)
        .number(baseTid)
        .numbers(firstIds.toLongArray(), 0)
        .numbers(offsets.toLongArray(), 0)
        .raw(rows.toArray(), 0, rows.size())
        .toArray();
  }
}
