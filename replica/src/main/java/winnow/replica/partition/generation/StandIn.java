package winnow.replica.partition.generation;

import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * The mark of a generation that began empty, and has yet to catch up with the log. It was made
 * because no other would open, so it must not hide one that opens later.
 */
public final class StandIn {
  private static final byte[] KEY = Keys.of('N');

  private StandIn() {}

  public static KeyValues.Change mark() {
    return new KeyValues.Change(KEY, new byte[] {1});
  }

  /** Earlier releases left no mark, and theirs are known only while they are still empty. */
  static boolean is(KeyValueReader table, AppliedPosition bookmark) {
    return bookmark.position() == 0 || table.get(KEY) != null;
  }

  public static void end(Rows rows) {
    if (rows.get(KEY) != null) {
      rows.delete(KEY);
    }
  }
}
