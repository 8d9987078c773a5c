package winnow.collector.sweep;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import winnow.collector.index.CandidateQueue;
import winnow.model.IdSet;

/**
 * The due candidates that this copy has taken from the queue, until they are settled. They settle
 * in any order; the cursor may pass only what has nothing unsettled before it. An operator may take
 * days to answer, so what is settled behind a ticket that waits for one is recorded by itself.
 */
final class Backlog {
  /** What was taken from the queue at one time. */
  static final class Ticket {
    /** The position before these candidates. It is also their age among competing sweeps. */
    final long after;

    final long dueMs;

    /** The log's clock when the queue first offered them. */
    long listedMs;

    int jobs;

    /** No other candidates are queued through this position. */
    private long through;

    private boolean hasAwaited;

    private Ticket(long after, long through, long dueMs) {
      this.after = after;
      this.through = through;
      this.dueMs = dueMs;
    }
  }

  /** A job and the ticket that waits for it. */
  record Task(Job job, Ticket ticket) {}

  /** All that fell due after one position and through another is settled. */
  record Stretch(long after, long through) {}

  private final CandidateQueue queue;
  private final int jobSize;
  private final SequencedSet<Ticket> unsettled = new LinkedHashSet<>();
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
      long listedMs = queue.firstListedMs(taken);
      taken = dues.getLast().position();
      List<Job> jobs = jobs(dues);
      if (!jobs.isEmpty()) {
        long dueMs = dues.stream().mapToLong(CandidateQueue.Due::sinceMs).min().orElseThrow();
        Ticket ticket = new Ticket(dues.getFirst().position() - 1, taken, dueMs);
        ticket.listedMs = listedMs;
        unsettled.add(ticket);
        return tasks(ticket, jobs);
      }
    }
  }

  private List<Job> jobs(List<CandidateQueue.Due> dues) {
    IdSet ids = new IdSet();
    dues.forEach(due -> ids.addAll(due.ids()));
    List<Job> jobs = new ArrayList<>();
    while (!ids.isEmpty()) {
      jobs.add(Job.due(ids.take(jobSize)));
    }
    return jobs;
  }

  /** An early job settles nothing, so the cursor does not wait for its ticket. */
  static Task early(Job job) {
    return tasks(new Ticket(0, 0, 0), List.of(job)).getFirst();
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

  /** What is settled just behind the tickets that have awaited approval, and is still queued. */
  List<Stretch> settledAhead() {
    List<Stretch> stretches = new ArrayList<>();
    long end = taken;
    for (Ticket ticket : unsettled.reversed()) {
      if (ticket.hasAwaited && ticket.through < end) {
        List<CandidateQueue.Due> next = queue.dueAfter(ticket.through, 1);
        if (!next.isEmpty() && next.getFirst().position() <= end) {
          ticket.through = next.getFirst().position() - 1;
          stretches.add(new Stretch(ticket.through, end));
        } else {
          ticket.through = end;
        }
      }
      end = ticket.after;
    }
    return stretches;
  }

  /** Whether any due candidates are still to be taken. */
  boolean hasMore() {
    return !queue.dueAfter(taken, 1).isEmpty();
  }

  /** Whether candidates that were listed as due before {@code clockMs} are still to be taken. */
  boolean isBehind(long clockMs) {
    return queue.firstListedMs(taken) < clockMs;
  }

  private static List<Task> tasks(Ticket ticket, List<Job> jobs) {
    ticket.jobs += jobs.size();
    ticket.hasAwaited |= jobs.stream().anyMatch(job -> job.awaited() != 0);
    return jobs.stream().map(job -> new Task(job, ticket)).toList();
  }
}
