package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.Index;
import winnow.collector.index.Marks;
import winnow.collector.judge.Judge;
import winnow.collector.limit.Approvals;
import winnow.collector.limit.QuestionReview;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Records;
import winnow.collector.search.Search;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;

/**
 * Runs a partition's sweeps while this copy leads it, and saves the cursor behind them.
 *
 * <p>Quick, thorough and early sweeps have separate lanes, so that a long one holds up no small
 * one.
 */
public final class Sweeper {
  private static final int GATHERINGS_A_CURSOR = 8;

  /** A sweep is small if it has less than one part in so many of the candidates that it may. */
  private static final int SMALL_PART = 8;

  /** A tangled job that comes to a tangle again rests for so many times as long as it took. */
  private static final int REST_TIMES = 8;

  private static final long LONGEST_REST_MS = 20_000;

  private static final class Lane {
    final List<Backlog.Task> waiting = new ArrayList<>();
    final List<Backlog.Task> running = new ArrayList<>();
  }

  private final Replica replica;

  private final CandidateQueue queue;
  private final Marks marks;

  private final CollectorTuning limits;
  private final long gatherMs;

  /** After a small sweep, no candidates are taken for so much longer than they always gather. */
  private final long restMs;

  private final SearchContexts contexts;
  private final WasteBudget waste;
  private final Reclamations reclamations;
  private final LargeGroups largeGroups;
  private final Backlog backlog;
  private final OldestCandidate oldest;
  private final Approvals approvals;

  private final Lane quick = new Lane();
  private final Lane thorough = new Lane();
  private final Lane early = new Lane();

  /**
   * If all of a job's candidates lead into one tangle, each of its parts wastes a quick sweep. At
   * full speed those would leave no time for the thorough sweep that decides the tangle.
   */
  private final Lane tangled = new Lane();

  /** The search of each job that has one under way. */
  private final IdentityHashMap<Job, Search> searches = new IdentityHashMap<>();

  private long restsUntilMs = Long.MIN_VALUE;
  private int tasks;
  private int earlyTasks;

  public Sweeper(Replica replica, Index index, IndexClient copies, CollectorTuning limits) {

    this.replica = replica;

    queue = index.queue();
    marks = index.marks();
    approvals = new Approvals(replica);
    contexts = new SearchContexts(replica, index, copies, approvals);
    QuestionReview review =
        new QuestionReview(replica, index, copies, approvals, limits.condemnIds());
    if (replica.partition() == Judge.partition(replica.partitions())) {
      review.start();
    }
    waste = new WasteBudget(replica, limits.early().wasteMs());
    reclamations = new Reclamations(replica, contexts, waste, this::scheduleEarly);
    largeGroups = new LargeGroups(replica, index);
    this.limits = limits;
    backlog = new Backlog(queue, limits.sweepCandidates());
    oldest =
        new OldestCandidate(
            replica,
            index,
            new LaterUses(replica, copies),
            approvals,
            backlog::settledThrough,
            () -> !maySweep());

    gatherMs = Records.gatherMs(replica);
    restMs = Records.sweepPauseMs(replica) - gatherMs;
    replica.loop().repeat(gatherMs, this::adoptAndGather);
    replica.loop().repeat(gatherMs, this::prepareEarly);

    replica.loop().repeat(GATHERINGS_A_CURSOR * gatherMs, this::saveCursor);
  }

  public Approvals approvals() {
    return approvals;
  }

  /** Takes the sets of commits that overtake the judge. */
  public Judge.Reclaimer forOvertaking() {
    return new OvertakingSets(this::maySweep, approvals, contexts, reclamations);
  }

  /** The log's clock when the oldest candidate fell due that may still lead to an orphan. */
  public long settledMs() {
    return oldest.dueMs();
  }

  /** Whether it is putting a large set in the log. */
  public boolean isCondemningMuch() {
    return reclamations.isCondemningMuch();
  }

  /** Whether due candidates have been waiting for a sweep to take them. */
  public boolean isBehind() {
    return maySweep() && backlog.isBehind(replica.time().clockMs() - 2 * gatherMs - restMs);
  }

  /** A new index serves during its audit, and has marks only after that. */
  private boolean maySweep() {
    return !marks.awaitsOldGarbage()
        && replica.leads()
        && !replica.paused()
        && !replica.time().held();
  }

