package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.CommitCalls.Verdict;
import winnow.ledger.CommitMemory;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.RefusedLinks;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Amount;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord.RescueRefused;
import winnow.model.log.Replayed;
import winnow.model.log.RequestKey;
import winnow.model.message.Heartbeat;
import winnow.runtime.Loop;

/** Slows and refuses commits when the stores, the log, some disk or some heap cannot take more. */
public final class Backpressure {
  private static final Logger LOG = LoggerFactory.getLogger(Backpressure.class);

  /** Commits slow down once stores are this far behind, and stop at the second limit. */
  private static final long SLOW_AT_LAG_MS = 2_000;

  private static final long REFUSE_AT_LAG_MS = 15_000;

  private static final long HEAP_PER_METADATA_BYTE = 32;
  private static final long HEAP_PER_STAGED_BYTE = 16;

  private static final long FIRST_REPORTS_MS = 4 * Heartbeat.INTERVAL_MS;
  private static final long LOOK_AGAIN_MS = 20;

  private final Loop loop;
  private final Sequencer sequencer;
  private final LedgerState state;
  private final NodeReports roster;
  private final RefusedLinkKeeper refusedLinks;
  private final CommitMemory memory = new CommitMemory();
  private final DiskRoom disks = new DiskRoom();
  private final ExpectedLag expectedLag = new ExpectedLag();
  private final AwaitedStores awaited = new AwaitedStores();
  private final RequestPace pace = new RequestPace();
  private final StallLog stalls = new StallLog(LOG::warn);
  private SmallestHeap heap = SmallestHeap.UNKNOWN;
  private SmallestHeap memberHeap = SmallestHeap.UNKNOWN;
  private SmallestHeap anyHeap = SmallestHeap.UNKNOWN;
  private long reportsDueMs = Long.MAX_VALUE;
  private long nextLookMs = Long.MIN_VALUE;
  private long[] partitionLagsMs = {};

  /** The greatest of those. */
  private long storeLagMs;

  private RescueRefused refusedRescue = RescueRefused.NONE;
  private int unservedPartitions;

  public Backpressure(Loop loop, Sequencer sequencer, LedgerState state, NodeReports roster) {
    this.loop = loop;
    this.sequencer = sequencer;
    this.state = state;
    this.roster = roster;
    refusedLinks = new RefusedLinkKeeper(sequencer, state);
  }

  RefusedLinkKeeper refusedLinks() {
    return refusedLinks;
  }

  /** This leader's last refusal, or else the one that an earlier leader logged. */
  private RescueRefused lastRefusal() {
    return refusedRescue.equals(RescueRefused.NONE) ? state.refusedRescue() : refusedRescue;
  }

  /** Reads the heartbeats, which would cost too much for each commit. */
  public void observe() {
    measureStores();
    observeDisks();
    refusedLinks.observe(disks);
    heap = heap.update(roster, role -> role != Role.GATEWAY);
    anyHeap = anyHeap.update(roster, _ -> true);
    memberHeap = memberHeap.update(roster, role -> role == Role.LEDGER);
    stalls.look(loop.millis(), obstacle());
  }

  private void observeDisks() {
    disks.observe(
        awaited.addedTo(roster.up()),
        state.topology(),
        state.newest().lastCommit(),
        sequencer.newest());
    nextLookMs = loop.millis() + LOOK_AGAIN_MS;
    reportsDueMs = Math.min(reportsDueMs, loop.millis() + FIRST_REPORTS_MS);
  }

  /** In a fiber. A new leader's first commits may arrive before the stores' reports do. */
  private void awaitFirstReports(Propose proposal) {
    while (loop.millis() < reportsDueMs
        && (!disks.hasObserved() || disks.doubtAbout(proposal).isPresent())) {
      if (loop.millis() >= nextLookMs) {
        observeDisks();
      } else {
        loop.sleep(LOOK_AGAIN_MS);
      }
    }
  }

  private Optional<String> obstacle() {
    if (sequencer.oldestWaitMs() > Heartbeat.INTERVAL_MS) {
      return Optional.of("a majority of the members to save the log");
    }
    if (storeLagMs > SLOW_AT_LAG_MS) {
      return Optional.of("stores that are " + storeLagMs + " ms behind the log");
    }
    return unservedPartitions == 0
        ? Optional.empty()
        : Optional.of(unservedPartitions + " partitions that no store serves");
  }

