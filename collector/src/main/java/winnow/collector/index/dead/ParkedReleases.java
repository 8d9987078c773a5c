package winnow.collector.index.dead;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import winnow.collector.index.SpareMemory;
import winnow.model.IdSet;
import winnow.model.SortedIds;
import winnow.model.codec.Codec;
import winnow.model.log.CollectorRecord.Released;
import winnow.replica.Rows;
import winnow.runtime.Counters;
import winnow.runtime.Gauge;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Releases that this copy has taken from the log, and has not yet written into their rows.
 *
 * <p>A large set's releases come from every partition, in no order, so writing each at once would
 * read and write a block many times. They wait here for the pass that removes the set's rows. No
 * reader can tell, because a row gets its parked releases as soon as it is read.
 *
 * <p>Only releases of unmarked survivors are parked. Those queue nothing, so no orphan waits here.
 * A reclaimed object never refers to anything again, so it does no harm that a restart brings back
 * some that were written already.
 */
public final class ParkedReleases {
  /** What was parked when a pass began: the survivors, and the TIDs of their records. */
  record Backlog(IdSet survivors, long[] records) {}

  private record Saved(List<Released> releases) {}

  private static final char KIND = 'g';
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);
  private static final int BYTES_A_REFERENCE = 64;

  /** An audit gets them all in one message. */
  private static final int MOST_REFERENCES = 1 << 19;

  /** A survivor that loses more referrers than this is worth a write of its own. */
  private static final int MOST_OF_A_SURVIVOR = 64;

  private final Rows stored;
  private final Gauge gauge;
  private final SpareMemory.Loan memory;
  private final Long2ObjectOpenHashMap<long[]> referrers = new Long2ObjectOpenHashMap<>();
  private final IdSet survivors = new IdSet();
  private final LongArrayList records = new LongArrayList();

  /** How many references each of those records has. All count, since a restart loads all. */
  private final LongArrayList sizes = new LongArrayList();

  private long references;

  /** The survivors of the last backlog whose rows have not been read since. */
  private IdSet untaken = new IdSet();

  public ParkedReleases(Rows stored, Counters counters, SpareMemory spare) {
    this.stored = stored;
    gauge = new Gauge(counters, "index_parked_releases");
    memory = spare.new Loan();
    forEachIn(stored, this::hold);
  }

  /** Visits each stored record's releases, with its TID. Some may be written already. */
  public static void forEachIn(KeyValueReader stored, ObjLongConsumer<List<Released>> visitor) {
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(KIND), Keys.after(KIND))) {
      while (scan.next()) {
        visitor.accept(CODEC.decode(scan.value()).releases(), Keys.number(scan.key(), 0));
      }
    }
  }

  boolean isEmpty() {
    return records.isEmpty();
  }

  boolean isWorthParking(Released release) {
    long[] parked = referrers.getOrDefault(release.survivor(), LongArrays.EMPTY_ARRAY);
    return parked.length + release.referrers().size() <= MOST_OF_A_SURVIVOR;
  }

  /** Parks some releases of one record, unless there is no room for them all. */
  boolean tryPark(long tid, List<Released> releases) {
    long total = references + referencesOf(releases);
    if (total > MOST_REFERENCES || !memory.tryResize(total * BYTES_A_REFERENCE)) {
      return false;
    }
    stored.put(Keys.of(KIND, tid), CODEC.encode(new Saved(releases)));
    hold(releases, tid);
    return true;
  }

  /** The ascending referrers that the caller must now take out of this object's row. */
  public long[] take(long survivor) {
    // Most rows have none, and the set tells that with fewer misses in the processor's cache.
    if (referrers.isEmpty() || !survivors.remove(survivor)) {
      return LongArrays.EMPTY_ARRAY;
    }
    untaken.remove(survivor);
    return referrers.remove(survivor);
  }

  Backlog backlog() {
    untaken = survivors.copy();
    return new Backlog(survivors.copy(), records.toLongArray());
  }

  /**
   * Drops the records of the last backlog, once a pass has read all its survivors' rows. Those that
   * were never taken have no row.
   */
  void forget(Backlog written) {
    untaken.copy().forEach(this::take);
    for (int i = 0; i < written.records().length; i++) {
      stored.delete(Keys.of(KIND, written.records()[i]));
      count(-sizes.getLong(i));
    }
    records.removeElements(0, written.records().length);
    sizes.removeElements(0, written.records().length);
  }

  public void close() {
    count(-references);
  }

  private void hold(List<Released> releases, long tid) {
    for (Released release : releases) {
      referrers.merge(release.survivor(), release.referrers().toArray(), SortedIds::union);
      survivors.add(release.survivor());
    }
    long size = referencesOf(releases);
    records.add(tid);
    sizes.add(size);
    count(size);
  }

  private void count(long change) {
    references += change;
    gauge.show(references);
    memory.resize(references * BYTES_A_REFERENCE);
  }

  private static long referencesOf(List<Released> releases) {
    return releases.stream().mapToLong(release -> release.referrers().size()).sum();
  }
}
