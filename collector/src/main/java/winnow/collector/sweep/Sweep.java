package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.limit.Approvals;
import winnow.collector.limit.Causes;
import winnow.collector.limit.OrphanCount;
import winnow.collector.search.Scout;
import winnow.collector.search.Search;
import winnow.model.IdSet;
import winnow.model.message.LimitCalls.Terms;
import winnow.runtime.Unavailable;

/** One attempt at a job: confirm, extend, name the suspects, and reclaim. */
final class Sweep {
  private static final Logger LOG = LoggerFactory.getLogger(Sweep.class);

  private final Scout scout;
  private final Job job;
  private final IdSet candidates;
  private final Search search;
  private final Approvals approvals;
  private final Reclamations reclamations;
  private final long beganMs;

  /** The commit that this sweep names if it is past the limit, or 0. */
  private long approval;

  private boolean closed;
  private boolean interrupted;

  /** Whether another sweep's set was in the way. */
  private boolean blocked;

  /** The candidates that it has put in the log. */
  private IdSet condemned = new IdSet();

  Sweep(Scout scout, Job job, Approvals approvals, Reclamations reclamations) {
    this.reclamations = reclamations;
    beganMs = scout.replica().loop().millis();
    this.approvals = approvals;
    this.scout = scout;
    this.job = job;
    candidates = job.candidates();
    search = new Search(scout);
  }

  /** In a fiber. Every candidate is settled, or in one of the jobs that it returns. */
  List<Job> run() {
    try {
      Terms terms = approvals.terms(scout.view().horizon());
      List<Job> leftOver = new ArrayList<>(terms.mayBind() ? withinTheLimit(terms) : uncounted());
      // A candidate that was spared, or whose set is still open, is swept again.
      IdSet unsettled = condemned.without(scout.replica().reclaimed().among(condemned));
      if (!unsettled.isEmpty() && !job.isEarly()) {
        leftOver.add(job.later(unsettled));
      }
      return leftOver;
    } catch (Unavailable e) {
      LOG.debug("sweep {} will be tried again: {}", scout.sweep(), e.getMessage());
      count("sweeps_retried", 1);
      interrupted = true;
      return List.of(job.later(job.candidates()));
    } finally {
      search.end(interrupted || blocked);
    }
  }

  /** Whether it got as far as closing a set. */
  boolean hasCondemned() {
    return closed;
  }

  /** Whether a failure stopped it, so that the next attempt may use its work. */
  boolean wasInterrupted() {
    return interrupted;
  }

  private List<Job> uncounted() {
    if (job.isEarly()) {
      return search.decide(candidates) && settle(new IdSet())
          ? List.of()
          : List.of(job.later(candidates));
    }
    return job.thorough() ? thoroughly() : quickly();
  }

  /**
   * Commits that are approved, or known to wait, get jobs of their own and are not counted again.
   */
  private List<Job> withinTheLimit(Terms terms) {
    Causes causes = Causes.of(candidates, scout);
    IdSet rest = candidates.copy();
    List<Job> apart = new ArrayList<>();
    for (Map.Entry<Long, IdSet> group : causes.byCommit().entrySet()) {
      long commit = group.getKey();
      if (terms.approves(commit) && group.getValue().equals(candidates)) {
        approval = commit;
        return uncounted();
      }
      if (terms.approves(commit) || approvals.isAwaited(commit)) {
        apart.add(job.awaiting(commit, group.getValue()));
        rest.removeAll(group.getValue());
      }
    }
    if (apart.isEmpty()) {
      return counted(terms, causes);
    }
    if (!rest.isEmpty()) {
      apart.add(job.only(rest));
    }
    return apart;
  }

  /** If all the job's commits together are within the limit, so is each. Otherwise it is split. */
  private List<Job> counted(Terms terms, Causes causes) {
    Optional<Causes> found = OrphanCount.run(scout, search, candidates, terms.limit());
    long objects = search.members().size();
    List<IdSet> groups = causes.divide(candidates);
    if (groups.size() > 1 && (found.isEmpty() || objects > terms.limit())) {
      return job.split(groups);
    }
    if (found.isEmpty()) {
      return List.of(job.thorough() ? job.later(candidates) : job.thoroughly(candidates));
    }
    approval = found.get().main();
    if (!terms.allows(approval, objects)) {
      count("sweeps_past_the_limit", 1);
      approvals.require(approval, objects, elapsedMs());
      return List.of(job.awaiting(approval, candidates));
    }
    if (settle(new IdSet())) {
      return List.of();
    }
    return groups.size() > 1 ? job.split(groups) : List.of(job.later(candidates));
  }

  private List<Job> quickly() {
    IdSet undecided = search.confirm(candidates);
    if (!search.extend(scout.limits().quickRows())) {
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
    jobs.addAll(job.split(candidates.without(first)));
    return jobs;
  }

  private List<Job> thoroughly() {
    count("sweeps_thorough", 1);
    IdSet parked = search.exhaust(candidates);
    count("candidates_parked", parked.size());

    if (!settle(parked)) {
      return List.of(job.later(job.candidates()));
    }
    return parked.isEmpty() ? List.of() : List.of(job.later(parked));
  }

  /** Returns false if another sweep is in the way. */
  private boolean settle(IdSet unsettled) {
    IdSet members = search.members();
    scout.suspect(search.suspects());
    if (members.size() >= (job.isEarly() ? scout.limits().early().objects() : 1)) {
      if (!reclamations.run(search.scoutForMembers(), members, candidates, approval, elapsedMs())) {
        count("sweeps_blocked", 1);
        blocked = true;
        return false;
      }
      closed = true;
      condemned = candidates.and(members);
    }
    if (!job.isEarly()) {
      count("candidates_kept", candidates.without(members).without(unsettled).size());
    }
    return true;
  }

  long elapsedMs() {
    return scout.replica().loop().millis() - beganMs;
  }

  private void count(String counter, long amount) {
    scout.replica().counters().get(counter).add(amount);
  }
}
