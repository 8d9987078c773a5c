package winnow.collector.analyser;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Tag;
import winnow.model.log.CollectorRecord;

/** What one record means for one index partition. */
public sealed interface Share {
  /** The objects that a commit used. */
  @Tag(0)
  record Uses(List<Use> uses) implements Share {}

  @Tag(1)
  record Suspects(IdSet ids) implements Share {}

  @Tag(2)
  record Releases(List<CollectorRecord.Released> references, long[] purged) implements Share {}

  @Tag(3)
  record Settled(long position) implements Share {}
}
