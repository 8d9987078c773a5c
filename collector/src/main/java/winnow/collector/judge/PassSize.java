package winnow.collector.judge;

import winnow.collector.index.CollectorTuning;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.runtime.Keys;

/**
 * How many rows a pass should hold. A judge that has died in a large pass does not try it again.
 *
 * <p>Before a pass takes much memory, the size is saved among this copy's rows. It is removed once
 * passes have been small for a while. So a copy that starts and finds it takes half that size,
 * until it has judged the commits that were waiting then.
 */
final class PassSize {
  private static final byte[] KEY = Keys.of('k', 2);
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  /** Under a load that comes in waves, this spares most of them the wait for a save. */
  private static final long QUIET_MS = 10_000;

  /** A slow or full disk must not stop the judge. */
  private static final long SAVE_PATIENCE_MS = 2_000;

  private record Saved(long rows) {}

  private final Replica replica;
  private final long most;
  private long rows;

  /** What its row says, or 0 if there is none. */
  private long saved;

  /** The newest commit when it began to judge, or 0 before that. */
  private long inheritedThrough;

  private long largeAtMs;

  PassSize(Replica replica, CollectorTuning limits) {
    this.replica = replica;
    // With many partitions, most of the time is for the calls, however few rows each brings.
    most = (replica.partitions() > BatchSpan.FEW_PARTITIONS ? 2L : 1L) * limits.quickRows();
    byte[] found = replica.rows().get(KEY);
    saved = found == null ? 0 : CODEC.decode(found).rows();
    rows = saved == 0 ? most : Math.min(most, Math.max(saved / 2, limits.probeRows()));
  }

  long rows() {
    return rows;
  }

  /** In a fiber, before a pass asks for rows with which it will hold so many. */
  void beforeHolding(long held) {
    if (2 * held < rows) {
      return;
    }
    largeAtMs = replica.loop().millis();
    if (saved != rows) {
      saved = rows;
      replica.rows().put(KEY, CODEC.encode(new Saved(rows)));
      replica.loop().fork(this::awaitSaved).doneWithin(SAVE_PATIENCE_MS);
    }
  }

  /** Between passes. */
  void note(long judged, long lastCommit) {
    inheritedThrough = inheritedThrough == 0 ? lastCommit : inheritedThrough;
    if (judged < inheritedThrough) {
      return;
    }
    rows = most;
    if (saved != 0 && replica.loop().millis() - largeAtMs > QUIET_MS) {
      saved = 0;
      replica.rows().delete(KEY);
    }
  }

  private boolean awaitSaved() {
    replica.awaitSaved();
    return true;
  }
}