  private void adoptAndGather() {
    if (maySweep()) {
      reclamations.adopt();
      List.copyOf(thorough.running).forEach(this::relieve);
      gather();
    }
  }

  /** Gives the candidates that wait for another's long walk a job of their own. */
  private void relieve(Backlog.Task task) {
    IdSet others = task.job().candidates().without(workedOn(task.job()));
    if (!others.isEmpty() && Objects.requireNonNull(searches.get(task.job())).leaveOthers()) {
      schedule(Backlog.beside(task, task.job().only(others)));
    }
  }

  /** A running job's candidates, less those that only wait for another's long walk. */
  private IdSet workedOn(Job job) {
    Search search = searches.get(job);
    OptionalLong climbing = search == null ? OptionalLong.empty() : search.longClimb();
    return climbing.isPresent() ? IdSet.of(climbing.getAsLong()) : job.candidates();
  }

  private void prepareEarly() {
    if (!maySweep()) {
      largeGroups.forgetOffers();
    } else if (earlyTasks < limits.sweeping().mostJobs()) {
      largeGroups.offerEarly(this::scheduleEarly);
    }
  }

  private void scheduleEarly(Job job) {
    schedule(Backlog.early(job));
  }

  private void gather() {
    while (maySweep()
        && quick.waiting.isEmpty()
        && tasks < limits.sweeping().mostJobs()
        && replica.loop().millis() >= restsUntilMs) {
      List<Backlog.Task> taken = backlog.take();
      taken.forEach(this::schedule);
      if (taken.isEmpty()) {
        break;
      }
      long candidates = taken.stream().mapToLong(task -> task.job().candidates().size()).sum();
      if (restMs > 0 && candidates * SMALL_PART < limits.sweepCandidates() && !backlog.hasMore()) {
        restsUntilMs = replica.loop().millis() + restMs;
      }
    }
    startSweeps(quick);
    startSweeps(thorough);
    startSweeps(early);
    startSweeps(tangled);
  }

  private void schedule(Backlog.Task task) {
    if (task.job().sparedFrom() != 0) {
      replica
          .loop()
          .spawn(
              () -> {
                PreparedWait.await(replica, task.job().sparedFrom());
                enqueue(task);
              });
    } else if (task.job().awaited() == 0) {
      enqueue(task);
    } else {
      approvals.admit(task.job().awaited(), () -> enqueue(task));
    }
  }

  private void enqueue(Backlog.Task task) {
    count(task.job(), 1);
    Lane lane = laneOf(task.job());
    Runnable enter =
        () -> {
          lane.waiting.add(task);
          startSweeps(lane);
        };
    long delay = task.job().delayMs();
    if (delay == 0) {
      enter.run();
    } else {
      replica.loop().after(replica.loop().random().nextLong(delay, 2 * delay), enter);
    }
  }

  private Lane laneOf(Job job) {
    if (job.isEarly()) {
      return early;
    }
    if (job.thorough()) {
      return thorough;
    }
    return job.tangled() ? tangled : quick;
  }

  private void count(Job job, int change) {
    if (job.isEarly()) {
      earlyTasks += change;
    } else {
      tasks += change;
    }
  }

  private void startSweeps(Lane lane) {
    while (maySweep() && lane.running.size() < widthOf(lane) && !lane.waiting.isEmpty()) {
      Backlog.Task task = lane.waiting.remove(lane == quick ? oldestOf(lane.waiting) : 0);
      lane.running.add(task);
      replica.loop().spawn(() -> run(lane, task));
    }
  }

  /** A job that an election has interrupted must not wait behind those that came after it. */
  private static int oldestOf(List<Backlog.Task> tasks) {
    return IntStream.range(0, tasks.size())
        .boxed()
        .min(Comparator.comparingLong(at -> tasks.get(at).ticket().listedMs))
        .orElseThrow();
  }

  private int widthOf(Lane lane) {
    return lane == tangled ? 1 : limits.sweeping().laneSweeps();
  }

