package winnow.collector.index.block;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.replica.RowForm;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;

/**
 * Each copy of an index cuts its blocks, and folds in their deltas, at moments of its own. So a
 * block is sent with its delta folded in, and the receiver packs its own rows of the same ids to
 * see whether it has that block.
 */
public final class BlockForm implements RowForm {
  private static final int USUAL_BYTES = 4_096;

  /** After a large sweep, one of the peer's blocks may span millions of this copy's rows. */
  private static final int MOST_BYTES = 1 << 20;

  @Override
  public List<RowPage.Row> toSend(KeyValueReader table, List<RowPage.Row> stored) {
    return stored.stream()
        .filter(row -> row.key()[0] != BlockStore.DELTA)
        .map(
            row ->
                isBlock(row.key())
                    ? new RowPage.Row(
                        row.key(), BlockStore.withDelta(table, row.key(), row.value()).bytes())
                    : row)
        .toList();
  }

  @Override
  public byte @Nullable [] guess(KeyValueReader table, byte[] previous, byte[] key) {
    if (!isBlock(key)) {
      return table.get(key);
    }
    long first = isBlock(previous) ? Keys.number(previous, 0) + 1 : 0;
    long last = Keys.number(key, 0);
    RowPacker packed = new RowPacker(USUAL_BYTES);
    BlockStore.scan(
        table,
        first,
        rows -> {
          boolean more = rows.first();
          for (; more && rows.id() <= last; more = rows.next()) {
            if (rows.id() >= first) {
              rows.copyTo(packed);
            }
          }
          return !more && packed.size() < MOST_BYTES;
        });
    return packed.toBytes();
  }

  private static boolean isBlock(byte[] key) {
    return key[0] == BlockStore.BASE;
  }
}
