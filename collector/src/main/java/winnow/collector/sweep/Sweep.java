package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.limit.Approvals;
import winnow.collector.limit.Causes;
import winnow.collector.limit.LongPaths;
import winnow.collector.limit.OrphanCount;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord.AskApproval;
import winnow.model.message.LimitCalls.Terms;
import winnow.runtime.Unavailable;

/** One attempt at a job: confirm, extend, name the suspects, and reclaim. */
final class Sweep {
  private static final Logger LOG = LoggerFactory.getLogger(Sweep.class);

  /** So many attempts at a job that keeps having to wait take two to three minutes. */
  private static final int TRY_ALL_EVERY = 64;

  /** Most claims are on the dead, where a walk toward the root is wasted. */
  private static final int DOUBT_CLAIMS_EVERY = 4;

  /**
   * A counted job that another sweep blocks is tried again so often before it is split. The other
   * has usually ended by then, and each part would take nearly as many round trips as the whole.
   */
  private static final int TRIES_WHOLE = 3;

  private final SearchContext context;
  private final Job job;
  private final IdSet candidates;
  private final Search search;
  private final Approvals approvals;
  private final LongPaths longPaths;
  private final Reclamations reclamations;
  private final LongUnaryOperator ageMs;
  private final long beganMs;

  /** The commit that this sweep names if it is past the limit, or 0. */
  private long approval;

  /** The sweep limit as it was when this sweep began. */
  private long limit;

  /** Whether its set has to do with a question or an approval, and is not divided by age. */
  private boolean staysWhole;

  private boolean closed;
  private boolean interrupted;

  /** Whether another sweep's set was in the way. */
  private boolean blocked;

  /** The candidates that it has put in the log. */
  private IdSet condemned = new IdSet();

  /** The dead candidates that it has left out of its set, for their age. */
  private IdSet ofOtherAges = new IdSet();

  /**
   * @param ageMs for how long a TID has been due
   */
  Sweep(
      SearchContext context,
      Job job,
      Approvals approvals,
      LongPaths longPaths,
      Reclamations reclamations,
      LongUnaryOperator ageMs) {
    this.ageMs = ageMs;
    this.longPaths = longPaths;
    this.reclamations = reclamations;
    beganMs = context.replica().loop().millis();
    this.approvals = approvals;
    this.context = context;
    this.job = job;
    candidates = job.candidates();
    search = new Search(context);
  }

