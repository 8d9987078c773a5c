package winnow.replica.partition;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.replica.Cluster;
import winnow.replica.Membership;
import winnow.replica.ReplicaKind;
import winnow.replica.pacing.IndexRoom;
import winnow.replica.pacing.LastingLag;
import winnow.replica.pacing.Pacer;
import winnow.replica.pacing.SlowMachine;
import winnow.replica.partition.generation.Generation;
import winnow.replica.routing.Routes;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.stream.BatchSplitter;
import winnow.replica.stream.Upstream;
import winnow.runtime.Disk;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One loop of a store or collector, with the partitions that live on it. Those that are current
 * share one pull, and those that are catching up share another.
 */
public final class Lane<S> {
  private static final long DISK_CHECK_MS = 1_000;
  private static final long TURN_POLL_MS = 20;
  private static final long LAST_QUESTION_MS = 500;
  private static final long NODE_UNSAVED_BYTES = 192 << 20;
  private static final long NODE_EXCESS_BYTES = 32 << 20;
  private static final int HEAP_PARTS_TO_ONE_OF_CACHE = 10;
  private static final long LEAST_UNSAVED_BYTES = 2 << 20;
  private static final long MOST_UNSAVED_BYTES = 32 << 20;

  private final Host host;
  private final Loop loop;
  private final Network network;
  private final Membership membership;
  private final Routes routes;
  private final ReplicaKind<S> kind;
  private final BatchSplitter<S> pieces;
  private final Pacer pacer;
  private final LastingLag lag = new LastingLag();
  private final Chores chores;
  private final NodeMemory memory;
  private final DiskReads diskReads = new DiskReads();
  private final IndexRoom indexRoom;
  private final RewriteTurns rewriteTurns;
  private final RecoveryProgress recovery = new RecoveryProgress(this);
  private final Follower<S> current;
  private final Follower<S> catchingUp;
  private final Map<Integer, ReplicaLifecycle<S>> keepers = new TreeMap<>();

  /** The copies that a large commit has taken past their own limit of unsaved changes. */
  private final Set<LocalReplica<S>> overfull = new LinkedHashSet<>();

  private boolean copying;

  /** Call it on the loop, as all other methods. */
  public Lane(
      Host host,
      Loop loop,
      Membership membership,
      ReplicaKind<S> kind,
      NodeMemory memory,
      IndexRoom indexRoom,
      RewriteTurns rewriteTurns) {
    this.rewriteTurns = rewriteTurns;
    this.indexRoom = indexRoom;
    this.memory = memory;
    this.host = host;
    this.loop = loop;
    this.network = host.network(loop);
    this.membership = membership;
    this.routes = new Routes(host, loop, membership);
    this.kind = kind;
    this.pieces = new BatchSplitter<>(kind);
    this.pacer = new Pacer(loop, host.lanes(), host::machineLoad, host.counters());
    this.chores = new Chores(loop);
    this.current = follower(this::adjustPace);
    this.catchingUp = follower(this::promoteIfCaughtUp);
    loop.repeat(DISK_CHECK_MS, () -> pacer.observe(host.disk()));
  }

  /** The partitions that have a folder on this disk, whether or not they still belong there. */
  public static List<Integer> partitionsOn(Disk disk) {
    return Generation.partitions(disk);
  }

  /** Brings the partition into line with the topology: holds it, or gives it up. */
  public void review(int partition) {
    keepers
        .computeIfAbsent(
            partition,
            _ -> ReplicaLifecycle.start(this, partition, () -> keepers.remove(partition)))
        .review();
  }

  /** Saves every copy, with all commits so far if the ledger still answers. */
  public void saveAll(Runnable onSaved) {
    loop.spawn(
        () -> {
          long lastCommit = askLastCommit();
          Promise.awaitAll(
              keepers.values().stream().map(it -> it.saveThrough(lastCommit)).toList());
          onSaved.run();
        });
  }

  private long askLastCommit() {
    try {
      return keepers.isEmpty()
          ? 0
          : routes.askLedger(new LedgerCalls.GetNewest(), LAST_QUESTION_MS).lastCommit();
    } catch (Unavailable e) {
      return 0;
    }
  }

  void follow(LocalReplica<S> replica) {
    catchingUp.add(replica);
  }

  /** A copy that is no further in the same term accepts every caller that the asked one does. */
  RoutingCalls.Serving servingWith(LocalReplica<S> asked) {
    int[] partitions =
        Stream.concat(Stream.of(asked), current.replicas())
            .filter(
                copy ->
                    copy.isServing()
                        && copy.place().term() == asked.place().term()
                        && copy.position() <= asked.position())
            .mapToInt(LocalReplica::partition)
            .distinct()
            .toArray();
    return new RoutingCalls.Serving(self().address(), asked.partition(), partitions);
  }

