package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/** The reclaimed objects whose rows must stay until their references are released, in batches. */
public final class DeadRows {
  /**
   * Objects that one Execute reclaimed.
   *
   * @param name the lowest of their ids
   */
  public record Batch(long name, long executedAt, long clockMs, int size) {}

  private record Saved(Batch batch, IdSet ids) {}

  private static final char KIND = 'x';
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  private final Rows stored;
  private final int batchSize;
  private final Long2ObjectLinkedOpenHashMap<Batch> batches = new Long2ObjectLinkedOpenHashMap<>();

  DeadRows(Rows stored, int batchSize) {
    this.stored = stored;
    this.batchSize = batchSize;
    List<Batch> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(KIND), Keys.after(KIND))) {
      while (scan.next()) {
        found.add(CODEC.decode(scan.value()).batch());
      }
    }
    found.sort(Comparator.comparingLong(Batch::executedAt));
    found.forEach(batch -> batches.put(batch.name(), batch));
  }

  /** Oldest first. */
  public Collection<Batch> batches() {
    return Collections.unmodifiableCollection(batches.values());
  }

  /** Empty once the batch is purged. */
  public IdSet ids(long name) {
    byte[] value = stored.get(Keys.of(KIND, name));
    return value == null ? new IdSet() : CODEC.decode(value).ids();
  }

  void add(long tid, long clockMs, IdSet reclaimed) {
    for (IdSet rest = reclaimed.copy(); !rest.isEmpty(); ) {
      IdSet ids = rest.take(batchSize);
      Batch batch = new Batch(ids.next(0), tid, clockMs, (int) ids.size());
      batches.put(batch.name(), batch);
      stored.put(Keys.of(KIND, batch.name()), CODEC.encode(new Saved(batch, ids)));
    }
  }

  /** Forgets a batch and returns its ids. */
  IdSet remove(long name) {
    IdSet ids = ids(name);
    if (batches.remove(name) != null) {
      stored.delete(Keys.of(KIND, name));
    }
    return ids;
  }
}
