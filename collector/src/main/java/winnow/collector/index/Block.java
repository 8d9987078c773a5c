package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.block.BlockStore;
import winnow.collector.index.block.PackedRows;
import winnow.collector.index.block.RowPacker;

/**
 * A block of rows, open for reading and changing. A changed row stays decoded until the block is
 * saved, so a row that every commit touches is encoded once for each save.
 */
final class Block {
  private static final int OWN_BYTES = 768;
  private static final int ROW_BYTES = 208;
  private static final int REMOVAL_BYTES = 16;

  private final BlockStore store;
  private final long boundBefore;
  private final long bound;
  private final PackedRows base;
  private PackedRows delta;
  private boolean deltaIsStored;

  /** Ascending. A null row is removed. */
  private final LongArrayList changedIds = new LongArrayList();

  private final List<@Nullable Row> changedRows = new ArrayList<>();
  private int changedBytes;

  Block(BlockStore store, BlockStore.Stored stored) {
    bound = stored.bound();
    boundBefore = store.boundBefore(bound);
    base = stored.base();
    delta = stored.delta();
    deltaIsStored = delta.count() > 0;
    this.store = store;
  }

  /** The row at which the packed rows stand, or null if it is removed. */
  static @Nullable Row current(PackedRows rows) {
    return rows.isRemoved() ? null : Row.decode(rows.id(), rows.used(), rows.body());
  }

  long bound() {
    return bound;
  }

  long boundBefore() {
    return boundBefore;
  }

  boolean covers(long id) {
    return id > boundBefore && id <= bound;
  }

  /** How many rows it had when it was last written whole. */
  int storedRows() {
    return base.count();
  }

  int changes() {
    return changedIds.size();
  }

  /** About how much memory it takes. */
  int weight() {
    return OWN_BYTES + base.bytes().length + delta.bytes().length + changedBytes;
  }

  @Nullable Row row(long id) {
    int at = changeOf(id);
    if (at >= 0) {
      return changedRows.get(at);
    }
    if (delta.seek(id)) {
      return current(delta);
    }
    return base.seek(id) ? current(base) : null;
  }

  /** In no order. It includes removed rows, and may name an id more than once. */
  void forEachId(LongConsumer visitor) {
    for (PackedRows rows : List.of(base, delta)) {
      for (boolean more = rows.first(); more; more = rows.next()) {
        visitor.accept(rows.id());
      }
    }
    changedIds.forEach(visitor);
  }

  /** Null removes the row. */
  void set(long id, @Nullable Row row) {
    int at = changeOf(id);
    changedBytes += weight(row);
    if (at >= 0) {
      changedBytes -= weight(changedRows.set(at, row));
    } else {
      changedIds.add(-at - 1, id);
      changedRows.add(-at - 1, row);
    }
  }

  /** Merges the changed rows into the delta. */
  void packChanges() {
    RowPacker changes = new RowPacker(changedBytes / 8);
    for (int i = 0; i < changedIds.size(); i++) {
      Row row = changedRows.get(i);
      if (row == null) {
        changes.addRemoved(changedIds.getLong(i));
      } else {
        changes.add(row.id(), row.used(), row.encode());
      }
    }
    delta = PackedRows.changes(delta, new PackedRows(changes.toBytes()));
    changedIds.clear();
    changedRows.clear();
    changedBytes = 0;
  }

  void storeDelta() {
    store.putDelta(bound, delta);
    deltaIsStored = true;
  }

  /** Whether the packed changes come to one part in so many of the base. */
  boolean hasChangedBy(int parts) {
    return (long) delta.count() * parts >= base.count()
        || (long) delta.bytes().length * parts >= base.bytes().length;
  }

  /** Gives up all its rows for a new base. It must not be used again. */
  PackedRows takeRows() {
    packChanges();
    if (deltaIsStored) {
      store.removeDelta(bound);
    }
    return delta.count() == 0 ? base : PackedRows.present(base, delta);
  }

  private int changeOf(long id) {
    int count = changedIds.size();
    return count == 0 || id > changedIds.getLong(count - 1)
        ? -count - 1
        : Arrays.binarySearch(changedIds.elements(), 0, count, id);
  }

  private static int weight(@Nullable Row row) {
    return row == null
        ? REMOVAL_BYTES
        : ROW_BYTES
            + Long.BYTES * (row.referents().inline().length + row.referrers().inline().length);
  }
}
