package winnow.collector;

import java.util.List;
import java.util.concurrent.Semaphore;
import winnow.collector.analyser.Share;
import winnow.collector.explain.ExplainService;
import winnow.collector.explain.ReclaimHistory;
import winnow.collector.explain.TrashService;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.SpareMemory;
import winnow.collector.index.WindowReplay;
import winnow.collector.judge.Judge;
import winnow.collector.judge.JudgeService;
import winnow.collector.purge.LostReleases;
import winnow.collector.purge.Purger;
import winnow.collector.purge.SurvivorLookup;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.TrashWalkService;
import winnow.collector.rebuild.HintSetter;
import winnow.collector.rebuild.SupportMender;
import winnow.collector.safety.Witness;
import winnow.collector.search.SearchService;
import winnow.collector.sweep.Sweeper;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.message.IndexCalls;
import winnow.model.message.Waits;
import winnow.replica.PartitionState;
import winnow.replica.Replica;
import winnow.runtime.ServedCall;

/** One copy of one index partition, with the services and background work that go with it. */
final class IndexPartition implements PartitionState<Share> {
  /** An undo asks for many smaller pages, and must not wait for previews to end. */
  private static final int MOST_REFERRERS_UNCHARGED = 4_096;

  private final Replica replica;
  private final Witness witness;
  private final Index index;
  private final TrashService trash;
  private final TrashWalkService trashWalks;

  private final IndexClient copies;
  private final Sweeper sweeper;
  private final Judge judge;
  private final Purger purger;

  IndexPartition(
      Replica replica, CollectorTuning limits, SpareMemory spare, Semaphore dearSearches) {
    this.replica = replica;
    witness = new Witness(replica);
    ReclaimHistory history = new ReclaimHistory(replica, limits.paging().historyBytes());
    index = new Index(replica, limits, spare, this::beforeUse, history);
    trash = new TrashService(replica, index);
    trashWalks = new TrashWalkService(replica, index);

    SurvivorLookup.serve(replica, index);
    HintSetter.serve(replica, index);

    SearchService.serve(replica, index);
    replica.network().serve(IndexCalls.GetReferrers.class, replica.partition(), this::referrers);
    copies = new IndexClient(replica, limits);
    JudgeService.serve(replica, index, copies, trash::hasUses);
    witness.serve(index, copies);
    LostReleases.serve(replica, index, copies);
    sweeper = new Sweeper(replica, index, copies, limits);
    judge = Judge.start(replica, index, copies, sweeper.forOvertaking(), dearSearches);
    if (replica.partition() == Judge.partition(replica.partitions())) {
      SupportMender.start(replica, limits, judge.supports(), copies.slow()::contains);
    }
    ExplainService.serve(replica, index, history, judge, sweeper.approvals());
    purger = new Purger(replica, index, copies, limits, sweeper::isBehind);
  }

  @Override
  public void apply(long tid, Share share) {
    applyInParts(tid, share, () -> {});
  }

  @Override
  public Runnable readingAhead(List<Share> shares, IdSet dying) {
    return index.ahead().forRecords(shares, dying);
  }

  @Override
  public long divisibleBytes(Share share) {
    return share instanceof Share.Uses commit ? commit.uses().bytes().length : 0;
  }

  @Override
  public void applyInParts(long tid, Share share, Runnable maySave) {
    index.apply(tid, share, maySave);
  }

  @Override
  public void finishParts(Runnable maySave) {
    index.finishCommit(maySave);
  }

  @Override
  public void finishBuild() {
    WindowReplay.run(replica, index);
  }

  @Override
  public void notice(long tid, Notice notice) {
    if (notice instanceof Notice.Tick tick) {
      index.tick(tid, tick);
    } else if (notice instanceof Notice.Rebuild) {
      index.outlive(tid);
    }
  }

  @Override
  public void ended(OpenSet set) {
    witness.ended(set);
  }

  @Override
  public void reclaim(long tid, long clockMs, IdSet ids) {
    witness.beforePurge(ids);
    index.reclaim(tid, clockMs, ids);
  }

  @Override
  public Runnable flush() {
    index.flush();
    return () -> {};
  }

  @Override
  public long settledMs() {
    return Math.min(sweeper.settledMs(), purger.settledMs());
  }

  @Override
  public boolean isOnLongWork() {
    return judge.isOnALongWalk() || sweeper.isCondemningMuch();
  }

  @Override
  public Waits waits() {
    if (!replica.leads()) {
      return Waits.NONE;
    }

    return new Waits(
        0,
        0,
        judge.isOnALongWalk(),
        judge.delay().orElse(""),
        copies.failures().lastingCause().orElse(""));
  }

  @Override
  public void close() {
    index.close();
  }

  private void beforeUse(Row old) {
    witness.beforeUse(old);
    trash.beforeUse(old);
    trashWalks.beforeUse(old);
  }

  private IndexCalls.Referrers referrers(IndexCalls.GetReferrers request) {
    replica.awaitPosition(request.need());
    if (request.limit() > MOST_REFERRERS_UNCHARGED) {
      // A page is held as it is read, in the encoder's growing buffer, and as it is sent.
      ServedCall.charge(4L * Long.BYTES * request.limit());
    }
    long id = request.id();
    index.ahead().rows(id);
    replica.rows().readAhead(() -> index.referrers().spilled(id, request.from(), request.limit()));
    Row row = replica.reclaimed().contains(id) ? null : index.row(id);
    long[] ids =
        row == null
            ? new long[0]
            : index.referrers().list(id, row.referrers(), request.from(), request.limit());
    return new IndexCalls.Referrers(replica.position(), ids);
  }
}
