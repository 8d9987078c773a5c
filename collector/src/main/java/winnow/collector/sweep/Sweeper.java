package winnow.collector.sweep;

import java.util.ArrayDeque;
import java.util.List;
import winnow.collector.index.CandidateQueue;
import winnow.collector.index.Index;
import winnow.collector.index.Limits;
import winnow.collector.limit.Approvals;
import winnow.collector.reading.Copies;
import winnow.collector.reading.Records;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.Scout;
import winnow.collector.search.Stamps;
import winnow.model.log.CollectorRecord;
import winnow.model.message.LedgerCalls;
import winnow.replica.Replica;

/**
 * Runs a partition's sweeps while this copy leads it, and saves the cursor behind them.
 *
 * <p>Quick and thorough sweeps have separate lanes, so that a long one holds up no small one.
 */
public final class Sweeper {
  private static final int GATHERINGS_A_CURSOR = 8;

  private static final class Lane {
    final ArrayDeque<Backlog.Task> waiting = new ArrayDeque<>();
    int running;
  }

  private final Replica replica;
  private final Index index;
  private final CandidateQueue queue;
  private final Copies copies;
  private final Limits limits;
  private final long gatherMs;
  private final Stamps stamps;
  private final Backlog backlog;
  private final Approvals approvals;
  private final Lane quick = new Lane();
  private final Lane thorough = new Lane();
  private int tasks;

  /**
   * A new index serves during its audit, while the ledger still refuses what any search finds. A
   * later build replaces this copy, so once true this stays true.
   */
  private boolean built;

  public Sweeper(Replica replica, Index index, Copies copies, Stamps stamps, Limits limits) {
    this.stamps = stamps;
    this.replica = replica;
    this.index = index;
    queue = index.queue();
    this.copies = copies;
    this.limits = limits;
    backlog = new Backlog(queue, limits.sweepCandidates());
    approvals = new Approvals(replica);
    gatherMs = Records.gatherMs(replica);
    replica.loop().repeat(gatherMs, this::gatherOnceBuilt);
    replica.loop().repeat(GATHERINGS_A_CURSOR * gatherMs, this::saveCursor);
  }

  /** The log's clock when the oldest unsettled candidate fell due. */
  public long settledMs() {
    return backlog.settledMs();
  }

  private boolean maySweep() {
    return replica.leads() && !replica.paused() && !replica.time().held();
  }

  private void gatherOnceBuilt() {
    if (!built && maySweep()) {
      built = !replica.cluster().askLedger(new LedgerCalls.GetNewest()).rebuilding();
    }
    if (built) {
      gather();
    }
  }

  private void gather() {
    while (maySweep() && quick.waiting.isEmpty() && tasks < limits.sweeping().mostJobs()) {
      List<Backlog.Task> taken = backlog.take();
      taken.forEach(this::schedule);
      if (taken.isEmpty()) {
        break;
      }
    }
    startSweeps(quick);
    startSweeps(thorough);
  }

  private void schedule(Backlog.Task task) {
    if (task.job().awaited() == 0) {
      enqueue(task);
    } else {
      approvals.admit(task.job().awaited(), () -> enqueue(task));
    }
  }

  private void enqueue(Backlog.Task task) {
    tasks++;
    Lane lane = task.job().thorough() ? thorough : quick;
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

  private void startSweeps(Lane lane) {
    while (maySweep() && lane.running < limits.sweeping().laneSweeps() && !lane.waiting.isEmpty()) {
      Backlog.Task task = lane.waiting.remove();
      lane.running++;
      replica.loop().spawn(() -> run(lane, task));
    }
  }

  private void run(Lane lane, Backlog.Task task) {
    List<Job> leftOver = new Sweep(scout(task), task.job(), approvals).run();
    lane.running--;
    tasks--;
    backlog.finish(task, leftOver).forEach(this::schedule);
    approvals.finish(task.job().awaited());
    startSweeps(lane);
    if (backlog.isBehind(replica.time().clockMs() - gatherMs)) {
      gather();
    }
  }

  /** A sweep starts at the replica's position, and its horizon is the floor there. */
  private Scout scout(Backlog.Task task) {
    Job job = task.job();
    Viewpoint view =
        new Viewpoint(
            replica.position(), replica.time().floor(), job.thorough(), task.ticket().dueMs);
    long sweep = replica.loop().random().nextLong(1, Long.MAX_VALUE);
    return new Scout(
        replica,
        index.alarm(),
        copies.forOneSweep(),
        stamps,
        limits,
        view,
        sweep,
        task.ticket().after,
        job.queuedAt());
  }

  private void saveCursor() {
    long position = backlog.settledThrough();
    if (queue.hasDueThrough(position)) {
      var cursor = new CollectorRecord.Cursor(replica.partition(), position);
      replica.awaitPosition(replica.cluster().submit(cursor));
    }
  }
}
