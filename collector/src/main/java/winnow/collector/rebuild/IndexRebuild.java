package winnow.collector.rebuild;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.CollectorTuning;
import winnow.collector.purge.LostReleases;
import winnow.collector.rebuild.BuildOwnership.State;
import winnow.collector.rebuild.GraphSender.Receiver;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.message.BuildCalls.Build;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.replica.Checkpoints;
import winnow.replica.Cluster;
import winnow.replica.RefillCalls;
import winnow.replica.Slices;
import winnow.replica.rebuild.BuildAudit;
import winnow.replica.rebuild.BuildAudit.Result;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Builds the whole index from the stores while commits go on: after an import, when every copy of a
 * partition is lost, or on an operator's order. The ledger refuses sweeps until it is done.
 *
 * <p>It reads the stores' checkpoints at one marker. Each index copy that is up gets the graph as
 * it was at the floor, replays the window's commits, and follows the log from the marker. So the
 * judge finds again what each of those commits detached, and no window starts again. A copy that
 * fails meanwhile drops out, and later copies a peer. If a partition loses all, the work starts
 * again at a new marker. If this node or its disk fails, its {@link RebuildScheduler deputy} goes
 * on from its last report.
 *
 * <p>A partial build makes only some partitions. Their copies take the commits that were judged as
 * judged, and get their marks from the ledger's history. If that fails, the next attempt builds
 * all.
 *
 * <p>A build is proven twice. Each copy must have taken exactly the sum that the stores sent it,
 * and an audit must then find its rows equal to the stores.
 */
