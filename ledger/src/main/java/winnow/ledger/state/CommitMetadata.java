package winnow.ledger.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.model.codec.Codec;
import winnow.model.message.Api;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The metadata of the commits inside the window. Each that has any gets a row, which is saved with
 * the member's state, and is removed and erased once the floor has passed it.
 */
public final class CommitMetadata {
  private static final char ROWS = 'm';
  private static final byte[] SUMMARY_KEY = Keys.of('n');
  private static final Codec<Summary> SUMMARY = Codec.of(Summary.class);
  private static final byte[] NONE = {};

  /** Keeps a save short after a long hold. It is many seconds' worth of commits. */
  private static final int MOST_REMOVED = 65_536;

  /** {@code newest} is the TID of the last row that was written. */
  private record Summary(long newest, long removedThrough, long unerasedSinceMs) {}

  private final KeyValues table;
  private final RowErasure erasure;

  /** What is not yet known to be durable. */
  private final NavigableMap<Long, byte[]> unsaved = new TreeMap<>();

  private long unsavedBytes;
  private Summary saved;

  CommitMetadata(KeyValues table) {
    this.table = table;
    byte[] row = table.get(SUMMARY_KEY);
    saved =
        row == null
            ? new Summary(0, 0, RowErasure.NEVER)
            : SUMMARY.decodeVersioned(row, "the commits' metadata");
    erasure = new RowErasure(table);
    erasure.removedAt(saved.unerasedSinceMs());
  }

  /**
   * In a fiber: the metadata of the first of these commits, until it has {@link
   * Api#LISTED_METADATA_BYTES}. That of one which the floor has passed by the end may be missing.
   */
  public List<byte[]> of(long[] tids, Loop loop) {
    List<Optional<byte[]>> inMemory =
        Arrays.stream(tids).mapToObj(tid -> Optional.ofNullable(unsaved.get(tid))).toList();
    return loop.offload(
            () -> {
              List<byte[]> found = new ArrayList<>();
              for (int i = 0, bytes = 0;
                  i < tids.length && bytes < Api.LISTED_METADATA_BYTES;
                  i++) {
                byte[] key = Keys.of(ROWS, tids[i]);
                found.add(
                    inMemory
                        .get(i)
                        .orElseGet(() -> Objects.requireNonNullElse(table.get(key), NONE)));
                bytes += found.getLast().length;
              }
              return found;
            })
        .await();
  }

  /** What it holds in memory. */
  public long unsavedBytes() {
    return unsavedBytes;
  }

  long unerasedSinceMs() {
    return erasure.sinceMs();
  }

  void add(long tid, byte[] metadata) {
    if (metadata.length > 0) {
      unsaved.put(tid, metadata);
      unsavedBytes += metadata.length;
    }
  }

  /** In a fiber, before a save: the TIDs of the oldest rows that the floor has passed. */
  long[] findExpired(long floor, Loop loop) {
    long through = Math.min(floor, saved.newest());
    if (through <= saved.removedThrough()) {
      return new long[0];
    }
    byte[] from = Keys.of(ROWS, saved.removedThrough() + 1);
    return loop.offload(
            () -> {
              LongArrayList tids = new LongArrayList();
              try (KeyValueReader.Scan scan = table.scan(from, Keys.of(ROWS, through + 1))) {
                while (tids.size() < MOST_REMOVED && scan.next()) {
                  tids.add(Keys.number(scan.key(), 0));
                }
              }
              return tids.toLongArray();
            })
        .await();
  }

  /** Hands over the changes to the rows. {@link #madeDurable} must follow their write. */
  void save(long[] expired, long clockMs, Consumer<KeyValues.Change> rows) {
    long removedThrough = saved.removedThrough();
    for (long tid : expired) {
      rows.accept(new KeyValues.Change(Keys.of(ROWS, tid), null));
      erasure.removedAt(clockMs);
      removedThrough = tid;
    }
    unsaved.forEach((tid, bytes) -> rows.accept(new KeyValues.Change(Keys.of(ROWS, tid), bytes)));
    long newest = unsaved.isEmpty() ? saved.newest() : unsaved.lastKey();
    Summary next = new Summary(newest, removedThrough, erasure.sinceMs());
    if (!next.equals(saved)) {
      rows.accept(new KeyValues.Change(SUMMARY_KEY, SUMMARY.encodeVersioned(next)));
      saved = next;
    }
  }

  void madeDurable() {
    Collection<byte[]> durable = unsaved.headMap(saved.newest(), true).values();
    durable.forEach(bytes -> unsavedBytes -= bytes.length);
    durable.clear();
  }

  /**
   * See {@link RowErasure#runIfDue}. The rows inside the window, perhaps of days, stay as they are.
   */
  void erase(Loop loop, long clockMs) {
    erasure.runIfDue(loop, clockMs, Keys.of(ROWS), Keys.of(ROWS, saved.removedThrough() + 1));
  }
}
