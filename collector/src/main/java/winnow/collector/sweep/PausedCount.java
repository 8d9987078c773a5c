package winnow.collector.sweep;

import java.util.List;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.Index;
import winnow.collector.limit.Approvals;
import winnow.collector.limit.Causes;
import winnow.collector.limit.LongPaths;
import winnow.collector.limit.OrphanCount;
import winnow.collector.reading.IndexClient;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.message.LimitCalls;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Counts due candidates against the sweep limit while a pause or a hold stops the sweeps, and asks
 * about the commits that pass it. That is when operators re-link, and what they leave of a large
 * detach must still wait. It condemns and settles nothing.
 */
public final class PausedCount {
  private final Replica replica;
  private final Index index;
  private final SearchContexts contexts;
  private final Approvals approvals;
  private final LongPaths longPaths = new LongPaths();

  /** The due lists through this position have been counted against {@link #countedLimit}. */
  private long countedThrough;

  private long countedLimit;

  private PausedCount(Replica replica, Index index, IndexClient copies) {
    this.replica = replica;
    this.index = index;
    contexts = new SearchContexts(replica, index, copies, _ -> {});
    approvals = new Approvals(replica);
  }

  public static void start(Replica replica, Index index, IndexClient copies) {
    replica.loop().repeat(LimitCalls.POLL_MS, new PausedCount(replica, index, copies)::run);
  }

  private boolean isNeeded() {
    return index.era().hasStarted()
        && replica.leads()
        && (replica.paused() || replica.time().held());
  }

  /** In a fiber. After {@link Unavailable}, the next call goes on where this one was. */
  private void run() {
    while (isNeeded() && index.queue().hasDueThrough(replica.position())) {
      LimitCalls.Terms terms = approvals.terms(replica.time().floor());
      if (terms.limit() < countedLimit) {
        countedThrough = 0;
      }
      countedLimit = terms.limit();
      int batch = index.limits().sweepCandidates();
      List<CandidateQueue.Due> dues = index.queue().dueAfter(countedThrough, batch);
      if (!terms.mayBind() || dues.isEmpty()) {
        return;
      }
      IdSet candidates = new IdSet();
      dues.forEach(due -> candidates.addAll(due.ids()));
      while (!candidates.isEmpty()) {
        count(Job.due(candidates.take(batch)));
      }
      countedThrough = dues.getLast().position();
    }
  }

  /** If all the job's commits together are within the limit, so is each. Otherwise it is split. */
  private void count(Job job) {
    SearchContext context = contexts.forCount(this::isNeeded);
    LimitCalls.Terms terms = approvals.terms(context.view().horizon());
    IdSet candidates = job.candidates().without(replica.reclaimed().among(job.candidates()));
    candidates.removeAll(terms.awaitedAmong(candidates));
    if (candidates.isEmpty()) {
      return;
    }
    Causes causes = Causes.of(candidates, context);
    List<IdSet> groups = causes.divide(candidates);
    Search search = new Search(context);
    search.skipReachable();
    try {
      OrphanCount count = new OrphanCount(context, search, terms, longPaths);
      if (count.run(candidates, causes) <= terms.limit()) {
        return;
      }
      if (groups.size() == 1) {
        approvals.ask(count.questions(), context.limits().condemnIds());
        return;
      }
    } catch (OrphanCount.Unfinished e) {
      throw new Unavailable("another search is in the way of the count");
    } finally {
      search.end(false);
    }
    job.split(groups).forEach(this::count);
  }
}