  /** In a fiber. Every candidate is settled, or in one of the jobs that it returns. */
  List<Job> run() {
    try {
      Terms terms = approvals.terms(context.view().horizon());
      limit = terms.limit();
      List<Job> leftOver = new ArrayList<>(terms.mayBind() ? withinTheLimit(terms) : uncounted());
      // A candidate that was spared, or whose set is still open, is swept again.
      IdSet unsettled = condemned.without(context.replica().reclaimed().among(condemned));
      if (!unsettled.isEmpty() && !job.isEarly()) {
        leftOver.add(job.later(unsettled));
      }
      if (!ofOtherAges.isEmpty()) {
        leftOver.add(job.only(ofOtherAges));
      }
      return leftOver;
    } catch (Unavailable e) {
      LOG.debug("sweep {} will be tried again: {}", context.sweep(), e.getMessage());
      count("sweeps_retried", 1);
      interrupted = true;
      return List.of(job.later(job.candidates()));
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

  private List<Job> uncounted() {
    if (job.isEarly()) {
      return search.decide(candidates) && settle(new IdSet())
          ? List.of()
          : List.of(job.later(candidates));
    }
    return job.thorough() ? thoroughly() : quickly();
  }

  /** Commits that are approved, or known to wait, get jobs of their own. */
  private List<Job> withinTheLimit(Terms terms) {
    Causes causes = Causes.of(candidates, context);
    IdSet rest = candidates.copy();
    List<Job> apart = new ArrayList<>();
    for (Map.Entry<Long, IdSet> entry : causes.byCommit().entrySet()) {
      long commit = entry.getKey();
      IdSet group = entry.getValue().and(rest);
      boolean approved = terms.approves(commit) && !group.equals(candidates);
      if (!group.isEmpty() && (approved || approvals.isAwaited(commit))) {
        apart.add(job.awaiting(commit, group));
        rest.removeAll(group);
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
    List<IdSet> groups = causes.divide(candidates);
    if (!job.reachable()) {
      search.skipReachable();
    }
    // The count would walk all that the search left to an older sweep, and far more slowly.
    if (!triesAll()) {
      search.yieldToOlderSweeps((job.failures() + 1) % DOUBT_CLAIMS_EVERY == 0);
    }
    try {
      OrphanCount count = new OrphanCount(context, search, terms, longPaths);
      if (count.run(candidates, causes) > terms.limit() && groups.size() > 1) {
        return job.split(groups);
      }
      List<AskApproval> questions = count.questions();
      Terms latest = questions.isEmpty() ? terms : ask(questions);
      IdSet members = search.members();
      staysWhole = members.size() > limit || causes.concernTheOperator(latest, members);
      return settleWhatIsFree(count, latest, groups);
    } catch (OrphanCount.Unfinished e) {
      if (groups.size() > 1) {
        return job.split(groups);
      }
      return List.of(job.thorough() ? job.later(candidates) : job.thoroughly(candidates));
    }
  }

  /** What the tops of a question reach stays, and the candidates among it wait for the answer. */
  private List<Job> settleWhatIsFree(OrphanCount count, Terms terms, List<IdSet> groups) {
    IdSet waiting = terms.awaitedAmong(candidates);
    if (waiting.equals(candidates)) {
      return awaiting(terms, waiting, waiting);
    }
    IdSet tops = terms.awaitedAmong(search.members());
    IdSet held = count.membersBelow(tops);
    IdSet free = search.members().without(held);
    waiting.addAll(candidates.and(held));
    tops.addAll(waiting);
    if (free.size() > terms.limit()) {
      approval = count.commitFor(free);
      // An early set may hold earlier commits' orphans, which will have gone when it is sealed.
      if (!terms.approves(approval) && !job.isEarly()) {
        IdSet starts = search.queuedMembers();
        starts.addAll(candidates);
        ask(List.of(new AskApproval(approval, free.size(), starts.and(free))));
        approvals.require(approval, elapsedMs());
        return List.of(job.awaiting(approval, candidates));
      }
    }
    IdSet skipped = search.skipped().and(candidates).without(waiting);
    IdSet unsettled = skipped.copy();
    unsettled.addAll(waiting);
    IdSet undecided = count.undecided().without(waiting);
    unsettled.addAll(undecided);
    if (!settle(free, unsettled)) {
      boolean splits = groups.size() > 1 && job.failures() >= TRIES_WHOLE;
      return splits ? job.split(groups) : List.of(job.later(candidates));
    }
    List<Job> leftOver =
        new ArrayList<>(waiting.isEmpty() ? List.of() : awaiting(terms, tops, waiting));
    if (!skipped.isEmpty()) {
      leftOver.add(job.asReachable(skipped));
    }
    if (!undecided.isEmpty()) {
      leftOver.add(job.thoroughly(undecided));
    }
    return leftOver;
  }

  /** The job of candidates that wait for the question which has some of these tops. */
  private List<Job> awaiting(Terms terms, IdSet tops, IdSet waiting) {
    long commit =
        terms.standing().stream()
            .filter(question -> question.tops().intersects(tops))
            .findFirst()
            .orElseThrow()
            .commit();
    approvals.require(commit, elapsedMs());
    return List.of(job.awaiting(commit, waiting));
  }

  private Terms ask(List<AskApproval> questions) {
    count("sweeps_past_the_limit", questions.size());
    Terms terms = approvals.ask(questions, context.limits().condemnIds());
    if (!questions.stream().allMatch(terms::answersOrHas)) {
      throw new Unavailable("the terms of the sweep limit changed while a question was put");
    }
    return terms;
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
    return settle(search.members(), unsettled);
  }

  private boolean settle(IdSet members, IdSet unsettled) {
    context.suspect(search.suspects());
    if (members.size() >= (job.isEarly() ? context.limits().early().objects() : 1)) {
      IdSet alike = staysWhole ? members : search.ofOneAge(members, ageMs);
      if (!reclamations.run(search, alike, candidates, limit, approval, elapsedMs())) {
        count("sweeps_blocked", 1);
        blocked = true;
        return false;
      }
      closed = true;
      condemned = candidates.and(alike);
      ofOtherAges = candidates.and(members).without(alike);
    }
    if (!job.isEarly()) {
      count("candidates_kept", candidates.without(members).without(unsettled).size());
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
