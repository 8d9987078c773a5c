package winnow.collector.index;

import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.Keys;

/**
 * Since when an index ranks new objects. One that is new, newly built or from release 0.1.0 waits
 * for a record, so that all copies of all partitions begin at the same TID.
 *
 * <p>By then every orphan can be reached from a candidate. So the older objects have an order too:
 * that in which a flood from the root and the candidates would reach them. Nobody computes it. They
 * share one rank, and none of them counts as lower than another.
 */
public final class RankEra {
  private static final byte[] KEY = Keys.of('k');

  private final Rows stored;
  private long builtAt;
  private long startedAt;

  RankEra(Rows stored) {
    this.stored = stored;
    byte[] saved = stored.get(KEY);
    if (saved != null) {
      Decoder in = new Decoder(saved);
      builtAt = in.number();
      startedAt = in.number();
    }
  }

  /** The marker of the build that made this index, or 0. */
  public long builtAt() {
    return builtAt;
  }

  public boolean hasStarted() {
    return startedAt != 0;
  }

  /** Whether ranks that were read at this position are this index's. A build raises them. */
  boolean includes(long position) {
    return hasStarted() && position >= startedAt;
  }

  void built(long marker) {
    builtAt = marker;
    save();
  }

  void start(long tid, long askedAt) {
    if (!hasStarted() && askedAt >= builtAt) {
      startedAt = tid;
      save();
    }
  }

  private void save() {
    stored.put(KEY, new Encoder().number(builtAt).number(startedAt).toArray());
  }
}