  Optional<int[]> written(Position asker, long after, long through) {
    return current.written(asker, after, through);
  }

  void noteDemand(long tid, boolean waits) {
    current.noteDemand(tid, waits);
    if (role() == Role.STORE) {
      pacer.noteRead();
    }
  }

  /**
   * In a fiber: a lane fetches one partition at a time, which bounds the extra disk space.
   *
   * @param inPlace whether it catches up in place. It then begins at once, so that it can erase,
   *     and waits for {@link #awaitNoFilling} before it fetches objects
   */
  public <T> T inCopyTurn(BooleanSupplier inPlace, Supplier<T> copy) {
    while (copying || (isFilling() && !inPlace.getAsBoolean())) {
      loop.sleep(TURN_POLL_MS);
    }
    copying = true;
    try {
      return copy.get();
    } finally {
      copying = false;
    }
  }

  /** In a fiber of {@code own}. */
  public void awaitNoFilling(Loop own) {
    while (isFilling()) {
      own.sleep(TURN_POLL_MS);
    }
  }

  private boolean isFilling() {
    return keepers.values().stream().anyMatch(ReplicaLifecycle::isBeingFilled);
  }

  /** In a fiber of the copy. If the copy is stopped meanwhile, its turn is over. */
  void rewriteAlone(LocalReplica<S> replica, Runnable rewrite) {
    rewriteTurns.run(loop, replica, pacer::isIdle, rewrite);
  }

  /** The fibers of a stopped copy never go on, so they cannot give back what they hold. */
  void forget(LocalReplica<S> replica) {
    rewriteTurns.end(loop, replica);
  }

  long unsavedLimit() {
    long each = NODE_UNSAVED_BYTES / host.lanes() / Math.max(1, keepers.size());
    return host.heap().scaled(Math.clamp(each, LEAST_UNSAVED_BYTES, MOST_UNSAVED_BYTES));
  }

  /** About how many there are, since lanes are filled evenly. */
  int copiesOnNode() {
    return host.lanes() * Math.max(1, keepers.size());
  }

  void noteOverfull(LocalReplica<S> replica) {
    overfull.add(replica);
  }

  /** Any copy may pass its limit by one commit, but they may not all do so at once. */
  boolean isOverfull() {
    if (overfull.isEmpty()) {
      return false;
    }
    overfull.removeIf(replica -> replica.isStopped() || replica.excessBytes() <= 0);
    return overfull.stream().mapToLong(LocalReplica::excessBytes).sum()
        > host.heap().scaled(NODE_EXCESS_BYTES) / host.lanes();
  }

  long cacheLimit() {
    return host.heap().part(HEAP_PARTS_TO_ONE_OF_CACHE)
        / host.lanes()
        / Math.max(1, keepers.size());
  }

  private Follower<S> follower(Consumer<LocalReplica<S>> afterApply) {
    Upstream upstream = new Upstream(loop, network, membership, routes.ledger());
    return new Follower<>(loop, kind.role(), upstream, afterApply);
  }

  /** Whether its copies should leave the lead to others. */
  boolean isSlow() {
    return isSlow(false);
  }

  /** Long work makes a copy lag, and would do the same to the next. */
  boolean isSlow(boolean isOnLongWork) {
    return SlowMachine.isSlow(host)
        || (role() == Role.COLLECTOR && !isOnLongWork && lag.lasts(loop.millis()));
  }

  boolean isBehind() {
    return current.isBehind();
  }

  private void adjustPace(LocalReplica<S> replica) {
    pacer.observe(replica.time(), current.isBehind());
    lag.note(loop.millis(), current.isBehind());
  }

  private void promoteIfCaughtUp(LocalReplica<S> replica) {
    if (replica.hasCaughtUpOnce()) {
      catchingUp.remove(replica);
      current.add(replica);
    }
  }

  public Host host() {
    return host;
  }

  public Loop loop() {
    return loop;
  }

  public Network network() {
    return network;
  }

  Membership membership() {
    return membership;
  }

  Member self() {
    return membership.peers().self();
  }

  Cluster cluster() {
    return routes;
  }

  Topology topology() {
    return Objects.requireNonNull(membership.topology());
  }

  public ReplicaKind<S> kind() {
    return kind;
  }

  public Role role() {
    return kind.role();
  }

  BatchSplitter<S> pieces() {
    return pieces;
  }

  public NodeMemory memory() {
    return memory;
  }

  DiskReads diskReads() {
    return diskReads;
  }

  IndexRoom indexRoom() {
    return indexRoom;
  }

  RecoveryProgress recovery() {
    return recovery;
  }

  Chores chores() {
    return chores;
  }

  Pacer pacer() {
    return pacer;
  }
}
