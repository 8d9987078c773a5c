package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.ReferenceDiff;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * Sums up a run of commits that begins at the end of the {@link Epoch}. Each end of a reference
 * that they changed has one entry, unless the reference exists neither before the run nor after it.
 * So however long the run is, an object has no more entries than references then and now.
 *
 * <p>Entries lie in order, in chunks that may span objects. A chunk's key is an upper bound of its
 * entries, so one seek finds it, and a step writes each chunk once.
 */
public final class Entries {
  static final char KIND = 'a';

  /** The end of a span that lasts. */
  public static final long OPEN = Long.MAX_VALUE;

  private static final int CHUNKS_A_CLEARING = 1_024;
  private static final int WAS_THERE = 1;
  private static final int OF_REFERRERS = 2;
  private static final int HAS_ENDED = 4;
  private static final int HAS_BEGUN = 8;

  /** One end of a reference: {@code other} is a referrer or a referent of {@code owner}. */
  public record End(long owner, boolean ofReferrers, long other) implements Comparable<End> {
    private static final End LOWEST = new End(0, false, 0);
    static final End HIGHEST = new End(Long.MAX_VALUE, true, Long.MAX_VALUE);

    @Override
    public int compareTo(End that) {
      if (owner != that.owner) {
        return Long.compare(owner, that.owner);
      }
      return ofReferrers != that.ofReferrers
          ? Boolean.compare(ofReferrers, that.ofReferrers)
          : Long.compare(other, that.other);
    }

    byte[] key() {
      return Keys.of(KIND, owner, ofReferrers ? 1 : 0, other);
    }

    static End of(byte[] key) {
      return new End(Keys.number(key, 0), Keys.number(key, 1) == 1, Keys.number(key, 2));
    }
  }

  /**
   * The reference certainly existed at each TID from one until just before another.
   *
   * @param wasThere whether it existed before the run
   * @param from 0 if the span began before the run
   * @param until {@link #OPEN} exactly if it exists after the run
   */
  public record Entry(End end, boolean wasThere, long from, long until) {
    boolean differs() {
      return wasThere != (until == OPEN);
    }
  }

  private final Rows stored;
  private final int chunkEntries;
  private long writtenBytes;

  Entries(Rows stored, int chunkEntries) {
    this.stored = stored;
    this.chunkEntries = chunkEntries;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  /** Adds the pages that follow the run to its end. */
  void enter(List<Dates.Page> pages) {
    apply(pages, Entries::entered);
  }

  /** Takes the run's first pages out of it. */
  void retire(List<Dates.Page> pages) {
    apply(pages, Entries::retired);
  }

  private static @Nullable Entry entered(End end, @Nullable Entry old, long tid, boolean added) {
    if (added) {
      return new Entry(end, old != null, tid, OPEN);
    }
    if (old == null) {
      return new Entry(end, true, 0, tid);
    }
    return old.wasThere() ? new Entry(end, true, old.from(), tid) : null;
  }

  /** An added reference that has no entry is dropped later in the run, at some unknown TID. */
  private static @Nullable Entry retired(End end, @Nullable Entry old, long tid, boolean added) {
    if (old == null) {
      return added ? new Entry(end, true, 0, tid + 1) : null;
    }
    if (old.until() != OPEN) {
      return added ? old : null;
    }
    return old.from() == tid ? null : new Entry(end, added, old.from(), OPEN);
  }

  /** Up to so many entries of one object and direction, from one end on. */
  List<Entry> list(End from, int most) {
    End last = new End(from.owner(), from.ofReferrers(), Long.MAX_VALUE);
    List<Entry> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = scanFrom(from)) {
      for (boolean mayHaveMore = true; mayHaveMore && found.size() < most && scan.next(); ) {
        for (Entry entry : decode(scan.value())) {
          if (entry.end().compareTo(from) >= 0 && entry.end().compareTo(last) <= 0) {
            found.add(entry);
          }
        }
        mayHaveMore = End.of(scan.key()).compareTo(last) < 0;
      }
    }
    return found.size() > most ? found.subList(0, most) : found;
  }

