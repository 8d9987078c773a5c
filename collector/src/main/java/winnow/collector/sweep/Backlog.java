package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.DueTimes;
import winnow.model.IdSet;

/**
 * The due candidates that this copy has taken from the queue, until they are settled. They settle
 * in any order; the cursor may pass only what has nothing unsettled before it.
 */
final class Backlog {
  /** What was taken from the queue at one time. */
  static final class Ticket {
    /** The position before these candidates. It is also their age among competing sweeps. */
    final long after;

    final long dueMs;
    int jobs;

    private Ticket(long after, long dueMs) {
      this.after = after;
      this.dueMs = dueMs;
    }
  }

  /** A job and the ticket that waits for it. */
  record Task(Job job, Ticket ticket) {}

  private final CandidateQueue queue;
  private final int jobSize;
  private final Set<Ticket> unsettled = new LinkedHashSet<>();
  private long taken;

  Backlog(CandidateQueue queue, int jobSize) {
    this.queue = queue;
    this.jobSize = jobSize;
  }

  /** The next due candidates. It is empty only if there are none. */
  List<Task> take() {
    while (true) {
      List<CandidateQueue.Due> dues = queue.dueAfter(taken, jobSize);
      if (dues.isEmpty()) {
        return List.of();
      }
      taken = dues.getLast().position();
      List<Job> jobs = jobs(dues);
      if (!jobs.isEmpty()) {
        long dueMs = dues.stream().mapToLong(CandidateQueue.Due::sinceMs).min().orElseThrow();
        Ticket ticket = new Ticket(dues.getFirst().position() - 1, dueMs);
        unsettled.add(ticket);
        return tasks(ticket, jobs);
      }
    }
  }

  /** What was handed on keeps its own due time, and so shares a job only with work of that time. */
  private List<Job> jobs(List<CandidateQueue.Due> dues) {
    NavigableMap<Long, IdSet> byPeriod = new TreeMap<>();
    for (CandidateQueue.Due due : dues) {
      long period = due.wasHandedOn() ? DueTimes.period(due.sinceMs()) : Long.MAX_VALUE;
      byPeriod.computeIfAbsent(period, _ -> new IdSet()).addAll(due.ids());
    }
    List<Job> jobs = new ArrayList<>();
    IdSet inAJob = new IdSet();
    for (IdSet listed : byPeriod.reversed().values()) {
      for (IdSet ids = listed.without(inAJob); !ids.isEmpty(); ) {
        jobs.add(Job.due(ids.take(jobSize)));
      }
      inAJob.addAll(listed);
    }
    return jobs;
  }

  /** An early job settles nothing, so the cursor does not wait for its ticket. */
  static Task early(Job job) {
    return tasks(new Ticket(0, 0), List.of(job)).getFirst();
  }

  /** Another task for the same ticket. */
  static Task beside(Task task, Job job) {
    return tasks(task.ticket(), List.of(job)).getFirst();
  }

  /** Replaces a finished task with what its sweep left over. */
  List<Task> finish(Task task, List<Job> leftOver) {
    List<Task> tasks = tasks(task.ticket(), leftOver);
    if (--task.ticket().jobs == 0) {
      unsettled.remove(task.ticket());
    }
    return tasks;
  }

  /** All that was due at this position is settled. */
  long settledThrough() {
    return unsettled.isEmpty() ? taken : unsettled.iterator().next().after;
  }

  /** Whether candidates that were listed as due before {@code clockMs} are still to be taken. */
  boolean isBehind(long clockMs) {
    return queue.firstListedMs(taken) < clockMs;
  }

  long settledMs() {
    return queue.oldestDueMs(settledThrough());
  }

  private static List<Task> tasks(Ticket ticket, List<Job> jobs) {
    ticket.jobs += jobs.size();
    return jobs.stream().map(job -> new Task(job, ticket)).toList();
  }
}
