package winnow.collector.index.dead;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.Counters;
import winnow.runtime.Gauge;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * A queue of reclaimed objects whose rows are still there, in batches. Only the oldest are held in
 * memory, and the next are read once those have left.
 */
public final class DeadRows {
  /**
   * Objects that one Execute reclaimed.
   *
   * @param name the lowest of their ids
   * @param due their set's due TID, or 0
   * @param horizon their set's
   */
  public record Batch(long name, long executedAt, long clockMs, int size, long due, long horizon) {}

  private record Saved(Batch batch, IdSet ids) {}

  /** The queue of rows that must stay until their references are released. */
  public static final char UNRELEASED = 'x';

  /** The queue of rows that only have to be removed. */
  public static final char RELEASED = 'y';

  /** About 100 bytes are held for each batch. */
  private static final int IDS_TO_ONE_BATCH_HELD = 4;

  private static final int LEAST_HELD = 8;

  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  private final Rows stored;
  private final Gauge gauge;
  private final char kind;
  private final int batchSize;
  private final Long2ObjectLinkedOpenHashMap<Batch> batches = new Long2ObjectLinkedOpenHashMap<>();
  private final int mostHeld;
  private long rows;
  private boolean holdsAll;
  private long lowestDueOfTheRest;
  private long highestHorizon;

  public DeadRows(Rows stored, Counters counters, char kind, int batchSize) {
    this.kind = kind;
    this.stored = stored;
    gauge = new Gauge(counters, "index_dead_rows");
    this.batchSize = batchSize;
    mostHeld = Math.max(LEAST_HELD, batchSize / IDS_TO_ONE_BATCH_HELD);
    holdOldest();
  }

  /** The oldest, oldest first. It is empty only if the queue is. */
  public Collection<Batch> batches() {
    return Collections.unmodifiableCollection(batches.values());
  }

  public boolean holdsAll() {
    return holdsAll;
  }

  /** The lowest due TID among the batches that are not held, or 0 if none has one. */
  public long lowestDueOfTheRest() {
    return lowestDueOfTheRest;
  }

  /** A new set of those of the ids that may be in a batch whose horizon is after this TID. */
  public IdSet mayHaveAHorizonAfter(long tid, IdSet ids) {
    IdSet found = new IdSet();
    if (highestHorizon <= tid || ids.isEmpty()) {
      return found;
    }
    if (!holdsAll) {
      return ids.copy();
    }
    batches.values().stream()
        .filter(batch -> batch.horizon() > tid)
        .forEach(batch -> found.addAll(ids(batch.name()).and(ids)));
    return found;
  }

  long rows() {
    return rows;
  }

  /** Empty once the batch has left this queue. */
  public IdSet ids(long name) {
    return read(name).map(Saved::ids).orElseGet(IdSet::new);
  }

  public void add(long tid, long clockMs, long due, long horizon, IdSet reclaimed) {
    for (IdSet rest = reclaimed.copy(); !rest.isEmpty(); ) {
      IdSet ids = rest.take(batchSize);
      put(new Batch(ids.next(0), tid, clockMs, (int) ids.size(), due, horizon), ids);
    }
  }

  /** Does nothing if the batch has left already. */
  public void moveTo(DeadRows other, long name) {
    read(name)
        .ifPresent(
            saved -> {
              other.put(saved.batch(), saved.ids());
              remove(saved.batch());
            });
  }

  void remove(Batch batch) {
    stored.delete(Keys.of(kind, batch.name()));
    batches.remove(batch.name());
    count(-batch.size());
    if (batches.isEmpty() && !holdsAll) {
      holdOldest();
    }
  }

  public void close() {
    gauge.show(0);
  }

  private Optional<Saved> read(long name) {
    return Optional.ofNullable(stored.get(Keys.of(kind, name))).map(CODEC::decode);
  }

  private void holdOldest() {
    NavigableSet<Batch> found =
        new TreeSet<>(Comparator.comparingLong(Batch::executedAt).thenComparingLong(Batch::name));
    rows = 0;
    holdsAll = true;
    lowestDueOfTheRest = 0;
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(kind), Keys.after(kind))) {
      while (scan.next()) {
        Batch batch = CODEC.decode(scan.value()).batch();
        count(batch.size());
        highestHorizon = Math.max(highestHorizon, batch.horizon());
        found.add(batch);
        if (found.size() > mostHeld) {
          leaveOut(found.removeLast());
        }
      }
    }
    found.forEach(this::hold);
  }

  private void hold(Batch batch) {
    batches.put(batch.name(), batch);
  }

  private void leaveOut(Batch batch) {
    holdsAll = false;
    if (batch.due() != 0 && (lowestDueOfTheRest == 0 || batch.due() < lowestDueOfTheRest)) {
      lowestDueOfTheRest = batch.due();
    }
  }

  private void count(long change) {
    rows += change;
    gauge.show(rows);
  }

  private void put(Batch batch, IdSet ids) {
    if (holdsAll && batches.size() < mostHeld) {
      hold(batch);
    } else {
      leaveOut(batch);
    }
    count(batch.size());
    highestHorizon = Math.max(highestHorizon, batch.horizon());
    stored.put(Keys.of(kind, batch.name()), CODEC.encode(new Saved(batch, ids)));
  }
}
