package winnow.collector.analyser;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord;
import winnow.model.log.ReleasedPairs;

/** What one record means for one index partition. */
public sealed interface Share {
  /** The objects that a commit used. */
  @Tag(0)
  record Uses(PackedUses uses) implements Share {}

  @Tag(1)
  record Suspects(IdSet ids) implements Share {}

  @Tag(2)
  record Releases(
      List<CollectorRecord.Released> references,
      long[] purged,
      long due,
      @Since(6) ReleasedPairs pairs)
      implements Share {}

  @Tag(3)
  record Settled(long position, long after) implements Share {}

  @Tag(4)
  record Reranks(long position, long horizon, List<CollectorRecord.Lowered> lines)
      implements Share {}

  /** A record of the judge's, with only this partition's objects in it. */
  @Tag(5)
  record Judgement(JudgeRecord record) implements Share {}
}
