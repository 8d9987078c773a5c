package winnow.replica.partition.generation;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;

/**
 * The table of a generation that is catching up in place. Each write also saves what its rows were
 * at first, so the copy as it was can still be read, or be brought back. That ends in the write
 * that makes the generation whole again. All methods block.
 */
public final class RevertibleTable implements KeyValues {
  /** By key: one byte and then the row's first value, or nothing if there was no such row. */
  private static final char EARLIER = '<';

  private static final byte[] STAGE = Keys.of(';');
  private static final byte[] UNDER_WAY = {1};
  private static final byte[] FINISHED = {0};
  private static final int PAGE_BYTES = 1 << 20;

  private final KeyValues table;
  private volatile boolean finished;

  /** The table must be {@link #isUnderWay under way}. */
  RevertibleTable(KeyValues table) {
    this.table = table;
  }

  public static RevertibleTable begin(KeyValues table) {
    dropEarlierRows(table);
    table.write(List.of(new Change(STAGE, UNDER_WAY)));
    return new RevertibleTable(table);
  }

  static boolean isUnderWay(KeyValueReader table) {
    return Arrays.equals(table.get(STAGE), UNDER_WAY);
  }

  /** Whether it has caught up, and still has its earlier rows. */
  public static boolean isFinished(KeyValueReader table) {
    return Arrays.equals(table.get(STAGE), FINISHED);
  }

  /** Brings back the rows as they were. After a crash it can be done again. */
  static void revert(KeyValues table) {
    table.write(List.of(BackfillingGeneration.unmark()));
    table.forbidGoingBack();
    end(table, true);
  }

  /** Frees the space of the earlier rows, if the generation has caught up. */
  public static void dropEarlierRows(KeyValues table) {
    if (isFinished(table)) {
      end(table, false);
    }
  }

  /** After this change, nothing brings back the earlier rows. */
  static Change finish() {
    return new Change(STAGE, FINISHED);
  }

  private static void end(KeyValues table, boolean restore) {
    byte[] from = Keys.of(EARLIER);
    do {
      RowPage page = RowPage.read(table, from, Keys.after(EARLIER), PAGE_BYTES);
      List<Change> changes = new ArrayList<>();
      for (RowPage.Row row : page.rows()) {
        changes.add(new Change(row.key(), null));
        if (restore) {
          changes.add(restoring(row.key(), row.value()));
        }
      }
      from = page.next();
      if (from.length == 0) {
        changes.add(new Change(STAGE, null));
      }
      table.write(changes);
    } while (from.length > 0);
  }

  static byte[] earlierKey(byte[] key) {
    return Bytes.concat(Keys.of(EARLIER), key);
  }

  /** The change that puts back a row of {@link #earlierKey}. */
  static Change restoring(byte[] earlierKey, byte[] saved) {
    return new Change(
        Arrays.copyOfRange(earlierKey, 1, earlierKey.length),
        saved.length == 0 ? null : Arrays.copyOfRange(saved, 1, saved.length));
  }

  @Override
  public void write(List<Change> changes) {
    if (finished) {
      table.write(changes);
      return;
    }
    boolean finishes = changes.stream().anyMatch(BackfillingGeneration::unmarks);
    List<Change> all = new ArrayList<>(changes);
    all.addAll(finishes ? List.of(finish()) : keepEarlier(changes));
    table.write(all);
    finished = finishes;
  }

  /**
   * Saves the rows' first values a page at a time, and returns the last page unwritten. Deleting a
   * row takes a few bytes, while its first value may have megabytes. A value that is saved ahead of
   * its change is still the row's own, so a crash in between does no harm.
   */
  private List<Change> keepEarlier(List<Change> changes) {
    List<Change> page = new ArrayList<>();
    long bytes = 0;
    for (Change change : changes) {
      if (bytes >= PAGE_BYTES) {
        table.write(page);
        page = new ArrayList<>();
        bytes = 0;
      }
      byte[] earlierKey = earlierKey(change.key());
      if (table.get(earlierKey) == null) {
        byte[] value = table.get(change.key());
        byte[] saved = value == null ? new byte[0] : Bytes.concat(new byte[1], value);
        page.add(new Change(earlierKey, saved));
        bytes += saved.length;
      }
    }
    return page;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return table.get(key);
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    return table.scan(from, to);
  }

  @Override
  public boolean isCold() {
    return table.isCold();
  }

  @Override
  public KeyValueReader inMemory() {
    return table.inMemory();
  }

  @Override
  public void forbidGoingBack() {
    table.forbidGoingBack();
  }

  @Override
  public KeyValues.Snapshot snapshot() {
    return table.snapshot();
  }

  @Override
  public void compact(byte[] from, byte[] to) {
    table.compact(from, to);
  }

  @Override
  public void close() {
    table.close();
  }
}