  /** Deletes some chunks, and says whether there were any. */
  boolean clearSome() {
    List<byte[]> keys = new ArrayList<>();
    try (KeyValueReader.Scan scan = scanFrom(End.LOWEST)) {
      while (keys.size() < CHUNKS_A_CLEARING && scan.next()) {
        keys.add(scan.key());
      }
    }
    keys.forEach(stored::delete);
    return !keys.isEmpty();
  }

  private void apply(List<Dates.Page> pages, EntryRewrite.Rule rule) {
    List<Dates.Change> changes = new ArrayList<>();
    pages.forEach(page -> changes.addAll(page.changes()));
    changes.sort(Comparator.comparingLong(Dates.Change::id));
    List<KeyValues.Change> writes;
    try (EntryRewrite rewrite = new EntryRewrite(stored, chunkEntries, rule)) {
      for (int from = 0, to = 0; from < changes.size(); from = to) {
        while (to < changes.size() && changes.get(to).id() == changes.get(from).id()) {
          to++;
        }
        editInOrder(changes.subList(from, to), false, rewrite);
        editInOrder(changes.subList(from, to), true, rewrite);
      }
      writes = rewrite.finish();
    }
    for (KeyValues.Change write : writes) {
      byte[] chunk = write.value();
      if (chunk == null) {
        stored.delete(write.key());
      } else {
        stored.put(write.key(), chunk);
        writtenBytes += chunk.length;
      }
    }
  }

  /** One direction of one object's changes. */
  private static void editInOrder(
      List<Dates.Change> changes, boolean ofReferrers, EntryRewrite rewrite) {
    LongArrayList others = new LongArrayList();
    LongArrayList flips = new LongArrayList();
    for (Dates.Change change : changes) {
      ReferenceDiff diff = ofReferrers ? change.referrers() : change.referents();
      others.addElements(others.size(), diff.added());
      while (flips.size() < others.size()) {
        flips.add(2 * change.tid() + 1);
      }
      others.addElements(others.size(), diff.dropped());
      while (flips.size() < others.size()) {
        flips.add(2 * change.tid());
      }
    }
    LongArrays.quickSort(others.elements(), flips.elements(), 0, others.size());
    for (int i = 0; i < others.size(); i++) {
      End end = new End(changes.getFirst().id(), ofReferrers, others.getLong(i));
      rewrite.edit(end, flips.getLong(i) / 2, flips.getLong(i) % 2 == 1);
    }
  }

  private KeyValueReader.Scan scanFrom(End end) {
    return stored.scan(end.key(), Keys.after(KIND));
  }

  static byte[] encode(List<Entry> entries) {
    Encoder out = new Encoder(Long.BYTES * entries.size());
    End before = End.LOWEST;
    long tid = 0;
    for (Entry entry : entries) {
      End end = entry.end();
      int flags =
          (entry.wasThere() ? WAS_THERE : 0)
              | (end.ofReferrers() ? OF_REFERRERS : 0)
              | (entry.until() == OPEN ? 0 : HAS_ENDED)
              | (entry.from() == 0 ? 0 : HAS_BEGUN);
      out.number(flags).number(end.owner() - before.owner()).signed(end.other() - before.other());
      if (entry.from() != 0) {
        out.signed(entry.from() - tid);
        tid = entry.from();
      }
      if (entry.until() != OPEN) {
        out.signed(entry.until() - tid);
        tid = entry.until();
      }
      before = end;
    }
    return out.toArray();
  }

  static List<Entry> decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    List<Entry> entries = new ArrayList<>();
    End end = End.LOWEST;
    long tid = 0;
    while (in.remaining() > 0) {
      long flags = in.number();
      end =
          new End(
              end.owner() + in.number(), (flags & OF_REFERRERS) != 0, end.other() + in.signed());
      long from = 0;
      long until = OPEN;
      if ((flags & HAS_BEGUN) != 0) {
        tid += in.signed();
        from = tid;
      }
      if ((flags & HAS_ENDED) != 0) {
        tid += in.signed();
        until = tid;
      }
      entries.add(new Entry(end, (flags & WAS_THERE) != 0, from, until));
    }
    return entries;
  }
}
