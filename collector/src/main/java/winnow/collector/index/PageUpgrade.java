package winnow.collector.index;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.block.BlockStore;
import winnow.collector.index.block.RowPacker;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * Turns the rows of format 2 into blocks, in place. Each write replaces the lowest pages that are
 * left, so after a crash it goes on where it was.
 *
 * <p>A page of format 2 has the rows of 32 consecutive ids: a base TID, and then for each id its
 * row's length and bytes. An absent row has length 0. A row is as it is now, but with its TID of
 * use, less the base, after its size.
 */
public final class PageUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(PageUpgrade.class);
  private static final char PAGE = 'p';
  private static final int PAGE_ID_BITS = 5;

  private PageUpgrade() {}

  /** Blocks until the table is of the present format. */
  public static void run(KeyValues table, CollectorTuning limits) {
    IndexHeader.raiseFormat(table);
    byte[] from = Keys.of(PAGE);
    for (List<KeyValues.Change> changes = convertSome(table, from, limits.storage());
        !changes.isEmpty();
        changes = convertSome(table, from, limits.storage())) {
      if (from.length == 1) {
        LOG.info("An index partition of release 0.1.0 is being converted, and serves after that");
      }
      table.write(changes);
      from = changes.getLast().key();
    }
    if (from.length > 1) {
      table.compact(Keys.of(PAGE), Keys.after(PAGE));
    }
  }

  /** New blocks, and then the removal of their pages in ascending order. */
  private static List<KeyValues.Change> convertSome(
      KeyValues table, byte[] from, CollectorTuning.Storage limits) {
    List<KeyValues.Change> blocks = new ArrayList<>();
    List<KeyValues.Change> removals = new ArrayList<>();
    try (KeyValueReader.Scan scan = table.scan(from, Keys.after(PAGE))) {
      boolean more = scan.next();
      for (int rows = 0; more && rows < limits.buildStepLinks(); ) {
        RowPacker block = new RowPacker(0);
        long lastId;
        do {
          lastId = addPage(Keys.number(scan.key(), 0), scan.value(), block);
          removals.add(new KeyValues.Change(scan.key(), null));
          more = scan.next();
        } while (more && block.count() + (1 << PAGE_ID_BITS) <= limits.blockRows());
        blocks.addAll(BlockStore.creation(more ? lastId : BlockStore.LAST, block.toBytes()));
        rows += block.count();
      }
    }
    blocks.addAll(removals);
    return blocks;
  }

  /** Returns the page's last id. */
  private static long addPage(long number, byte[] page, RowPacker block) {
    long baseTid = ByteBuffer.wrap(page).getLong();
    Decoder in = new Decoder(page);
    in.skip(Long.BYTES);
    long id = (number << PAGE_ID_BITS) - 1;
    for (int slot = 0; slot < 1 << PAGE_ID_BITS; slot++) {
      id++;
      byte[] row = in.bytes();
      if (row.length > 0) {
        Decoder fields = new Decoder(row);
        Encoder body = new Encoder(row.length).number(fields.number());
        long used = baseTid + fields.signed();
        body.raw(row, row.length - fields.remaining(), fields.remaining());
        block.add(id, used, body.toArray());
      }
    }
    return id;
  }
}
