package winnow.audit;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.message.Request;
import winnow.replica.chain.Shortcuts;

/**
 * What the auditor asks of replicas, each about the checkpoint at {@code marker}. Scans come in
 * slices: a reply's {@code next} is the {@code from} of the next request, or {@link
 * winnow.replica.Slices#END}.
 */
final class Calls {

  private Calls() {}

  record SumStore(int partition, long marker, long from) implements Request<StoreSums> {}

  /**
   * Sums of hashes, which are equal for equal sets however those are sliced.
   *
   * @param contents over all of each header
   * @param rows over what the index should hold of each object
   * @param edges over the references, for each partition that they point into
   */
  record StoreSums(long next, long objects, long contents, long rows, long[] edges) {}

  record SumIndex(int partition, long marker, long from) implements Request<IndexSums> {}

  /** {@code edges} covers every referrer of every living row, reclaimed referrers included. */
  record IndexSums(
      long next, long rows, long edges, List<Unreleased> unreleased, List<Sampled> sample) {}

  /** An object whose rank is to be checked, with all its referrers. */
  record Sampled(long id, Rank rank, long[] referrers) {}

  record GetRanks(int partition, long marker, long[] ids) implements Request<Ranks> {}

  /** In the order of the ids. */
  record Ranks(List<Rank> ranks) {}

  /** Reclaimed objects that may still refer to some of a partition's ids. */
  record Unreleased(int partition, IdSet referrers, IdSet targets) {}

  record FindUnreleased(int partition, long marker, IdSet referrers, IdSet targets)
      implements Request<FoundUnreleased> {}

  /** The living targets that do list such a referrer, and the sum over those edges. */
  record FoundUnreleased(IdSet targets, long edges) {}

  record GetQueued(int partition, long marker) implements Request<Queued> {}

  record Queued(IdSet ids) {}

  /**
   * Marks from these ids and from any left over, as far as one slice goes.
   *
   * @param step counts from 0; a repeated step gets the same reply
   * @param referenced ids that something refers to, which must exist
   * @param seeds ids to start from, if they exist
   */
  record Mark(int partition, long marker, long step, IdSet referenced, IdSet seeds)
      implements Request<Marked> {}

  record Marked(long objects, IdSet missing, List<Frontier> elsewhere, boolean more) {}

  record Frontier(int partition, IdSet ids) {}

  record GetUnmarked(int partition, long marker, long from) implements Request<Unmarked> {}

  /** Asks which of these ids are still not marked. */
  record SiftUnmarked(int partition, long marker, IdSet ids) implements Request<Unmarked> {}

  record Unmarked(long next, IdSet ids) {}

  /** Lists one in {@code every} of the unmarked objects that have references. */
  record GetSamples(int partition, long marker, long from, int every)
      implements Request<Shortcuts.Samples> {}

  /** Leaves out the objects that are marked. */
  record GetRefs(int partition, long marker, IdSet ids) implements Request<Shortcuts.Links> {}
}
