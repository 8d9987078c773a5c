package winnow.collector.explain;

import java.util.List;
import java.util.function.LongPredicate;
import winnow.collector.index.trash.Mark;
import winnow.collector.judge.Judge;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.JudgeRecord;
import winnow.model.message.Cost;
import winnow.model.message.DetachCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Totals;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.model.message.StoreCalls;

/** What an explanation or a preview asks the index partitions. */
final class Questions {

  private Questions() {}

  /**
   * Asks for some rows.
   *
   * @param ahead how many more to give for each, along its chain of leads within the partition
   */
  @RequestId(value = 0x1e287d1ec77b7faaL, cost = Cost.PACED)
  record Describe(int partition, long need, IdSet ids, @Since(5) int ahead)
      implements Request<Described> {}

  record Described(List<Facts> rows) {}

  /**
   * An index row, with the first page of its referrers.
   *
   * @param cause how its mark's commit detached it: unknown, unless it is one of that commit's tops
   */
  record Facts(
      long id,
      StoreCalls.State state,
      int size,
      long used,
      Mark mark,
      long lead,
      long[] referrers,
      Cause cause,
      long[] formerParents,
      Unjudged unjudged) {

    boolean isPresent() {
      return state == StoreCalls.State.PRESENT;
    }

    /** For a top. Linking it under a former parent that passes the test would undo the detach. */
    Detachment detachment(long commit, LongPredicate isReachable) {
      for (long parent : formerParents) {
        if (isReachable.test(parent)) {
          return new Detachment(Cause.CUT_OFF, id, parent, commit);
        }
      }
      return new Detachment(cause, id, formerParents.length == 0 ? 0 : formerParents[0], commit);
    }
  }

  /**
   * What is known of an object's referrers without the judge.
   *
   * @param gainedBy it has gained none after this TID
   * @param dropped some that it lost in its last use, if that is not yet judged
   */
  record Unjudged(long gainedBy, long[] dropped) {
    static Unjudged since(long tid) {
      return new Unjudged(tid, new long[0]);
    }
  }

  /** A later page of an object's referrers. */
  @RequestId(value = 0xf269c59724158e1dL, cost = Cost.PACED)
  record More(int partition, long need, long id, long from) implements Request<Ids> {}

  record Ids(long[] ids) {}

  /**
   * What the asker knew when it began. It reads in several steps, so a later verdict could show it
   * the same object a second time, under a later commit.
   *
   * @param judged commits after this TID are left out, except from the running sums, which are read
   *     in one step
   * @param walked the commit whose orphans the asker counts from the judge's walk, or 0
   */
  record AsOf(long position, long judged, long walked) {}

  /** Asks for the next commits that still have orphans in the partition, in a preview's order. */
  @RequestId(value = 0x3c5be07a91d2f846L, cost = Cost.PACED)
  record ListDetaches(int partition, AsOf asOf, long since, Cursor after, int most)
      implements Request<Listed> {}

  /** The same, newest first. */
  @RequestId(value = 0x92d47c0be8a1f365L, cost = Cost.PACED)
  record ListNewest(int partition, AsOf asOf, long since, long before, int most)
      implements Request<Listed> {}

  record Listed(List<JudgeRecord.Size> sizes) {}

  /**
   * Asks what is left of each commit after one. No index has that, so it reads their rows.
   *
   * @param only unless it is empty, just these commits
   * @param mostObjects it stops after so many. It begins with the commits that orphaned the largest
   *     bodies, and then the most objects
   * @param most it gives only so many, with the most bytes
   */
  @RequestId(value = 0x4fa81e65d03c7b92L, cost = Cost.PACED)
  record Weigh(int partition, AsOf asOf, long since, IdSet only, long mostObjects, int most)
      implements Request<Weighed> {}

  /**
   * The heaviest commits.
   *
   * @param isFinal false while the bytes of a large one are being added up
   * @param oldest as in a {@link winnow.model.message.ExplainCalls.Pending}
   */
  record Weighed(List<Load> loads, boolean isWhole, boolean isFinal, IdSet oldest) {}

  /** What is left of one commit's orphans. */
  record Load(JudgeRecord.Size size, Totals left) {
    Load plus(Load other) {
      return new Load(size, left.plus(other.left));
    }
  }

  /** Asks what is left of these commits' orphans. Bytes are added up only if {@code weigh}. */
  @RequestId(value = 0xa7e24d6815c3b09fL, cost = Cost.PACED)
  record GetShares(int partition, AsOf asOf, long[] commits, boolean weigh)
      implements Request<Shares> {}

  record Shares(List<Share> shares) {}

  /**
   * Objects that have the same mark, and are not reclaimed.
   *
   * @param first the one to show: {@code top}, or else another top of the commit, or else any
   * @param tops how many of the commit's tops are among them
   */
  record Share(
      long commit, long top, long first, long tops, long objects, long bytes, boolean weighed) {
    boolean hasTop() {
      return first == top;
    }

    Share plus(Share other) {
      long shown = other.hasTop() || (tops == 0 && other.tops > 0) ? other.first : first;
      return new Share(
          commit,
          top,
          shown,
          tops + other.tops,
          objects + other.objects,
          bytes + other.bytes,
          weighed && other.weighed);
    }
  }

  /** Asks for the totals of the commits after one. Unless that is 0, it reads their rows. */
  @RequestId(value = 0x58f9a3c1e6047bd2L, cost = Cost.PACED)
  record GetSum(int partition, AsOf asOf, long since, long mostObjects) implements Request<Sum> {}

  record Sum(Totals totals, boolean isWhole) {}

  /** Asks for the partition's part in the status. */
  @RequestId(value = 0xd04b7e92a8f1653cL, cost = Cost.PACED)
  record GetNews(int partition, AsOf asOf) implements Request<News> {}

  record News(
      List<JudgeRecord.Size> largest, Totals ofLargeCommits, List<DetachCalls.InUse> uses) {}

  /** Asks the judge's copy which commit it is searching. */
  @RequestId(value = 0x81c6f25d3b9e04a7L, cost = Cost.PROMPT)
  record GetProgress(int partition) implements Request<Walking> {}

  /** One at most. */
  record Walking(List<Judge.Progress> commits) {}
}
