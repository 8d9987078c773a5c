package winnow.world;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.runtime.KeyValues;
import winnow.runtime.Unavailable;

/** A program's use of a table. */
record OpenTable(StoredTable table, Handle handle) implements KeyValues {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return snapshot().get(key);
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    return snapshot().scan(from, to);
  }

  @Override
  public void write(List<Change> changes) {
    check();
    long bytes = 0;
    for (Change change : changes) {
      bytes += change.key().length + (change.value() == null ? 0 : change.value().length);
    }
    handle.step(bytes);
    changes.forEach(table::apply);
  }

  @Override
  public Snapshot snapshot() {
    check();
    return new Frozen(this, table.rows());
  }

  @Override
  public void compact(byte[] from, byte[] to) {
    check();
    handle.step(table.liveBytes(from, to));
    table.compact(from, to);
  }

  @Override
  public void close() {
    handle.close();
  }

  private void check() {
    handle.check();
    table.checkIntact(handle.path());
  }

  private static final class Frozen implements Snapshot {
    private final OpenTable source;
    private final @Nullable Treap rows;
    private boolean closed;

    Frozen(OpenTable source, @Nullable Treap rows) {
      this.source = source;
      this.rows = rows;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      byte[] value = Treap.get(rows(), key);
      source.table.checkRow(key);
      return value == null ? null : value.clone();
    }

    @Override
    public Scan scan(byte[] from, byte[] to) {
      return new Cursor(source, rows(), from.clone(), to.clone());
    }

    @Override
    public void close() {
      closed = true;
    }

    private @Nullable Treap rows() {
      source.check();
      if (closed) {
        throw new Unavailable("a snapshot of " + source.handle.path() + " is closed");
      }
      return rows;
    }
  }

  private static final class Cursor implements Scan {
    private final OpenTable source;
    private final @Nullable Treap rows;
    private final byte[] from;
    private final byte[] to;
    private @Nullable Treap row;
    private boolean closed;

    Cursor(OpenTable source, @Nullable Treap rows, byte[] from, byte[] to) {
      this.source = source;
      this.rows = rows;
      this.from = from;
      this.to = to;
    }

    @Override
    public boolean next() {
      source.check();
      if (closed) {
        throw new Unavailable("a scan of " + source.handle.path() + " is closed");
      }
      if (row == null && from.length > 0) {
        // A seek reads the block where such rows would be, even if there are none.
        source.table.checkRow(from);
      }
      Treap next = row == null ? Treap.seek(rows, from, true) : Treap.seek(rows, row.key(), false);
      if (next == null || Arrays.compareUnsigned(next.key(), to) >= 0) {
        return false;
      }
      source.table.checkRow(next.key());
      row = next;
      return true;
    }

    @Override
    public byte[] key() {
      return Objects.requireNonNull(row).key().clone();
    }

    @Override
    public byte[] value() {
      return Objects.requireNonNull(row).value().clone();
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
