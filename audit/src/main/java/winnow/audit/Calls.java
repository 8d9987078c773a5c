package winnow.audit;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.codec.Since;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.chain.Shortcuts;

/**
 * What the auditor asks of replicas, each about the checkpoint at {@code marker}. Scans come in
 * slices: a reply's {@code next} is the {@code from} of the next request, or {@link
 * winnow.replica.Slices#END}.
 */
final class Calls {

  private Calls() {}

  /**
   * @param onlyContents whether the other sums of the reply may be left at 0
   */
  @RequestId(value = 0xa57441698cd76ac0L, cost = Cost.PACED)
  record SumStore(int partition, long marker, long from, @Since(6) boolean onlyContents)
      implements Request<StoreSums> {}

  /**
   * Sums of hashes, which are equal for equal sets however those are sliced.
   *
   * @param contents over all of each header
   * @param rows over what the index should hold of each object
   * @param edges over the references, for each partition that they point into
   */
  record StoreSums(long next, long objects, long contents, long rows, long[] edges) {}

  /**
   * @param sampled false for a new index. Its rows are all unjudged, and are not listed as that
   */
  @RequestId(value = 0x325f7880c22a38b0L, cost = Cost.PACED)
  record SumIndex(int partition, long marker, long from, boolean sampled)
      implements Request<IndexSums> {}

  /**
   * Of the living rows in one slice.
   *
   * @param edges covers every referrer, reclaimed ones included
   * @param marks a sum over the marks that are in rows
   * @param detached the objects that have those marks
   * @param unjudged the objects that were used after the last judged commit, and the referents of
   *     those that may have been reclaimed ahead of the judge
   */
  record IndexSums(
      long next,
      long rows,
      long edges,
      long marks,
      IdSet detached,
      IdSet unjudged,
      List<Unreleased> unreleased,
      List<Sampled> sample) {}

  /** An object whose rank and support are to be checked, with all its referrers. */
  record Sampled(long id, Rank rank, boolean marked, long support, long[] referrers) {}

  @RequestId(value = 0xb3e4917a05c8d26fL, cost = Cost.PACED)
  record GetVerdicts(int partition, long marker) implements Request<Verdicts> {}

  /** What the judge has left in the partition, apart from the marks in its rows. */
  record Verdicts(IdSet pinned, IdSet largeDetaches) {}

  @RequestId(value = 0xb0110bae6c9ef6eaL, cost = Cost.PACED)
  record GetRanks(int partition, long marker, long[] ids) implements Request<Ranks> {}

  /**
   * In the order of the ids. {@code gone} are those that are reclaimed, or marked in their rows.
   */
  record Ranks(List<Rank> ranks, IdSet gone) {}

  /** Asks for the releases that a copy has taken from the log, and has yet to write. */
  @RequestId(value = 0x6d1f83b7a42ce905L, cost = Cost.PACED)
  record GetParked(int partition, long marker) implements Request<Unreleased> {}

  /** Reclaimed objects that may still refer to some of a partition's ids. */
  record Unreleased(int partition, IdSet referrers, IdSet targets) {}

  @RequestId(value = 0xeaaad3d59e5f757cL, cost = Cost.PACED)
  record FindUnreleased(int partition, long marker, IdSet referrers, IdSet targets)
      implements Request<FoundUnreleased> {}

  /** The living targets that do list such a referrer, and the sum over those edges. */
  record FoundUnreleased(IdSet targets, long edges) {}

  @RequestId(value = 0x7c910643da523620L, cost = Cost.PACED)
  record GetQueued(int partition, long marker) implements Request<Queued> {}

  record Queued(IdSet ids) {}

  /**
   * One mark over the checkpoints at {@code marker}. A later one takes its place in each copy.
   *
   * @param asOf it reads the objects as they were at this TID
   * @param takeovers how often its build has changed coordinators
   * @param name a random number
   */
  record Run(long marker, long asOf, int takeovers, long name) {}

  /**
   * Marks from these ids and from any left over, as far as one slice goes.
   *
   * @param step counts from 0; a repeated step gets the same reply
   * @param referenced ids that something refers to, which must exist
   * @param seeds ids to start from, if they exist
   * @param listed whether the reply is to name the objects that it has marked
   * @param recipients get the large shares that the last reply named
   * @param forgetful these partitions have begun again, and need all references into them again
   */
  @RequestId(value = 0x68247db6db70eb49L, cost = Cost.PACED)
  record Mark(
      int partition,
      Run run,
      long step,
      IdSet referenced,
      IdSet seeds,
      boolean listed,
      List<Recipient> recipients,
      @Since(6) long[] forgetful)
      implements Request<Marked> {}

  record Recipient(int partition, String address) {}

  /**
   * What a step found.
   *
   * @param memory a random number, which changes if the copy has forgotten what it was offered
   * @param elsewhere small shares of other partitions' ids, for the auditor to pass on
   * @param large the partitions to which the store would send its shares itself
   */
  record Marked(
      long memory,
      long objects,
      IdSet ids,
      IdSet missing,
      List<Frontier> elsewhere,
      long[] large,
      boolean more) {
    /** The step is still under way, and must be asked for again. */
    static Marked pending() {
      return new Marked(0, -1, new IdSet(), new IdSet(), List.of(), new long[0], true);
    }

    boolean isPending() {
      return objects < 0;
    }
  }

  /** From one store to another: its next step is to mark these too. */
  @RequestId(value = 0x80b8c7ffb6d4edb4L, cost = Cost.PACED)
  record Offer(int partition, Run run, IdSet referenced) implements Request<Request.Done> {}

  record Frontier(int partition, IdSet ids) {}

  @RequestId(value = 0x4977763f0fc2cf40L, cost = Cost.PACED)
  record GetUnmarked(int partition, Run run, long from) implements Request<Unmarked> {}

  record Unmarked(long next, IdSet ids) {}

  @RequestId(value = 0x2f9d60c4e81ab573L, cost = Cost.PACED)
  record GetReferents(int partition, Run run, IdSet ids) implements Request<Referents> {}

  record Referents(IdSet ids) {}

  /** Lists one in {@code every} of the unmarked objects that have references. */
  @RequestId(value = 0x916f38c668b75218L, cost = Cost.PACED)
  record GetSamples(int partition, Run run, long from, int every)
      implements Request<Shortcuts.Samples> {}

  /** Leaves out the objects that are marked. */
  @RequestId(value = 0xf7532267b7a8e4d5L, cost = Cost.PACED)
  record GetRefs(int partition, Run run, IdSet ids) implements Request<Shortcuts.Links> {}
}
