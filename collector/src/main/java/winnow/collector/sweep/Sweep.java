package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.collector.index.trash.Mark;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;
import winnow.runtime.Unavailable;

/** One attempt at a job: confirm, extend, name the suspects, and reclaim. */
final class Sweep {
  /** So many attempts at a job that keeps having to wait take two to three minutes. */
  private static final int TRY_ALL_EVERY = 64;

  /** Enough to outlast the unfinished set of a coordinator that has died. */
  private static final int TRIES_AS_MARKED = 6;

  private final SearchContext context;
  private final Job job;
  private final IdSet candidates;
  private final Search search;

  private final Reclamations reclamations;
  private final SearchContexts contexts;
  private final long beganMs;

  private boolean closed;
  private boolean interrupted;

  /** Whether another sweep's set was in the way. */
  private boolean blocked;

  /** The candidates that it has put in the log. */
  private IdSet condemned = new IdSet();

  Sweep(SearchContext context, Job job, Reclamations reclamations, SearchContexts contexts) {
    this.contexts = contexts;
    this.reclamations = reclamations;
    beganMs = context.replica().loop().millis();
    this.context = context;
    this.job = job;
    candidates = job.candidates();
    search = new Search(context);
  }

  /** In a fiber. Every candidate is settled, or in one of the jobs that it returns. */
  List<Job> run() {
    try {

      List<Job> leftOver = new ArrayList<>(decide());
      // A candidate that was spared, or whose set is still open, is swept again.
      IdSet unsettled = condemned.without(context.replica().reclaimed().among(condemned));
      if (!unsettled.isEmpty() && !job.isEarly()) {
        boolean isLarge = search.members().size() >= context.limits().early().objects();
        leftOver.add(isLarge ? job.spared(unsettled, context.sweep()) : job.later(unsettled));
      }
      Map<Long, IdSet> waiting = new TreeMap<>();
      search
          .waiting()
          .forEach(
              id ->
                  waiting.computeIfAbsent(contexts.markOf(id).commit(), _ -> new IdSet()).add(id));
      waiting.forEach((commit, ids) -> leftOver.add(job.awaiting(commit, ids)));
      return leftOver;
    } catch (Unavailable e) {
      context.copies().failures().add(e);
      count("sweeps_retried", 1);
      interrupted = true;
      return List.of(job.later(job.candidates()).whole(job.whole()));
    } finally {
      search.end(interrupted || blocked);
    }
  }

  Search search() {
    return search;
  }

  /** Whether it got as far as closing a set. */
  boolean hasCondemned() {
    return closed;
  }

  /** Whether a failure stopped it, so that the next attempt may use its work. */
  boolean wasInterrupted() {
    return interrupted;
  }

  private List<Job> decide() {
    if (job.whole() != 0) {
      return wholly();
    }
    if (job.isEarly()) {
      return search.decide(candidates) && settle(new IdSet())
          ? List.of()
          : List.of(job.later(candidates));
    }
    return job.thorough() ? thoroughly() : quickly();
  }

  /** The judge has walked the set already. If the witnesses find it open, a search follows. */
  private List<Job> wholly() {
    Mark top = contexts.markOf(candidates.next(0));
    if (top.commit() != job.whole()) {
      // It has been reachable again, so its mark no longer says how large that commit was.
      return List.of(job.later(candidates));
    }
    if (context.view().allowance().waits(top.size())) {
      return List.of(job.awaiting(job.whole(), candidates).whole(job.whole()));
    }
    search.takeGroup(job.whole(), candidates.next(0));
    boolean searches = !settle(new IdSet()) || !(closed || job.isEarly());
    if (blocked && (job.failures() < TRIES_AS_MARKED || reclamations.awaitRival(job.whole()))) {
      return List.of(job.later(candidates).whole(job.whole()));
    }
    return searches ? List.of(job.later(candidates)) : List.of();
  }

  private List<Job> quickly() {
    IdSet undecided = search.confirm(candidates);
    if (!search.extend(context.limits().quickRows())) {
      return outgrown();
    }
    if (!settle(undecided)) {
      return candidates.size() == 1 ? List.of(job.later(candidates)) : job.split(candidates);
    }
    return undecided.isEmpty() ? List.of() : List.of(job.thoroughly(undecided));
  }

  /**
   * Some of the candidates lead to a large set. Splitting finds them if they are few. If they are
   * many, the one that goes ahead is likely to be among them, and its claims will stop the others.
   */
  private List<Job> outgrown() {
    IdSet first = candidates.and(search.members()).take(1);
    List<Job> jobs = new ArrayList<>(List.of(job.thoroughly(first)));
    jobs.addAll((search.isTangled() ? job.asTangled() : job).split(candidates.without(first)));
    return jobs;
  }

  private List<Job> thoroughly() {
    count("sweeps_thorough", 1);
    IdSet parked = triesAll() ? exhaustEach() : search.exhaust(candidates);
    count("candidates_parked", parked.size());

    if (!settle(parked)) {
      return List.of(job.later(job.candidates()));
    }
    return parked.isEmpty() ? List.of() : List.of(job.later(parked));
  }

  private boolean triesAll() {
    return (job.failures() + 1) % TRY_ALL_EVERY == 0;
  }

  /** The search skips the rest once a few have to wait, and an orphan may be among that rest. */
  private IdSet exhaustEach() {
    IdSet parked = new IdSet();
    candidates.forEach(candidate -> parked.addAll(search.exhaust(IdSet.of(candidate))));
    return parked.without(search.members());
  }

  /** Returns false if another sweep is in the way. */
  private boolean settle(IdSet unsettled) {
    IdSet members = search.members();
    context.suspect(search.suspects());
    if (members.size() >= (job.isEarly() ? context.limits().early().objects() : 1)) {
      var handover =
          new SweepRecord.Handover(
              context.replica().partition(),
              0,
              candidates.and(members),
              context.copies().asked(),
              Math.max(search.due(), contexts.waitedThrough(candidates)),
              job.whole() != 0);
      if (!reclamations.run(search.scoutForMembers(), members, handover, elapsedMs())) {
        count("sweeps_blocked", 1);
        blocked = true;
        return false;
      }
      closed = true;
      condemned = candidates.and(members);
    }
    if (!job.isEarly()) {
      count(
          "candidates_kept",
          candidates.without(members).without(unsettled).without(search.waiting()).size());
    }
    return true;
  }

  long elapsedMs() {
    return context.replica().loop().millis() - beganMs;
  }

  private void count(String counter, long amount) {
    context.replica().counters().get(counter).add(amount);
  }
}
