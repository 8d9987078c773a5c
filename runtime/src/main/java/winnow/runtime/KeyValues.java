package winnow.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A durable sorted table. Keys are not empty, and do not start with 0xFF. */
public interface KeyValues extends KeyValueReader, AutoCloseable {
  /** One row's new value; null removes the row. */
  record Change(byte[] key, byte @Nullable [] value) {}

  /** The table as it was at one moment. It does not survive a restart. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    @Override
    void close();
  }

  /** Applies the changes in order, all or none, and returns once they are fsynced. Blocks. */
  void write(List<Change> changes);

  /**
   * Makes sure that the table never opens without the writes so far: if it loses them, it is
   * damaged. Call it before destroying what an earlier state needs. It blocks.
   */
  default void forbidGoingBack() {}

  /** Whether reads have lately waited for the disk, so that it pays to make them off the loop. */
  boolean isCold();

  /**
   * The same rows, for a reader that must not wait. While the table is cold, a read throws {@link
   * NotInMemory} unless the table's own cache can answer it.
   */
  KeyValueReader inMemory();

  Snapshot snapshot();

  /** Gives back the space of removed and replaced rows in a range. Blocks, perhaps for long. */
  void compact(byte[] from, byte[] to);

  /** Also closes its scans and snapshots. Later use of any of them throws {@link Unavailable}. */
  @Override
  void close();
}
