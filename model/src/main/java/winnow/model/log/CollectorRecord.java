package winnow.model.log;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/** A record from the collector to its own index. The ledger orders these without reading them. */
public sealed interface CollectorRecord extends LogRecord
    permits CollectorRecord.Suspect,
        CollectorRecord.Release,
        CollectorRecord.Cursor,
        CollectorRecord.Rerank,
        CollectorRecord.StartRanks,
        JudgeRecord {
  /**
   * Queues each id as a possible orphan, due when its last use and its mark have left the window.
   */
  @Tag(30)
  record Suspect(IdSet ids) implements CollectorRecord {}

  /**
   * Drops reclaimed objects' references to survivors, and queues those that may have depended on
   * them.
   *
   * @param purged the lowest id of each batch of reclaimed objects that has no reference left to
   *     release, and whose rows can go
   * @param due no referrer's window ended before this TID's did; 0 if that is not known
   * @param pairs the references to other survivors, each of which loses few
   */
  @Tag(31)
  record Release(
      List<Released> references, long[] purged, @Since(3) long due, @Since(6) ReleasedPairs pairs)
      implements CollectorRecord {
    public Release(List<Released> references, long[] purged) {
      this(references, purged, 0, ReleasedPairs.NONE);
    }

    /** Those of both forms. */
    public List<Released> all() {
      return pairs.after(references);
    }

    public boolean releasesAny() {
      return !references.isEmpty() || pairs.size() > 0;
    }
  }

  /** The reclaimed referrers that one survivor loses. */
  record Released(long survivor, IdSet referrers) {}

  /**
   * All that fell due in the partition through {@code position} is settled.
   *
   * @param after if it is not 0, this holds only for what fell due after it, and the cursor stays
   */
  @Tag(32)
  record Cursor(int partition, long position, @Since(3) long after) implements CollectorRecord {
    public Cursor(int partition, long position) {
      this(partition, position, 0);
    }
  }

  /**
   * Lowers ranks in the trash, each after that of its support. A line counts only for an object
   * that has been detached since the horizon.
   *
   * @param position where its sweep began. An index that was built later ignores the record
   * @param horizon its sweep's. An object that is lowered with no support was used after it, or its
   *     support has been released meanwhile
   * @param due no orphan that a line may queue fell due before this TID; 0 if that is not stated
   */
  @Tag(33)
  record Rerank(long position, List<Lowered> lines, @Since(3) long horizon, @Since(6) long due)
      implements CollectorRecord {
    public Rerank(long position, List<Lowered> lines, long horizon) {
      this(position, lines, horizon, 0);
    }

    public Rerank(long position, List<Lowered> lines) {
      this(position, lines, 0);
    }
  }

  /**
   * One object's new rank, and its support, which ranks lower still. It is ignored if the rank is
   * higher.
   */
  record Lowered(long id, Rank rank, long support) {
    public static final long NO_SUPPORT = -1;
  }

  /** Earlier releases began their ranks with it. Their logs may hold it, and it does nothing. */
  @Tag(34)
  record StartRanks(long position) implements CollectorRecord {}
}
