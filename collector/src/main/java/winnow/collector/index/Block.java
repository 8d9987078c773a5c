package winnow.collector.index;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.block.BlockStore;
import winnow.collector.index.block.PackedRows;

/** A block of rows, open for reading and changing. */
final class Block {
  private static final int OWN_BYTES = 768;

  private final BlockStore store;
  private final long boundBefore;
  private final long bound;
  private final PackedRows base;
  private PackedRows delta;
  private boolean deltaIsStored;
  private ChangedRows changed = new ChangedRows();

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
    return changed.count();
  }

  /** About how much memory it takes. */
  int weight() {
    return base.bytes().length + weightWithoutBase();
  }

  /** It also measures the work of a save, unless that rewrites the base. */
  int weightWithoutBase() {
    return OWN_BYTES + delta.bytes().length + changed.bytes();
  }

  @Nullable Row row(long id) {
    int at = changed.placeOf(id);
    if (at >= 0) {
      return changed.row(at);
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
    changed.forEachId(visitor);
  }

  /** Null removes the row. */
  void set(long id, @Nullable Row row) {
    changed.set(id, row);
  }

  /** Merges the changed rows into the delta. */
  void packChanges() {
    if (changed.count() > 0) {
      delta = PackedRows.changes(delta, changed.packed());
      changed = new ChangedRows();
    }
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
}