  private void run(Lane lane, Backlog.Task task) {
    long beganMs = replica.loop().millis();
    List<Job> leftOver = task.job().isEarly() ? sweepEarly(task.job()) : sweepDue(task);
    Search search = searches.get(task.job());
    if (lane == tangled && search != null && search.isTangled()) {
      replica
          .loop()
          .sleep(Math.min(REST_TIMES * (replica.loop().millis() - beganMs), LONGEST_REST_MS));
    }
    if (leftOver.stream().anyMatch(job -> job.failures() > task.job().failures())) {
      reclamations.restWhileBehind();
    }
    lane.running.remove(task);
    searches.remove(task.job());
    count(task.job(), -1);
    backlog.finish(task, leftOver).forEach(this::schedule);

    startSweeps(lane);
    if (backlog.isBehind(replica.time().clockMs() - gatherMs)) {
      gather();
    }
  }

  /**
   * A candidate waits for the work on it that is under way, unless that is not yet due. That
   * includes the judge's: until its verdict, each path that is lowered would be queued again whole.
   */
  private List<Job> sweepDue(Backlog.Task task) {
    Job job = task.job();
    long floor = replica.time().floor();
    IdSet free = unreclaimed(job);
    IdSet busy = reclamations.held(free, floor);
    busy.addAll(marks.drafts().revivedAmong(free));
    early.running.stream()
        .map(Backlog.Task::job)
        .filter(begun -> begun.earlyDue() <= floor)
        .forEach(begun -> busy.addAll(free.and(workedOn(begun))));
    free.removeAll(busy);
    List<Job> leftOver = new ArrayList<>(busy.isEmpty() ? List.of() : List.of(job.later(busy)));
    if (job.whole() == 0) {
      // They start at once, since the other candidates may lead into them and take long.
      largeGroups.takeFrom(free, job).forEach(whole -> schedule(Backlog.beside(task, whole)));
    }
    if (!free.isEmpty()) {
      SearchContext context;
      try {
        context = contexts.forDue(job, task.ticket());
      } catch (Unavailable e) {
        leftOver.add(job.later(free).whole(job.whole()));
        return leftOver;
      }
      Sweep sweep = new Sweep(context, job.only(free).whole(job.whole()), reclamations, contexts);
      searches.put(job, sweep.search());
      leftOver.addAll(sweep.run());
      if (!job.thorough()) {
        // Failures come from overload as often as not, so their age buys them no haste.
        long overdueMs = replica.time().clockMs() - context.view().dueMs();
        contexts.payFor(
            context, free.size(), sweep.wasInterrupted() ? -Replica.LAZY_MS : overdueMs);
      }
    }
    return leftOver;
  }

  private List<Job> sweepEarly(Job job) {
    IdSet free = unreclaimed(job);
    free.removeAll(reclamations.held(free, job.earlyDue()));
    if (free.isEmpty() || job.earlyDue() <= replica.time().floor() || isRepeated(job)) {
      return List.of();
    }
    if (job.earlyDue() > marks.judged().through()
        || waste.isSpent()
        || reclamations.early() >= limits.early().sets()) {
      return List.of(job.later(free).whole(job.whole()));
    }
    try {
      SearchContext context = contexts.forEarly(free, job.earlyDue());
      Sweep sweep = new Sweep(context, job.only(free).whole(job.whole()), reclamations, contexts);
      searches.put(job, sweep.search());
      List<Job> leftOver = context.wanted().getAsBoolean() ? sweep.run() : List.of();
      if (!sweep.hasCondemned() && !(sweep.wasInterrupted() && context.wanted().getAsBoolean())) {
        waste.charge(sweep.elapsedMs());
      }
      return leftOver;
    } catch (Unavailable e) {
      return List.of(job.later(free).whole(job.whole()));
    }
  }

  /** After a pause or a hold, both the marks and a lost set's coordinator ask for its sweep. */
  private boolean isRepeated(Job job) {
    return early.running.stream()
            .map(Backlog.Task::job)
            .filter(begun -> begun.earlyDue() == job.earlyDue())
            .filter(begun -> job.candidates().without(begun.candidates()).isEmpty())
            .count()
        > 1;
  }

  private IdSet unreclaimed(Job job) {
    return job.candidates().without(replica.reclaimed().among(job.candidates()));
  }

  private void saveCursor() {
    long position = backlog.settledThrough();
    if (queue.hasDueThrough(position)) {
      recordSettled(0, position);
    }
    backlog.settledAhead().forEach(stretch -> recordSettled(stretch.after(), stretch.through()));
  }

  private void recordSettled(long after, long through) {
    var cursor = new CollectorRecord.Cursor(replica.partition(), through, after);
    replica.awaitPosition(replica.cluster().submit(cursor));
  }
}