  /** No more than this member's own, once that has been heard. */
  public long heapBytes() {
    return heap.bytes();
  }

  /**
   * The heap that bounds a set of ids, which every member holds whole, and other nodes only for
   * their own partitions.
   */
  public long heapForSets() {
    Topology topology = state.topology();
    int busiest = Math.max(mostCopies(topology, Role.STORE), mostCopies(topology, Role.COLLECTOR));
    double spread = busiest == 0 ? 1 : (double) topology.partitions() / busiest;
    return (long) Math.min((double) memberHeap.bytes(), (double) heap.bytes() * spread);
  }

  /** On any one node. */
  private static int mostCopies(Topology topology, Role role) {
    int[] copies = new int[topology.nodes().size()];
    topology.placement(role).forEach(nodes -> Arrays.stream(nodes).forEach(node -> copies[node]++));
    return Arrays.stream(copies).max().orElse(0);
  }

  /** In a fiber: decides on the commit, unless those being decided or logged take too much. */
  Verdict withinMemory(Propose proposal, Supplier<Verdict> decision) {
    return withinMemory(CommitMemory.weigh(proposal), decision);
  }

  Verdict withinMemory(long weight, Supplier<Verdict> decision) {
    if (!memory.take(weight, heap.bytes())) {
      return new CommitCalls.Overloaded("the ledger has no memory for more commits of this size");
    }
    try {
      return decision.get();
    } finally {
      memory.giveBack(weight);
    }
  }

  /** Why some node could never take the commit, or nothing. */
  String excess(Propose proposal) {
    return CommitMemory.excess(
        () -> CommitMemory.Size.of(proposal.commit()), heap.node(), heap.bytes());
  }

  /** The same for all parts of a transaction. */
  Optional<String> excess(Amount amount) {
    return CommitMemory.excessOnDisk(amount, heap.node(), heap.bytes());
  }

  /** The same for parts that any gateway may have to hold together. */
  Optional<String> excessAtOnce(Amount amount) {
    return CommitMemory.excessInParts(amount, anyHeap.node(), anyHeap.bytes());
  }

  Optional<String> excessOfGraph(long bytes) {
    return CommitMemory.excessOfGraph(bytes, heap.node(), heap.bytes());
  }

  /** Every member holds the parts and their validations in memory until it has saved them. */
  Optional<String> objectionToUnsaved(long bytes) {
    long unsaved = state.staged().unsavedBytes();
    return sequencer.overloaded()
            || (unsaved > 0 && unsaved + bytes > memberHeap.bytes() / HEAP_PER_STAGED_BYTE)
        ? Optional.of("the ledger has no memory for more parts until its next save")
        : Optional.empty();
  }

  /** In a fiber, which waits only to refuse. Counts a part, or says why there is no room for it. */
  Optional<String> admitPart(long bytes, long earlierBytes) {
    Optional<String> noMemory = objectionToUnsaved(bytes);
    if (noMemory.isPresent()) {
      return noMemory;
    }
    Optional<String> noRoom = disks.admitPart(bytes);
    if (noRoom.isPresent()) {
      refusedLinks.keepForAPart(earlierBytes + bytes);
    }
    return noRoom;
  }

  /** See {@link RefusedLinkKeeper#unseenSinceMs}. */
  public long unseenLinksSinceMs() {
    return refusedLinks.unseenSinceMs();
  }

  /** Whether some partition's stores are so far behind that it takes no commit. */
  public boolean refusesSome() {
    return storeLagMs > REFUSE_AT_LAG_MS;
  }

  /** Whether the disks would take a relink, and also the largest that they have lately refused. */
  public boolean hasRoomForRescues() {
    return disks.hasRoomForRescue(lastRefusal().bytesAt(state.clockMs()));
  }

  /** Like {@link #awaitTurn()}, for a commit. It waits only for the stores that it writes to. */
  String awaitTurn(Propose proposal) {
    awaitFirstReports(proposal);
    return awaitTurn(storeLagMs <= SLOW_AT_LAG_MS ? 0 : lagMsOf(proposal.commit()));
  }

  /** In a fiber: delays one request. Returns why it must be refused instead, or nothing. */
  public String awaitTurn() {
    return awaitTurn(storeLagMs);
  }

  private long lagMsOf(Commit commit) {
    return WrittenPartitions.of(commit, partitionLagsMs.length).stream()
        .mapToLong(partition -> partitionLagsMs[partition])
        .max()
        .orElse(0);
  }

