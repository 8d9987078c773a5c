package winnow.audit;

import java.util.ArrayList;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.CollectorRecord;
import winnow.model.log.JudgeRecord.Judged;
import winnow.model.log.JudgeRecord.OfBuild;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Verdict;
import winnow.model.message.BuildCalls;
import winnow.model.message.MarkCalls;
import winnow.model.message.MarkCalls.Origin;
import winnow.model.message.MarkCalls.Part;
import winnow.model.message.MarkCalls.Place;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * The marks that the partitions of a partial build had after the last judged commit. A mark over
 * the stores tells which objects had one, and the ledger's history by which commit. Nothing is
 * guessed, since the other partitions still have the rest of those detaches.
 */
final class LostMarks implements FoundGarbage {
  private final AuditTuning tuning;
  private final int partitions;
  private final long reachable;
  private final IdSet dangling;
  private final IdSet garbage;
  private final IdSet unlisted;
  private final boolean agreesWithTheJudge;
  private final IdSet madeUp = new IdSet();
  private final List<Verdict> batches = new ArrayList<>();
  private DetachBatch batch;

  /** In a fiber. The mark must be new, and read the stores as of the last judged commit. */
  LostMarks(Cluster cluster, AuditTuning tuning, BuildCalls.Build build, Mark mark) {
    this.tuning = tuning;
    partitions = cluster.topology().partitions();
    reachable = mark.from(IdSet.of(Ids.ROOT));
    dangling = mark.missing();
    agreesWithTheJudge = dangling.isEmpty() && reachable == build.kept().reachable();
    garbage = mark.unmarked(build::builds);
    unlisted = garbage.copy();
    batch = new DetachBatch(tuning, partitions);
    Place place = new Place(build.kept().through(), 0);
    while (!place.equals(Place.END)) {
      MarkCalls.Page page = cluster.askLedger(new MarkCalls.GetMarks(build.marker(), place, 1));
      page.parts().forEach(this::take);
      place = page.next();
    }
    endBatch();
  }

  /** Throws Unavailable if the stores, the judge and the history do not agree. */
  List<Verdict> batches() {
    if (!agreesWithTheJudge) {
      throw new Unavailable("the root does not reach as many objects as the judge has counted");
    }
    if (!unlisted.isEmpty()) {
      throw new Unavailable("the ledger does not know what detached object " + unlisted.next(0));
    }
    return batches;
  }

  @Override
  public long reachable() {
    return reachable;
  }

  @Override
  public IdSet dangling() {
    return dangling;
  }

  /**
   * The copies have their marks. They lack their queue, and cannot tell which orphans were in it.
   */
  @Override
  public void log(Cluster cluster, Loop loop, AuditTuning limits) {
    for (IdSet rest = garbage.copy(); !rest.isEmpty(); ) {
      cluster.submit(new CollectorRecord.Suspect(rest.take(limits.suspectIds())));
    }
  }

  private void take(Part part) {
    // Even with no orphan here, since any partition may describe those of the others.
    if (part.origin() == Origin.MADE_UP) {
      madeUp.add(part.size().commit());
    }
    for (Orphans group : part.groups()) {
      IdSet ids = group.ids().and(unlisted);
      if (ids.isEmpty()) {
        continue;
      }
      if (!batch.hasRoomFor(part.size())) {
        endBatch();
      }
      unlisted.removeAll(ids);
      batch.add(part, group.top(), ids);
    }
  }

  private void endBatch() {
    batches.add(
        new Verdict(
            0,
            Judged.NOTHING,
            0,
            batch.detaches().stream().map(DetachBatch.Detach::size).toList(),
            batch.detaches().stream().flatMap(detach -> detach.groups().stream()).toList(),
            new IdSet(),
            List.of(),
            new OfBuild(madeUp.copy(), batch.formerParents(), 0, new IdSet())));
    batch = new DetachBatch(tuning, partitions);
  }
}
