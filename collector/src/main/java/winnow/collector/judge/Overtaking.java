package winnow.collector.judge;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import winnow.collector.index.Index;
import winnow.collector.reading.FailureLog;
import winnow.collector.reading.IndexClient;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Shares out the due commits that the judge has not reached, in stretches of TIDs. Each collector
 * has one stretch at a time, for one of its {@link Overtaker}s.
 *
 * <p>The newest go first. So an orphan that has just fallen due waits for no backlog, and the
 * overtakers work toward the judge instead of repeating what it is about to do.
 */
final class Overtaking {
  /** A TID is about a microsecond. */
  private static final double FIRST_SPAN = 500_000;

  private static final double GROWTH = 2;

  /** An ordinary commit takes about so many rows of a stretch's memory. */
  private static final int ROWS_A_COMMIT = 64;

  private final Replica replica;
  private final Index index;
  private final BooleanSupplier judgeFails;
  private final FailureLog failures;
  private final RangeSet<Long> waiting = TreeRangeSet.create();
  private final Set<String> busy = new HashSet<>();
  private long listedThrough;
  private long floorBefore;
  private double span = FIRST_SPAN;
  private int partition;

  /** For the last stretch. If all are slow, none is late. */
  private long tookMs;

  Overtaking(Replica replica, Index index, BooleanSupplier judgeFails) {
    this.judgeFails = judgeFails;
    failures = new FailureLog(replica, "overtaking the judge");
    this.replica = replica;
    this.index = index;
  }

  /**
   * In a fiber, at intervals. A judge that is behind the window for less than one is left alone.
   */
  void turn() {
    long floor = replica.time().floor();
    if (replica.leads() && hasUnjudged(floorBefore)) {
      if (listedThrough < floor) {
        offer(listedThrough, floor);
        listedThrough = floor;
      }
      handOut();
    }
    floorBefore = floor;
  }

  /** It asks the ledger, since a judge that is stuck knows of no later commits. */
  private boolean hasUnjudged(long due) {
    if (index.marks().judged().through() >= due || index.marks().awaitsOldGarbage()) {
      return false;
    }
    LedgerCalls.Newest newest = replica.cluster().askLedger(new LedgerCalls.GetNewest());
    return !newest.rebuilding() && index.marks().judged().through() < newest.lastCommit();
  }

  private void offer(long after, long through) {
    waiting.add(Range.openClosed(after, through));
  }

  private void handOut() {
    if (!replica.leads() || replica.paused() || replica.time().held()) {
      return;
    }
    waiting.remove(Range.atMost(index.marks().judged().through()));
    for (int tried = 0; tried < replica.partitions() && !waiting.isEmpty(); tried++) {
      partition = (partition + 1) % replica.partitions();
      replica.cluster().topology().copies(Role.COLLECTOR, partition).stream()
          .filter(Topology.Node::up)
          .findFirst()
          .map(leader -> leader.member().address())
          .filter(busy::add)
          .ifPresent(this::handTo);
    }
  }

  private void handTo(String address) {
    Range<Long> newest = waiting.asDescendingSetOfRanges().iterator().next();
    long through = newest.upperEndpoint();
    long after = Math.max(newest.lowerEndpoint(), through - (long) Math.ceil(span));
    waiting.remove(Range.openClosed(after, through));
    var request = new JudgeCalls.Overtake(partition, replica.position(), after, through);
    replica.loop().spawn(() -> follow(address, request));
  }

  /** A stretch that is late goes to another collector too. One that fails waits for a turn. */
  private void follow(String address, JudgeCalls.Overtake request) {
    Promise<JudgeCalls.Overtaken> reply =
        replica.network().call(address, request, IndexClient.BACKGROUND_TIMEOUT_MS);
    reply.whenDone(() -> busy.remove(address));
    long beganMs = replica.loop().millis();
    reply.whenDone(() -> tookMs = reply.succeeded() ? replica.loop().millis() - beganMs : tookMs);
    reply.doneWithin(2 * Math.max(tookMs, index.limits().sweeping().quickTimeoutMs()));
    long reached = reached(request, reply);
    offer(reached, request.through());
    if (reached > request.after()) {
      failures.clear();
      double best = 1 + (double) index.limits().quickRows() / ROWS_A_COMMIT;
      double fitting = (reached - request.after()) * best / (1 + reply.await().commits());
      span = Math.clamp(fitting, 1, Math.max(span, GROWTH * (reached - request.after())));
      handOut();
    }
  }

  private long reached(JudgeCalls.Overtake request, Promise<JudgeCalls.Overtaken> reply) {
    try {
      return reply.isDone() ? reply.await().through() : request.after();
    } catch (Unavailable e) {
      // Reads fail once the judge has come to them. And a judge that fails has said why already.
      if (index.marks().judged().through() <= request.after() && !judgeFails.getAsBoolean()) {
        failures.add(e);
      }
      return request.after();
    }
  }
}