  private String awaitTurn(long lagMs) {
    if (lagMs > REFUSE_AT_LAG_MS) {
      return "stores are " + lagMs + " ms behind the log";
    }
    if (lagMs > SLOW_AT_LAG_MS) {
      loop.sleep((lagMs - SLOW_AT_LAG_MS) / 10);
    }
    return pace.awaitTurn(loop, state.requests().count(), memberHeap.bytes())
        ? ""
        : memberHeap.node()
            + " has no memory for the request ids of so many commits; give it a larger memory-mib";
  }

  /** Why there is no room for the commit, or nothing. It never waits. */
  String objectionTo(Propose proposal) {
    if (proposal.commit().metadata().length > 0
        && state.metadata().unsavedBytes() > memberHeap.bytes() / HEAP_PER_METADATA_BYTE) {
      return "the ledger has no memory for more metadata until its next save";
    }
    Optional<String> noRoom = disks.objectionTo(proposal);
    if (noRoom.isPresent() && proposal.rescues()) {
      noteRefusedRescue(DiskRoom.mostBytes(proposal));
    }
    return noRoom
        .or(() -> disks.doubtAbout(proposal))
        .orElse(sequencer.overloaded() ? "the ledger's queue is full" : "");
  }

  /** Counts a standby's objects, or says why there is no room for them. */
  public Optional<String> admit(Replayed objects) {
    Commit commit = new Commit(new RequestKey(0, 0, 0), Replayed.asWrites(objects.versions()));
    long[] none = {};
    Propose proposal = new Propose(commit, 0, 0, none, none, none, /* grows= */ false);
    Optional<String> objection =
        Stream.of(excess(proposal), objectionTo(proposal))
            .filter(it -> !it.isEmpty())
            .findFirst()
            .or(() -> disks.objectionToReplaying(commit));
    if (objection.isEmpty()) {
      admitted(commit);
    }
    return objection;
  }

  boolean lacksDiskRoomFor(Propose proposal) {
    return disks.objectionTo(proposal).isPresent();
  }

  /** The next leader must stop the windows too. Quick repeats are logged only once. */
  private void noteRefusedRescue(long bytes) {
    long before = lastRefusal().bytesAt(state.clockMs());
    long untilMs = state.clockMs() + RefusedLinks.WAITS_MS;
    if (bytes > before || untilMs > lastRefusal().untilMs()) {
      refusedRescue = new RescueRefused(Math.max(before, bytes), untilMs + Heartbeat.INTERVAL_MS);
      sequencer.append(refusedRescue);
    }
  }

  /** Other commits must leave this one's space on the disks, until {@link #releaseRoom}. */
  void reserveRoom(Commit commit, long listBytes) {
    disks.reserve(commit, listBytes);
  }

  void releaseRoom(Commit commit) {
    disks.release(commit);
  }

  void admitLists(Propose proposal) {
    disks.admitLists(proposal);
  }

  void prepared(Propose proposal) {
    disks.prepared(proposal);
  }

  void admitted(Commit commit) {
    disks.admitted(commit);
    if (commit.isInParts()) {
      expectedLag.committed(commit, state.clockMs());
    }
  }

  /** Whether the stores may still be busy with a commit in parts. */
  public boolean expectsLag() {
    return expectedLag.lastsAt(state.clockMs());
  }

  /**
   * Finds how far behind each partition's second-best store is. With a copy down, the best counts
   * instead, so that a store that is catching up after a restart does not stop commits.
   */
  private void measureStores() {
    partitionLagsMs = new long[state.topology().partitions()];
    storeLagMs = 0;
    unservedPartitions = 0;
    long slowestMs = state.clockMs();
    for (int partition = 0; partition < state.topology().partitions(); partition++) {
      LongList clocks = roster.servingClocksMs(state.topology(), Role.STORE, partition);
      if (clocks.isEmpty()) {
        unservedPartitions++;
      } else {
        long storeMs = clocks.getLong(clocks.size() / 2);
        slowestMs = Math.min(slowestMs, storeMs);
        partitionLagsMs[partition] = expectedLag.lagMs(storeMs, state.clockMs());
        storeLagMs = Math.max(storeLagMs, partitionLagsMs[partition]);
      }
    }
    expectedLag.observe(slowestMs, state.clockMs());
  }
}
