package winnow.collector.analyser;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Tag;
import winnow.model.log.CollectorRecord;

/** What one record means for one index partition. */
public sealed interface Share {
  /**
   * The objects that a commit used.
   *
   * @param partitions all in which it used any. It is empty if they are many, or if it left no
   *     candidate in this one
   */
  @Tag(0)
  record Uses(PackedUses uses, int[] partitions) implements Share {}

  @Tag(1)
  record Suspects(IdSet ids) implements Share {}

  @Tag(2)
  record Releases(List<CollectorRecord.Released> references, long[] purged, long due)
      implements Share {}

  @Tag(3)
  record Settled(long position, long after) implements Share {}

  @Tag(4)
  record Reranks(long position, List<CollectorRecord.Lowered> lines) implements Share {}

  @Tag(5)
  record RanksStarted(long position) implements Share {}
}
