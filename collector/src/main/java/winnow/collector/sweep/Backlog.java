package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import winnow.collector.index.CandidateQueue;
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

  /**
   * The next due candidates. Those that were due as soon as they were queued get jobs of their own,
   * because a job can rely only on stamps that are newer than all its entries.
   */
  List<Task> take() {
    List<CandidateQueue.Due> dues = queue.dueAfter(taken, jobSize);
    if (dues.isEmpty()) {
      return List.of();
    }
    Ticket ticket = new Ticket(dues.getFirst().position() - 1, dues.getFirst().clockMs());
    taken = dues.getLast().position();
    List<Job> jobs = new ArrayList<>();
    dues.stream()
        .collect(Collectors.partitioningBy(due -> due.queuedAt() == due.position()))
        .forEach((_, alike) -> addJobs(alike, jobs));
    unsettled.add(ticket);
    return tasks(ticket, jobs);
  }

  /** An early job settles nothing, so the cursor does not wait for its ticket. */
  static Task early(Job job) {
    return tasks(new Ticket(0, 0), List.of(job)).getFirst();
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

  /** Whether candidates that fell due before {@code clockMs} are still to be taken. */
  boolean isBehind(long clockMs) {
    return queue.oldestDueMs(taken) < clockMs;
  }

  long settledMs() {
    return queue.oldestDueMs(settledThrough());
  }

  private void addJobs(List<CandidateQueue.Due> dues, List<Job> jobs) {
    IdSet ids = new IdSet();
    long queuedAt = 0;
    for (CandidateQueue.Due due : dues) {
      ids.addAll(due.ids());
      queuedAt = Math.max(queuedAt, due.queuedAt());
    }
    while (!ids.isEmpty()) {
      jobs.add(Job.due(ids.take(jobSize), queuedAt));
    }
  }

  private static List<Task> tasks(Ticket ticket, List<Job> jobs) {
    ticket.jobs += jobs.size();
    return jobs.stream().map(job -> new Task(job, ticket)).toList();
  }
}
