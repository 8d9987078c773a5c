package winnow.ledger.feed;

import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The TIDs of the log's records that are not commits. An export or a hold has such a TID, and only
 * this list tells it from one that another cluster gave.
 */
final class OtherTids {
  private static final char TIDS = 't';
  private static final byte[] START_KEY = Keys.of('u');
  private static final Codec<Stretch> STRETCH = Codec.of(Stretch.class);
  private static final Codec<Start> START = Codec.of(Start.class);

  /** Those of one save, under the last of them. */
  record Stretch(IdSet tids) {}

  /** An earlier release applied the log through this position, and listed nothing. */
  record Start(long position) {}

  private final KeyValueReader table;
  private final ExpiringRows expiring;
  private final Start start;
  private boolean startIsSaved;
  private IdSet unsaved = new IdSet();

  /** Those of the last save, which may not be durable yet. */
  private IdSet saving = new IdSet();

  /** {@code position} is that of the state which is saved in the table. */
  OtherTids(KeyValueReader table, long position) {
    this.table = table;
    expiring = new ExpiringRows(table, TIDS);
    byte[] row = table.get(START_KEY);
    startIsSaved = row != null;
    start = row == null ? new Start(position) : START.decodeVersioned(row, "the change feed");
  }

  void add(long tid) {
    unsaved.add(tid);
  }

  /** In a fiber. Any TID from before the list began counts. */
  boolean has(long tid, Loop loop) {
    return tid <= start.position()
        || unsaved.contains(tid)
        || saving.contains(tid)
        || loop.offload(() -> isSaved(tid)).await();
  }

  /** Hands over the rows of the next save. The one before it must be durable. */
  void save(Consumer<KeyValues.Change> rows) {
    if (!startIsSaved) {
      rows.accept(new KeyValues.Change(START_KEY, START.encodeVersioned(start)));
      startIsSaved = true;
    }
    saving = unsaved;
    unsaved = new IdSet();
    if (!saving.isEmpty()) {
      byte[] row = STRETCH.encodeVersioned(new Stretch(saving));
      rows.accept(new KeyValues.Change(Keys.of(TIDS, saving.last()), row));
    }
  }

  /** Blocks. The TID itself stays, since the feed still goes on from it. */
  void dropBefore(long tid, Consumer<KeyValues.Change> rows) {
    expiring.dropThrough(tid - 1, rows);
  }

  private boolean isSaved(long tid) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(TIDS, tid), Keys.after(TIDS))) {
      return scan.next()
          && STRETCH.decodeVersioned(scan.value(), "the change feed").tids().contains(tid);
    }
  }
}
