package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.search.Scout;
import winnow.collector.search.Search;
import winnow.model.IdSet;
import winnow.runtime.Unavailable;

/** One attempt at a job: confirm, extend, reclaim, and name the suspects. */
final class Sweep {
  private static final Logger LOG = LoggerFactory.getLogger(Sweep.class);

  private final Scout scout;
  private final Job job;
  private final IdSet candidates;
  private final Search search;

  Sweep(Scout scout, Job job) {
    this.scout = scout;
    this.job = job;
    candidates = job.candidates().without(scout.replica().reclaimed().among(job.candidates()));
    search = new Search(scout);
  }

  /** In a fiber. Every candidate is settled, or in one of the jobs that it returns. */
  List<Job> run() {
    try {
      return job.thorough() ? thoroughly() : quickly();
    } catch (Unavailable e) {
      LOG.debug("sweep {} will be tried again: {}", scout.sweep(), e.getMessage());
      count("sweeps_retried", 1);
      return List.of(job.later(job.candidates()));
    } finally {
      search.dropClaims();
    }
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
    IdSet suspects = search.suspects();
    long kept = candidates.without(search.members()).without(unsettled).size();
    if (!search.members().isEmpty() && !Reclamation.run(scout, search.members(), suspects)) {
      count("sweeps_blocked", 1);
      return false;
    }
    scout.suspect(suspects);
    count("candidates_kept", kept);
    return true;
  }

  private void count(String counter, long amount) {
    scout.replica().counters().get(counter).add(amount);
  }
}