public final class IndexRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRebuild.class);
  private static final long CHECK_MS = 1_000;
  private static final long SLOW_CHECK_MS = 5_000;
  static final long SLICE_TIMEOUT_MS = 180_000;
  private static final long AUDIT_PATIENCE_MS = 600_000;

  /** A try of the audit that lasts longer than this before it fails was doing its work. */
  private static final long FAILING_MS = 30_000;

  /** Each owner waits this much longer than the last, in case every disk is slow. */
  private static final long DISK_PATIENCE_MS = 30_000;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final Fanout fanout;
  private final BuildFlood hints;
  private final SlowReceivers slow;
  private final ReceiverLists receiverLists;
  private final WindowTable table;
  private final WindowSender window;
  private final Build build;
  private final long marker;
  private final int takeovers;
  private final BuildOwnership ownership;

  // These are its Progress.
  private final List<Receiver> receivers;
  private final long[] next;
  private final long[] sums;
  private long version;
  private boolean hinted;

  private boolean begun;
  private boolean written;
  private boolean released;
  private boolean failedItsAudit;

  /** Runs on every collector; the first that is up acts. Call on {@code loop}. */
  public static void watch(
      Loop loop,
      Network network,
      Cluster cluster,
      Disk disk,
      Counters counters,
      Member self,
      CollectorTuning limits,
      BuildAudit.Starter audit) {
    RebuildScheduler turn = new RebuildScheduler(loop, network, cluster, self);
    CatchUpWatch.serve(network, counters);
    RoomWait room = new RoomWait(loop, network, cluster);
    var place = new WindowTable.Place(loop, disk);
    loop.repeat(
        CHECK_MS,
        () ->
            turn.take()
                .map(owned -> new IndexRebuild(loop, network, cluster, place, limits, owned))
                .ifPresent(attempt -> attempt.run(audit, room)));
  }

  private IndexRebuild(
      Loop loop,
      Network network,
      Cluster cluster,
      WindowTable.Place place,
      CollectorTuning limits,
      BuildOwnership ownership) {
    this.build = ownership.build();
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.fanout = new Fanout(loop, network, limits.sweeping().buildCalls());
    this.ownership = ownership;
    Progress from = ownership.from();
    marker = from.marker();
    takeovers = from.takeovers();
    slow = new SlowReceivers(network, cluster);
    hints = new BuildFlood(fanout, cluster, marker, limits, slow::isSlow);
    table =
        new WindowTable(
            place,
            DISK_PATIENCE_MS * takeovers,
            () -> ownership.handOver(this::progress),
            this::leaveForRoom);
    window = new WindowSender(fanout, cluster, ownership, table, build, limits);
    begun = !from.receivers().isEmpty();
    receivers = new ArrayList<>(from.receivers());
    receiverLists = new ReceiverLists(cluster, receivers, fanout.callsAtOnce());
    next = from.next().clone();
    sums = from.sums().clone();
    version = from.version();
    hinted = from.hinted();
  }

  private void run(BuildAudit.Starter audit, RoomWait room) {
    String how = receivers.isEmpty() ? "building" : "going on with building";
    LOG.info("{} the index from the stores, from TID {} through {}", how, build.base(), marker);
    loop.spawn(() -> whileOwned(() -> ownership.report(progress())));
    loop.spawn(() -> whileOwned(ownership::confirm));
    try {
      buildAndAudit(audit);
      LOG.info("the index is built");
      room.reset();
      ownership.end(State.ENDED);
    } catch (Unavailable e) {
      boolean moved = ownership.state() == State.MOVED;
      LOG.warn("building the index {}: {}", moved ? "has moved" : "starts again", e.getMessage());
      boolean cramped = table.ranOutOfRoom() || (ownership.isOwned() && room.after(marker));
      ownership.end(failedItsAudit ? State.WRONG : cramped ? State.CRAMPED : State.LOST);
    } finally {
      table.close();
    }
  }

  /** Once as many owners have tried as there are collectors, none is likely to have room. */
  private boolean leaveForRoom() {
    return takeovers < cluster.topology().nodes(Role.COLLECTOR).size()
        && ownership.handOver(this::progress);
  }

  private void whileOwned(Runnable chore) {
    for (; ownership.isOwned(); loop.sleep(CHECK_MS)) {
      chore.run();
    }
  }

  /** The checkpoints are kept to the end, since a deputy would look for the old garbage again. */
  private void buildAndAudit(BuildAudit.Starter auditor) {
    Topology topology = cluster.topology();
    var checkpoints = new Checkpoints(loop, network, topology, marker, Role.STORE);
    try {
      if (build.isPartial() && build.kept().through() == 0) {
        throw new Unavailable("the other partitions can no longer be kept");
      }
      BuildAudit audit = auditor.start(build, takeovers, () -> !released && ownership.isOwned());
      loop.spawn(() -> whileOwned(() -> noteIfLost(audit)));
      write(topology, audit);
      LOG.info("the new copies are written, and will be audited once they have caught up");
      Promise<Result> audited = loop.fork(() -> check(audit));
      Promise<Boolean> flooded = loop.fork(() -> setHints(audited::isDone));
      if (audited.await() != Result.KEEP) {
        failedItsAudit = audited.await() == Result.BUILD_WITHOUT_WINDOW;
        throw new Unavailable(
            failedItsAudit ? "its audit found a fault" : "the stores have lost its checkpoints");
      }
      flooded.await();
      if (!(insist(() -> conclude(audit)) instanceof Outcome.Accepted)) {
        throw new Unavailable("another owner has marked only a part of the old garbage");
      }
    } catch (Unavailable e) {
      // An owner that was only away must not release the checkpoints that its successor reads.
      ownership.confirm();
      throw e;
    } finally {
      released = true;
      if (ownership.state() == State.MOVED) {
        checkpoints.handOver();
      } else {
        checkpoints.close();
      }
    }
  }

  /** The stores would refuse each slice for minutes before that showed. */
  private void noteIfLost(BuildAudit audit) {
    if (!written && audit.hasLostItsCheckpoints()) {
      ownership.noteLostCheckpoints();
    }
  }

  private Result check(BuildAudit audit) {
    Promise<Result> audited = loop.fork(() -> insist(audit::check));
    fanout.forAllAtOnce(
        partitions().stream().filter(partition -> !build.builds(partition)).toList(),
        this::releaseLostDead);
    return audited.await();
  }

  private void releaseLostDead(int partition) {
    for (long from = 0; from != Slices.END; ) {
      var request = new LostReleases.Release(partition, marker, build.only(), from);
      from =
          insist(
                  () ->
                      ownership.await(
                          () -> cluster.askCopy(Role.COLLECTOR, request, SLICE_TIMEOUT_MS)))
              .next();
    }
  }

  private Outcome conclude(BuildAudit audit) {
    ownership.askTheLedger();
    ownership.require();
    audit.logOldGarbage();
    return cluster.askLedger(
        new LedgerCalls.Submit(new LedgerRecord.Rebuilt(marker, build.base())));
  }

  private void write(Topology topology, BuildAudit audit) {
    try {
      loop.spawn(this::keepSessions);
      if (!begun) {
        fanout.forEach(built(), partition -> begin(partition, topology));
      }
      requireEveryPartition();
      begun = true;
      slow.dropFrom(receivers);
      loop.spawn(this::keepDroppingTheSlow);
      List<Promise<Boolean>> graph =
          partitions().stream().map(partition -> loop.fork(() -> sendGraph(partition))).toList();
      sendWindow();
      sendLostMarks(audit);
      Promise.awaitAll(graph);
      // A finished copy takes no more slices, so no successor may start from an older report.
      ownership.confirm();
      ownership.reportFirmly(this::progress);
      ownership.require();
      LOG.info("the stores have sent their objects, and the new copies are writing their rows");
      fanout.forAllAtOnce(List.copyOf(receivers), this::finish);
      requireEveryPartition();
    } finally {
      written = true;
      table.close();
    }
  }

  private Progress progress() {
    return new Progress(
        marker,
        takeovers,
        ++version,
        begun ? List.copyOf(receivers) : List.of(),
        next.clone(),
        sums.clone(),
        hinted);
  }

  /** Beside supports that are kept, or that another owner may have written, only a mend is safe. */
  private boolean setHints(BooleanSupplier caughtUp) {
    if (claimTheHints() && !build.isPartial()) {
      hints.run(List.copyOf(receivers), caughtUp);
    }
    return true;
  }

  /** The flood may run only once for a marker. */
  private boolean claimTheHints() {
    if (hinted) {
      return false;
    }
    hinted = true;
    return ownership.claimTheHints();
  }

  private void begin(int partition, Topology topology) {
    fanout.forAllAtOnce(
        topology.copies(Role.COLLECTOR, partition).stream().filter(Topology.Node::up).toList(),
        node -> begin(partition, node.member().address()));
  }

  private void begin(int partition, String address) {
    try {
      long session =
          fanout
              .ask(address, new RefillCalls.Begin(partition, marker, build.base(), build.kept()))
              .id();
      receivers.add(new Receiver(partition, address, session));
    } catch (Unavailable e) {
      LOG.warn("{} takes no part in building partition {}: {}", address, partition, e.getMessage());
    }
  }

  private void keepSessions() {
    while (!written) {
      Receiver.keep(network, receivers);
      loop.sleep(RefillCalls.LEASE_MS / 5);
    }
  }

  private void keepDroppingTheSlow() {
    for (loop.sleep(SLOW_CHECK_MS); isSending(); loop.sleep(SLOW_CHECK_MS)) {
      slow.dropFrom(receivers);
    }
  }

  private boolean isSending() {
    return !written && ownership.isOwned();
  }

  private boolean sendGraph(int partition) {
    SourceCopy source = new SourceCopy(fanout, cluster, ownership, partition);
    while (next[partition] != Slices.END && isSending()) {
      GraphSender.Sent sent = source.ask(receiverLists.request(partition, build, next[partition]));
      if (sent.needsBriefing()) {
        receiverLists.brief(source);
      } else {
        noteSent(partition, sent.next(), sent.sums(), sent.failed());
      }
    }
    return true;
  }

  private void sendWindow() {
    int source = sums.length;
    if (next[source] == Slices.END || !build.replaysCommits()) {
      return;
    }
    while (next[source] != Slices.END && isSending()) {
      send(source, window.slice(next[source], this::isSending));
    }
  }

  private void sendLostMarks(BuildAudit audit) {
    int source = sums.length + 1;
    long tid = marker;
    for (JudgeRecord.Verdict batch :
        build.isPartial() ? audit.lostMarks() : List.<JudgeRecord.Verdict>of()) {
      if (++tid >= next[source] && isSending()) {
        send(source, window.slice(tid, batch));
      }
    }
  }

  private void send(int source, WindowSender.Slice slice) {
    List<Receiver> failed = fanout.deliver(receivers, source, slice.next(), slice.parts());
    noteSent(source, slice.next(), slice.sums(), failed);
  }

  private void noteSent(int source, long nextSlice, long[] sentSums, List<Receiver> failed) {
    if (receivers.removeAll(failed)) {
      requireEveryPartition();
    }
    Arrays.setAll(sums, to -> sums[to] + sentSums[to]);
    next[source] = nextSlice;
  }

  private void finish(Receiver receiver) {
    var request =
        new RefillCalls.Finish(
            receiver.partition(), marker, receiver.session(), sums[receiver.partition()]);
    try {
      for (boolean done = false; !done && receivers.contains(receiver); ) {
        done = fanout.ask(receiver.address(), request).done();
      }
    } catch (Unavailable e) {
      receivers.remove(receiver);
    }
  }

  /**
   * It gives up only after a stretch of failures in which no new copy has come nearer to serving.
   * Only the time spent failing counts, since a try takes longer the larger the database is.
   */
  private <T> T insist(Supplier<T> step) {
    CatchUpWatch copies = new CatchUpWatch(fanout, cluster, built());
    long patienceMs = AUDIT_PATIENCE_MS;
    for (boolean isFirst = true; ; isFirst = false) {
      long beganMs = loop.millis();
      try {
        return step.get();
      } catch (Unavailable e) {
        patienceMs -= CHECK_MS + Math.min(loop.millis() - beganMs, FAILING_MS);
        if (ownership.confirm() && (isFirst || patienceMs < 0) && copies.look()) {
          patienceMs = AUDIT_PATIENCE_MS;
        }
        if (!ownership.isOwned() || patienceMs < 0) {
          throw e;
        }
        LOG.info("the audit of the new index will be tried again: {}", e.getMessage());
        loop.sleep(CHECK_MS);
      }
    }
  }

  private void requireEveryPartition() {
    if (receivers.stream().map(Receiver::partition).distinct().count() < built().size()) {
      throw new Unavailable("some index partition has no collector left to build it on");
    }
  }

  private List<Integer> built() {
    return partitions().stream().filter(build::builds).toList();
  }

  private List<Integer> partitions() {
    return IntStream.range(0, cluster.topology().partitions()).boxed().toList();
  }
}
