package winnow.ledger.feed;

import java.util.function.Consumer;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/** Removes the oldest rows of one kind, whose keys are TIDs. */
public final class ExpiringRows {
  /** Keeps a save short after a long hold. */
  private static final int MOST_DROPPED = 4_096;

  private final KeyValueReader table;
  private final char kind;
  private long droppedThrough;

  public ExpiringRows(KeyValueReader table, char kind) {
    this.table = table;
    this.kind = kind;
  }

  /** Blocks. Hands over the removal of rows at or before the TID. */
  public void dropThrough(long tid, Consumer<KeyValues.Change> rows) {
    if (tid <= droppedThrough) {
      return;
    }
    try (KeyValueReader.Scan scan =
        table.scan(Keys.of(kind, droppedThrough + 1), Keys.of(kind, tid + 1))) {
      for (int dropped = 0; dropped < MOST_DROPPED && scan.next(); dropped++) {
        rows.accept(new KeyValues.Change(scan.key(), null));
        droppedThrough = Keys.number(scan.key(), 0);
      }
    }
  }
}
