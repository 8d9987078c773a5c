package winnow.collector.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import winnow.collector.index.Index;
import winnow.collector.index.trash.Detach;
import winnow.collector.limit.Approvals;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.TrashWalk;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.message.Cost;
import winnow.model.message.ExplainCalls.ApprovalEffect;
import winnow.model.message.ExplainCalls.PlanApproval;
import winnow.model.message.LimitCalls;
import winnow.model.message.LimitCalls.Allowance;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.model.message.UndoCalls;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Finds out what an approval would let go. In a fiber.
 *
 * <p>That is not the commit's count. If two detached folders share a subtree, it counts under the
 * later commit, but goes with whichever is approved last. So this walks down from the commit's
 * orphans, then up from all that it found to the orphans of other questions, and from those down
 * again. If its time runs out, it gives a range.
 */
final class ApprovalPlanner {
  private static final long PATIENCE_MS = 5_000;

  /** No walk reads more rows. */
  private static final int MOST_ROWS = 2_000_000;

  /** An estimate for the walks' bitmaps, if no two ids are close. */
  private static final long MEMORY_BYTES = 16L * MOST_ROWS;

  /** It looks at so many former parents of other questions, in all partitions together. */
  private static final int MOST_PARENTS = 65_536;

  /** Asks what these commits dropped their tops from, for the tops in one partition. */
  @Since(6)
  @RequestId(value = 0xc83a5e1f90b4762dL, cost = Cost.PACED)
  record GetParents(int partition, long need, IdSet commits) implements Request<Parents> {}

  record Parents(List<OfCommit> each) {}

  record OfCommit(long commit, IdSet ids) {}

  private final Replica replica;
  private final IndexClient copies;
  private final TrashReader trash;
  private final ExplainReader reader;
  private final long commit;
  private final IdSet otherQuestions = new IdSet();
  private final Viewpoint view;
  private final long deadlineMs;

  static void serve(Replica replica, Index index, IndexClient copies, Approvals approvals) {
    int partition = replica.partition();
    replica.network().serve(GetParents.class, partition, ask -> parents(replica, index, ask));
    replica
        .network()
        .serve(
            PlanApproval.class,
            partition,
            ask -> {
              replica.awaitPosition(ask.need());
              return replica.withMemory(
                  MemoryUse.ANSWERS,
                  MEMORY_BYTES,
                  () ->
                      new ApprovalPlanner(replica, index, copies, approvals.fetch(), ask.commit())
                          .plan());
            });
  }

  private ApprovalPlanner(
      Replica replica, Index index, IndexClient copies, LimitCalls.Terms terms, long commit) {
    long judged = index.marks().judged().through();
    if (judged < commit || index.marks().awaitsOldGarbage()) {
      throw new Unavailable("the index has yet to count the orphans of commit " + commit);
    }
    this.replica = replica;
    this.copies = copies;
    this.commit = commit;
    trash = new TrashReader(replica, copies, judged, Optional.empty());
    reader = new ExplainReader(replica, index.limits().paging(), replica.position(), 0);
    terms.standing().forEach(question -> otherQuestions.add(question.commit()));
    otherQuestions.remove(commit);
    view =
        new Viewpoint(replica.position(), 0, false, replica.time().clockMs())
            .under(clearing(commit, terms.allowance()));
    deadlineMs = replica.loop().millis() + PATIENCE_MS;
  }

  private static Allowance clearing(long commit, Allowance now) {
    IdSet cleared = IdSet.of(now.cleared());
    cleared.add(commit);
    return new Allowance(now.limit(), now.limitSetAt(), cleared.toArray(), now.forgotten());
  }

  private ApprovalEffect plan() {
    int most = MOST_ROWS / trash.partitions();
    IdSet own = new IdSet();
    long ownCount = 0;
    for (UndoCalls.Orphans some :
        trash.askAll(
            (to, asOf) -> new UndoCalls.GetOrphans(to, asOf.position(), commit, commit, most))) {
      own.addAll(some.ids());
      ownCount += some.count();
    }
    TrashWalk down = TrashWalk.toTheWaiting(own, false, copies, view, this::goesOn);
    IdSet reached = down.orphans().without(down.waiting());
    boolean hasAll = down.hasEnded() && own.size() == ownCount;
    if (otherQuestions.isEmpty()) {
      long least = Math.max(ownCount, reached.size());
      return new ApprovalEffect(least, hasAll ? least : allOrphans(), new IdSet(), new IdSet());
    }
    TrashWalk up = TrashWalk.toTheWaiting(reached, true, copies, view, this::goesOn);
    TrashWalk kept = TrashWalk.belowWithin(up.waiting(), up.orphans(), copies, view, this::goesOn);
    IdSet going = reached.without(kept.orphans());
    IdSet sharing = down.questions().copy();
    sharing.addAll(up.questions());
    return new ApprovalEffect(
        up.hasEnded() && kept.hasEnded() ? going.size() : 0,
        hasAll ? going.size() : allOrphans() - kept.orphans().size(),
        sharing,
        stranded(going, kept.orphans()));
  }

  private boolean goesOn(long rowsRead) {
    return rowsRead < MOST_ROWS && replica.loop().millis() < deadlineMs;
  }

  private long allOrphans() {
    return trash.askAll((to, asOf) -> new Questions.GetSum(to, asOf, 0, 0)).stream()
        .mapToLong(sum -> sum.totals().objects())
        .sum();
  }

  /** The walks may have been cut short, so a parent with this commit's mark counts as going. */
  private IdSet stranded(IdSet going, IdSet kept) {
    List<OfCommit> all =
        trash.askAll((to, asOf) -> new GetParents(to, asOf.position(), otherQuestions)).stream()
            .flatMap(parents -> parents.each().stream())
            .toList();
    IdSet parents = new IdSet();
    all.forEach(question -> parents.addAll(question.ids()));
    IdSet lost = parents.and(going);
    reader.load(parents.without(going).without(kept)).stream()
        .filter(parent -> parent.mark().commit() == commit)
        .forEach(parent -> lost.add(parent.id()));
    return IdSet.of(
        all.stream().filter(it -> it.ids().intersects(lost)).mapToLong(OfCommit::commit).toArray());
  }

  private static Parents parents(Replica replica, Index index, GetParents question) {
    replica.awaitPosition(question.need());
    index.marks().requireBuiltBy(question.need());
    List<OfCommit> each = new ArrayList<>();
    long room = Math.ceilDiv(MOST_PARENTS, replica.partitions());
    for (long commit : question.commits().toArray()) {
      IdSet ids = new IdSet();
      index.marks().trash().find(commit).map(Detach::parents).orElse(List.of()).stream()
          .flatMapToLong(top -> Arrays.stream(top.ids()))
          .distinct()
          .limit(room)
          .forEach(ids::add);
      if (!ids.isEmpty()) {
        each.add(new OfCommit(commit, ids));
        room -= ids.size();
      }
      replica.loop().giveWay();
    }
    return new Parents(each);
  }
}
