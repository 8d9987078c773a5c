package winnow.world;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.NotInMemory;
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
  public boolean isCold() {
    return handle.isCold();
  }

  @Override
  public KeyValueReader inMemory() {
    return new KeyValueReader() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        if (Treap.get(table.rows(), key) != null && !handle.isInMemory(key)) {
          throw new NotInMemory(key);
        }
        return OpenTable.this.get(key);
      }

      @Override
      public Scan scan(byte[] from, byte[] to) {
        return new Cursor(OpenTable.this, table.rows(), from.clone(), to.clone(), false);
      }
    };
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
    changes.forEach(change -> handle.noteWritten(change.key()));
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
      source.handle.noteSeek();
      if (value == null) {
        // A filter in memory says so.
        return null;
      }
      source.handle.noteRead(key);
      return value.clone();
    }

    @Override
    public Scan scan(byte[] from, byte[] to) {
      source.handle.noteSeek();
      return new Cursor(source, rows(), from.clone(), to.clone(), true);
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
    private final boolean mayWait;
    private long rowsPassed;
    private @Nullable Treap row;
    private boolean closed;

    Cursor(OpenTable source, @Nullable Treap rows, byte[] from, byte[] to, boolean mayWait) {
      this.mayWait = mayWait;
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
      if (!mayWait && !source.handle.isInMemory(next.key())) {
        throw new NotInMemory(from, to, rowsPassed);
      }
      source.handle.noteRead(next.key());
      rowsPassed++;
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
