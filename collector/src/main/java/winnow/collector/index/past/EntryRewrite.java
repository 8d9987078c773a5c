package winnow.collector.index.past;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.past.Entries.End;
import winnow.collector.index.past.Entries.Entry;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * Merges changes, which come in the order of their ends, into the chunks of {@link Entries}. Each
 * chunk that they touch is read once and written once.
 */
final class EntryRewrite implements AutoCloseable {
  /** Gives a reference's new entry, or null if it needs none. */
  interface Rule {
    @Nullable Entry apply(End end, @Nullable Entry old, long tid, boolean added);
  }

  /** A seek costs about as much as passing so many chunks. */
  private static final int CHUNKS_AS_A_SEEK = 16;

  private final Rows stored;
  private final int chunkEntries;
  private final Rule rule;

  /** The rows may not change while the scan is open. */
  private final List<KeyValues.Change> writes = new ArrayList<>();

  private KeyValueReader.@Nullable Scan scan;

  /** How many chunks it passes before it seeks. That falls while the changes lie far apart. */
  private int patience = CHUNKS_AS_A_SEEK;

  /** Of the chunk at hand. It is null before the first. */
  private @Nullable End bound;

  private List<Entry> old = List.of();
  private int taken;
  private final List<Entry> merged = new ArrayList<>();

  EntryRewrite(Rows stored, int chunkEntries, Rule rule) {
    this.stored = stored;
    this.chunkEntries = chunkEntries;
    this.rule = rule;
  }

  /** Changes of one end come oldest first. */
  void edit(End end, long tid, boolean added) {
    if (bound == null || end.compareTo(bound) > 0) {
      endChunk();
      beginChunk(end);
    }
    while (taken < old.size() && old.get(taken).end().compareTo(end) <= 0) {
      merged.add(old.get(taken++));
    }
    boolean exists = !merged.isEmpty() && merged.getLast().end().compareTo(end) == 0;
    Entry entry = rule.apply(end, exists ? merged.removeLast() : null, tid, added);
    if (merged.size() >= 2 * chunkEntries) {
      List<Entry> full = merged.subList(0, chunkEntries);
      write(full.getLast().end(), full);
      full.clear();
    }
    if (entry != null) {
      merged.add(entry);
    }
  }

  /** What has to be stored once it is closed. */
  List<KeyValues.Change> finish() {
    endChunk();
    return writes;
  }

  @Override
  public void close() {
    if (scan != null) {
      scan.close();
    }
  }

  private void beginChunk(End end) {
    KeyValueReader.Scan found = scanTo(end);
    bound = found == null ? End.HIGHEST : End.of(found.key());
    old = found == null ? List.of() : Entries.decode(found.value());
    taken = 0;
  }

  /** The scan, at the chunk that covers the end. It is null if the end is above all chunks. */
  private KeyValueReader.@Nullable Scan scanTo(End end) {
    for (int passed = 0; scan != null && passed < patience; passed++) {
      if (!scan.next()) {
        return null;
      }
      if (End.of(scan.key()).compareTo(end) >= 0) {
        patience = Math.min(CHUNKS_AS_A_SEEK, 2 * patience);
        return scan;
      }
    }
    close();
    patience = Math.max(CHUNKS_AS_A_SEEK / 4, patience - 1);
    scan = stored.scan(end.key(), Keys.after(Entries.KIND));
    return scan.next() ? scan : null;
  }

  private void endChunk() {
    if (bound == null) {
      return;
    }
    merged.addAll(old.subList(taken, old.size()));
    if (merged.isEmpty() && !old.isEmpty()) {
      writes.add(new KeyValues.Change(bound.key(), null));
    }
    int pieces = Math.ceilDiv(merged.size(), chunkEntries);
    for (int i = 1; i <= pieces; i++) {
      var piece = merged.subList((i - 1) * merged.size() / pieces, i * merged.size() / pieces);
      write(i == pieces ? bound : piece.getLast().end(), piece);
    }
    merged.clear();
  }

  private void write(End key, List<Entry> entries) {
    writes.add(new KeyValues.Change(key.key(), Entries.encode(entries)));
  }
}
