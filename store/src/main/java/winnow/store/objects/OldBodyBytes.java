package winnow.store.objects;

import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.Gauge;
import winnow.runtime.Keys;
import winnow.store.Kinds;
import winnow.store.Totals;

/**
 * The running sum of the old versions' bodies, which only the status uses. Release 0.4.0 does not
 * keep it. If that has changed the store, the sum begins again, with the versions replaced from
 * then on.
 */
final class OldBodyBytes {
  private static final byte[] KEY = Keys.of(Kinds.OLD_BODY_BYTES);
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  /** {@code versions} and {@code end} are as in the {@link Totals} that were saved with it. */
  private record Saved(long bytes, long countedAfter, long versions, long end) {}

  private final Rows rows;
  private final Totals totals;
  private final Gauge gauge;
  private @Nullable Saved saved;
  private long countedAfter;
  private long bytes;

  OldBodyBytes(Replica replica, Totals totals) {
    rows = replica.rows();
    this.totals = totals;
    gauge = new Gauge(replica.counters(), Upkeep.OLD_VERSION_BYTES);
    byte[] row = rows.get(KEY);
    saved = row == null ? null : CODEC.decode(row);
    if (saved != null && saved.versions() == totals.oldVersions && saved.end() == totals.end) {
      bytes = saved.bytes();
      countedAfter = saved.countedAfter();
    } else if (totals.oldVersions > 0) {
      countedAfter = replica.position();
    }
    gauge.show(bytes);
  }

  /** {@code size} is negative for a version that goes. */
  void add(long replacedAt, long size) {
    if (replacedAt > countedAfter) {
      bytes += size;
    }
  }

  void flush() {
    if (totals.oldVersions == 0) {
      bytes = 0;
      countedAfter = 0;
      if (saved != null) {
        rows.delete(KEY);
      }
      saved = null;
    } else {
      Saved now = new Saved(bytes, countedAfter, totals.oldVersions, totals.end);
      if (!now.equals(saved)) {
        rows.put(KEY, CODEC.encode(now));
      }
      saved = now;
    }
    gauge.show(bytes);
  }

  void close() {
    gauge.show(0);
  }
}
