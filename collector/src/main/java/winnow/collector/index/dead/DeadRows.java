package winnow.collector.index.dead;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.Gauge;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/** A queue of reclaimed objects whose rows are still there, in batches. */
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

  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  private final Rows stored;
  private final Gauge gauge;
  private final char kind;
  private final int batchSize;
  private final Long2ObjectLinkedOpenHashMap<Batch> batches = new Long2ObjectLinkedOpenHashMap<>();
  private long rows;

  public DeadRows(Replica replica, char kind, int batchSize) {
    this.kind = kind;
    stored = replica.rows();
    gauge = new Gauge(replica.counters(), "index_dead_rows");
    this.batchSize = batchSize;
    List<Batch> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(kind), Keys.after(kind))) {
      while (scan.next()) {
        found.add(CODEC.decode(scan.value()).batch());
      }
    }
    found.sort(Comparator.comparingLong(Batch::executedAt));
    found.forEach(this::hold);
  }

  /** Oldest first. */
  public Collection<Batch> batches() {
    return Collections.unmodifiableCollection(batches.values());
  }

  long rows() {
    return rows;
  }

  /** Empty once the batch has left this queue. */
  public IdSet ids(long name) {
    byte[] value = stored.get(Keys.of(kind, name));
    return value == null ? new IdSet() : CODEC.decode(value).ids();
  }

  public void add(long tid, long clockMs, OpenSet set, IdSet reclaimed) {
    for (IdSet rest = reclaimed.copy(); !rest.isEmpty(); ) {
      IdSet ids = rest.take(batchSize);
      put(new Batch(ids.next(0), tid, clockMs, (int) ids.size(), set.due(), set.horizon()), ids);
    }
  }

  /** Does nothing if the batch has left already. */
  public void moveTo(DeadRows other, long name) {
    Batch batch = batches.get(name);
    if (batch != null) {
      other.put(batch, ids(name));
      remove(name);
    }
  }

  void remove(long name) {
    rows -= batches.remove(name).size();
    gauge.show(rows);
    stored.delete(Keys.of(kind, name));
  }

  public void close() {
    gauge.show(0);
  }

  private void hold(Batch batch) {
    batches.put(batch.name(), batch);
    rows += batch.size();
    gauge.show(rows);
  }

  private void put(Batch batch, IdSet ids) {
    hold(batch);

    stored.put(Keys.of(kind, batch.name()), CODEC.encode(new Saved(batch, ids)));
  }
}
