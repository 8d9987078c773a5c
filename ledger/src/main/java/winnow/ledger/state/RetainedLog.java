package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Since;
import winnow.model.log.Batch;
import winnow.model.log.LedgerRecord;
import winnow.replica.stream.History;
import winnow.runtime.Consensus;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;

/**
 * Finds old batches by TID: in the consensus log, or below its start in the archive.
 *
 * <p>The archive holds what was cut from the log while the index still needed it, without bodies,
 * and what came with a peer's state and the stores still needed, whole. Reading is thread-safe.
 */
final class RetainedLog implements History {
  static final int PAGE_BYTES = 4 << 20;

  private static final char ARCHIVE = 'a';
  private static final int BYTES_BETWEEN_MARKS = 256 << 10;
  private static final Codec<Page> PAGE = Codec.of(Page.class);

  /** The entries after {@code tid} start at or after {@code index} of the consensus log. */
  record Mark(long tid, long index) {}

  /**
   * No page of the archive above {@code bodiesThrough} has bodies.
   *
   * @param bodiesCounted false if pages of schema 1, which kept no such figure, may have them too
   */
  record Saved(
      List<Mark> marks,
      long archivedAfter,
      @Since(2) long bodiesThrough,
      @Since(4) boolean bodiesCounted) {
    Saved(List<Mark> marks, long archivedAfter, long bodiesThrough) {
      this(marks, archivedAfter, bodiesThrough, true);
    }
  }

  /** A row of the archive, whose key is its last TID. */
  record Page(boolean bodies, List<Batch> batches) {
    static Page withoutBodies(List<Batch> batches) {
      return new Page(false, batches.stream().map(Batch::withoutBodies).toList());
    }

    long last() {
      return batches.getLast().last();
    }

    KeyValues.Change toRow() {
      return new KeyValues.Change(Keys.of(ARCHIVE, last()), PAGE.encodeVersioned(this));
    }

    /** A page of schema version 1 has no version, and opens with the 0 or 1 of its flag. */
    static Page decode(byte[] row) {
      return row[0] < 2
          ? PAGE.read(new Decoder(row, 1))
          : PAGE.decodeVersioned(row, "the log's archive");
    }
  }

  private final Consensus consensus;
  private final KeyValues table;
  private final PartRows parts;
  private final ConcurrentSkipListMap<Long, Mark> marks = new ConcurrentSkipListMap<>();
  private volatile Mark end;
  private volatile long archivedAfter;
  private volatile long bodiesThrough;
  private long unmarkedBytes;

  RetainedLog(Consensus consensus, KeyValues table, PartRows parts, Saved saved) {
    this.parts = parts;
    this.consensus = consensus;
    this.table = table;
    saved.marks().forEach(mark -> marks.put(mark.tid(), mark));
    end = saved.marks().getLast();
    archivedAfter = saved.archivedAfter();
    // The archive ends where the log begins.
    bodiesThrough = Math.max(saved.bodiesThrough(), saved.bodiesCounted() ? 0 : marks.firstKey());
  }

  void applied(long tid, long index, int bytes) {
    end = new Mark(tid, index + 1);
    unmarkedBytes += bytes;
    if (unmarkedBytes >= BYTES_BETWEEN_MARKS) {
      markEnd();
    }
  }

  boolean hasArchivedBodies() {
    return bodiesThrough > 0;
  }

  Saved save() {
    markEnd();
    return new Saved(List.copyOf(marks.values()), archivedAfter, bodiesThrough);
  }

  /** Blocks. Stops using the log below the cut, archiving first whatever the index still needs. */
  void cut(LedgerRecord.Cut cut) {
    Long start = marks.floorKey(cut.stores());
    if (start != null) {
      archive(Math.max(cut.index(), marks.firstKey()), start);
      marks.headMap(start).clear();
    }
    if (cut.index() > archivedAfter) {
      dropArchiveThrough(cut.index());
    }
    if (bodiesThrough > 0 && cut.stores() >= bodiesThrough) {
      dropBodies();
    }
  }

  @Override
  public @Nullable List<Batch> after(long tid, boolean bodies, int maxBytes) {
    List<Batch> logged = fromLog(tid, Long.MAX_VALUE, bodies, maxBytes);
    return logged != null ? logged : fromArchive(tid, bodies);
  }

  private void markEnd() {
    Mark mark = end;
    marks.put(mark.tid(), mark);
    unmarkedBytes = 0;
  }

  private void archive(long after, long through) {
    while (after < through) {
      List<Batch> batches = fromLog(after, through, false, PAGE_BYTES);
      if (batches == null || batches.isEmpty()) {
        return; // This member has lost that part. Readers will see the gap, and ask another.
      }
      Page page = Page.withoutBodies(batches);
      table.write(List.of(page.toRow()));
      after = page.last();
    }
  }

  /** The stores have what came with a peer's state, so it must not outlive their copies. */
  private void dropBodies() {
    byte[] from = Keys.of(ARCHIVE);
    byte[] to = Keys.of(ARCHIVE, bodiesThrough + 1);
    try (KeyValueReader.Scan scan = table.scan(from, to)) {
      while (scan.next()) {
        Page page = Page.decode(scan.value());
        if (page.bodies()) {
          table.write(List.of(Page.withoutBodies(page.batches()).toRow()));
        }
      }
    }
    table.compact(from, to);
    bodiesThrough = 0;
  }

  private void dropArchiveThrough(long tid) {
    byte[] from = Keys.of(ARCHIVE, archivedAfter);
    byte[] to = Keys.of(ARCHIVE, tid + 1);
    List<KeyValues.Change> removals = new ArrayList<>();
    try (KeyValueReader.Scan scan = table.scan(from, to)) {
      while (scan.next()) {
        removals.add(new KeyValues.Change(scan.key(), null));
      }
    }
    if (!removals.isEmpty()) {
      table.write(removals);
      table.compact(from, to);
    }
    archivedAfter = tid;
  }

  private @Nullable List<Batch> fromLog(long after, long through, boolean bodies, int maxBytes) {
    Mark last = end;
    if (after >= last.tid()) {
      return List.of();
    }
    Map.Entry<Long, Mark> from = marks.floorEntry(after);
    if (from == null) {
      return null;
    }
    PartExpansion stretch = new PartExpansion(parts, after, bodies, maxBytes);
    try {
      for (long index = from.getValue().index();
          index < last.index() && !stretch.isFull();
          index++) {
        byte[] entry = consensus.read(index);
        if (entry == null) {
          continue;
        }
        Batch batch = Batch.decode(entry);
        if (batch.previous() >= through) {
          break;
        }
        stretch.add(batch, entry.length);
      }
    } catch (Unavailable e) {
      return null;
    }
    return stretch.batches();
  }

  private @Nullable List<Batch> fromArchive(long after, boolean bodies) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(ARCHIVE, after + 1), Keys.after(ARCHIVE))) {
      if (!scan.next()) {
        return null;
      }
      Page page = Page.decode(scan.value());
      List<Batch> batches = page.batches().stream().filter(batch -> batch.last() > after).toList();
      return batches.getFirst().previous() <= after && (page.bodies() || !bodies) ? batches : null;
    }
  }
}
