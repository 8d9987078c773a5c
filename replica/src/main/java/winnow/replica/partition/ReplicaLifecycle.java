package winnow.replica.partition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;
import winnow.replica.RefillCalls;
import winnow.replica.partition.LocalReplica.Stop;
import winnow.replica.partition.Siblings.Sibling;
import winnow.replica.rebuild.Shortage;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The life of one partition on this node: open it and follow the log; when that cannot go on, copy
 * it from a peer; when the topology takes it away, delete it.
 *
 * <p>Data is removed only when better is known to exist. A damaged or outdated generation stays
 * until its replacement is whole, and is opened again if no peer can provide one.
 */
final class ReplicaLifecycle<S> {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);
  private static final long RETRY_MS = 500;
  private static final long FILLING_POLL_MS = 100;
  private static final int LOOKS_FOR_A_PEER = 6;
  private static final long REPAIR_RETRY_MS = 5_000;

  /** An unfinished copy that has had nothing for this long no longer keeps others waiting. */
  private static final long STALLED_MS = 5_000;

  private final Lane<S> lane;
  private final Loop loop;
  private final Disk disk;
  private final int partition;
  private final Siblings siblings;
  private final Shortage shortage;
  private final CopyRoom copyRoom;
  private final CopyRehearsal rehearsal;
  private @Nullable LocalReplica<S> replica;
  private @Nullable RebuildSession refill;
  private long placedAt;
  private long position;
  private long term;
  private boolean damaged;

  /** Whether the generation that stopped last was the only one, and had nothing in it. */
  private boolean wasEmpty;

  /** Whether a new copy was refused its room, and that empty generation is all that there is. */
  private boolean waitsEmpty;

  private ReplicaLifecycle(Lane<S> lane, int partition) {
    this.lane = lane;
    this.loop = lane.loop();
    this.disk = lane.host().disk();
    this.partition = partition;
    this.siblings = new Siblings(lane, partition);
    this.rehearsal = new CopyRehearsal(lane, partition);
    this.shortage = new Shortage(disk, lane.host().counters());
    this.copyRoom = new CopyRoom(disk, lane.host().counters());
  }

  static <S> ReplicaLifecycle<S> start(Lane<S> lane, int partition, Runnable onDeleted) {
    ReplicaLifecycle<S> keeper = new ReplicaLifecycle<>(lane, partition);
    keeper.loop.spawn(
        () -> {
          Network.Binding refills =
              lane.network().serve(RefillCalls.Begin.class, partition, keeper::beginRefill);
          Network.Binding finishes =
              lane.network().serve(RefillCalls.Finish.class, partition, keeper::finishRefill);
          Network.Binding locations =
              lane.network().serve(RoutingCalls.Locate.class, partition, _ -> keeper.locate());
          Network.Binding rooms =
              lane.network().serve(RefillCalls.AskRoom.class, partition, _ -> keeper.room());
          keeper.run();
          keeper.shortage.end();
          rooms.close();
          locations.close();
          keeper.abandonRefill();
          refills.close();
          finishes.close();
          onDeleted.run();
        });
    return keeper;
  }

  /** The topology has changed. */
  void review() {
    if (!belongsHere() && replica != null) {
      replica.stop(Stop.TAKEN_AWAY);
    } else if (replica != null && lane.topology().contradicts(replica.place())) {
      replica.stop(Stop.DIVERGED);
    }
  }

  private RoutingCalls.Location locate() {
    LocalReplica<S> whole = replica != null && replica.isWhole() ? replica : null;
    if (whole == null && position == 0) {
      throw new Unavailable("this copy of partition " + partition + " is not open");
    }
    return new RoutingCalls.Location(whole == null ? place() : whole.place());
  }

  Promise<Boolean> saveThrough(long tid) {
    return replica == null ? Promise.of(true) : replica.saveThrough(tid);
  }

  Siblings siblings() {
    return siblings;
  }

  long placedAt() {
    return placedAt;
  }

  boolean isBeingFilled() {
    return replica != null
        && replica
            .unfinished()
            .filter(it -> it.hasTurn() && it.stalledMs() < STALLED_MS)
            .isPresent();
  }

  void awaitFillingTurn(Loop own) {
    lane.awaitNoFilling(own);
  }

  boolean isDamaged() {
    return damaged;
  }

  void noteDamage(Damaged damage) {
    damaged = true;
    lane.host().counters().get("replicas_damaged").increment();
    LOG.error("Partition {} is damaged and will be copied from a peer", partition, damage);
  }

  private void run() {
    // The partition can come back during any wait, even while its folder is being deleted.
    do {
      hold();
      if (!belongsHere()) {
        copyRoom.end();
      }
    } while (belongsHere() || !reportAndDelete() || belongsHere());
    lane.membership().stopReporting(partition);
    lane.membership().forgetOldFiles(partition);
  }

  /** Follows the log until the partition is taken away, or stops and no peer can replace it. */
  private void hold() {
    Generation.Opened opened = open();
    while (opened != null) {
      Stop reason = follow(opened);
      copyRoom.release();
      reportNotServing(0);
      if (reason == Stop.GIVEN_UP) {
        giveUp(opened);
        loop.sleep(RETRY_MS);
        return;
      }
      if (reason == Stop.DAMAGED && lane.role() == Role.STORE) {
        loop.awaitOffloaded(opened.folder()::markDamaged);
      }
      if (reason == Stop.DIVERGED && !keepUntilGivenUp()) {
        loop.sleep(RETRY_MS);
        return;
      }
      if (reason == Stop.BEHIND_THE_LOG) {
        offerBodies();
      }
      opened = reason == Stop.TAKEN_AWAY ? null : replace(reason, opened);
      if (opened != null) {
        shortage.end();
      }
    }
    if (lane.topology().contradicts(place())) {
      keepUntilGivenUp();
    }
  }

  /** A generation that was catching up goes back to what it was, and a new one is deleted. */
  private void giveUp(Generation.Opened opened) {
    if (!opened.isCatchingUp()) {
      loop.awaitOffloaded(opened.folder()::delete);
      return;
    }
    if (damaged) {
      loop.awaitOffloaded(opened.folder()::markDamaged);
    }
    loop.awaitOffloaded(opened.folder()::giveUpCatchingUp);
  }

  /**
   * In a fiber. A store that followed another history may hold the last copy of its commits, so it
   * does nothing more unless a forced recovery has given them up. An index can be built again.
   *
   * @return false if the ledger's history holds the copy's position after all
   */
  private boolean keepUntilGivenUp() {
    if (lane.role() == Role.STORE && isAhead()) {
      waitWhileAhead();
    }
    return lane.role() != Role.STORE || lane.topology().gaveUp(position);
  }

  private boolean isAhead() {
    return !lane.topology().gaveUp(position) && !lane.topology().holds(place());
  }

  private Position place() {
    return new Position(position, term);
  }

  private void reach(Position reached) {
    position = reached.tid();
    term = reached.term();
    lane.membership().report(partition, reached);
  }

  private void waitWhileAhead() {
    LOG.error(
        "Partition {} is at TID {}, which the ledger's log never held, and no forced recovery is"
            + " known to explain that. It stops, and keeps its data. If the ledger was restored from"
            + " an older copy, put its newest folders back, or salvage the stores. Keep this"
            + " folder: it may be the last copy of the partition, in any state",
        partition,
        position);
    LongAdder ahead = lane.host().counters().get(Heartbeat.COPIES_AHEAD);
    ahead.increment();
    while (isAhead()) {
      loop.sleep(RETRY_MS);
    }
    ahead.decrement();
  }

  /** A node that has just started may first hear of a topology from before it got the partition. */
  private boolean belongsHere() {
    long version = lane.topology().version();
    if (siblings.includesSelf()) {
      placedAt = Math.max(placedAt, version);
    }
    return version <= placedAt;
  }

  /** What the disk has, or else an empty generation. Null if the partition does not belong here. */
  private Generation.@Nullable Opened open() {
    List<Damaged> damage = new ArrayList<>();
    Optional<Generation.Opened> found =
        loop.offload(() -> Generation.openNewest(disk, partition, damage::add)).await();
    if (!damaged) {
      damage.forEach(this::noteDamage);
    }
    if (found.isPresent()) {
      damaged |= found.get().folder().isMarkedDamaged();
      placedAt = Math.max(placedAt, found.get().bookmark().placedAt());
      lane.membership().reportOldFiles(partition, found.get().bookmark().time().clockMs());
      if (found.get().whole()) {
        reach(found.get().bookmark().place());
      }
    }
    if (!belongsHere()) {
      found.ifPresent(opened -> loop.awaitOffloaded(opened.table()::close));
      return null;
    }
    AppliedPosition start = AppliedPosition.start(placedAt);
    return found.orElseGet(() -> loop.offload(() -> create(start)).await());
  }

  private Generation.Opened create(AppliedPosition start) {
    Generation folder = Generation.fresh(disk, partition);
    KeyValues table = folder.openTable();
    if (!folder.others().isEmpty()) {
      table.write(List.of(StandIn.mark()));
    }
    return folder.finish(table, start);
  }

  private Stop follow(Generation.Opened opened) {
    waitsEmpty = false;
    LocalReplica<S> running;
    try {
      if (opened.bookmark().position() > 0
          && loop.offload(() -> lane.kind().isOfOldFormat(opened.table())).await()) {
        loop.awaitOffloaded(opened.table()::close);
        wasEmpty = false;
        return Stop.OUTDATED;
      }
      running = new LocalReplica<>(lane, this, opened);
    } catch (Damaged damage) {
      noteDamage(damage);
      loop.awaitOffloaded(opened.table()::close);
      wasEmpty = false;
      return opened.whole() ? Stop.DAMAGED : Stop.GIVEN_UP;
    }
    replica = running;
    review();
    stopForRefill();
    running.loop().spawn(() -> tidyUp(running, opened));
    Stop reason = running.run();
    replica = null;
    if (!running.isWhole()) {
      LOG.warn("The new copy of partition {} is given up ({})", partition, reason);
      return Stop.GIVEN_UP;
    }
    reach(running.place());
    wasEmpty = position == 0 && running.isOnlyGeneration();
    return reason;
  }

  /**
   * Waits for an unfinished copy. If both generations do not fit, the old one goes, unless it may
   * hold the last sound copy of a body. With no peer left, the old one is better than nothing.
   */
  private void watchFilling(
      LocalReplica<S> running, Generation folder, BackfillingGeneration filling) {
    Loop own = running.loop();
    for (; !filling.isFinished(); own.sleep(FILLING_POLL_MS)) {
      if (!filling.hasTurn()) {
        continue;
      }
      if (disk.isFull() && isSafeElsewhere(own, folder.others())) {
        running.deleteOlderGenerations();
      }
      boolean forsaken =
          !running.isOnlyGeneration()
              && filling.stalledMs() >= STALLED_MS
              && siblings.serving().isEmpty();
      if (disk.isFull() && filling.since() > 0) {
        copyRoom.noteFullWhileCatchingUp();
      }
      if (forsaken || disk.isFull()) {
        running.stop(Stop.GIVEN_UP);
      }
    }
    if (filling.since() == 0) {
      noteCopied(false);
    } else {
      copyRoom.end();
      lane.host().counters().get("replicas_caught_up").increment();
      LOG.info("Partition {} has fetched what it missed", partition);
    }
  }

  /**
   * In a fiber, while no generation is open. A new copy can take hours, and until then nobody could
   * read a body that is sound only here. They are offered again before they are deleted.
   */
  private void offerBodies() {
    if (lane.role() == Role.STORE) {
      LastCopies old = new LastCopies(lane, loop, Generation.all(disk, partition));
      siblings.serving().forEach(peer -> old.handOverTo(List.of(peer.address())));
    }
  }

  private void noteCopied(boolean withDamage) {
    damaged = withDamage;

    copyRoom.end();
    lane.host().counters().get("replicas_copied").increment();
    LOG.info("Partition {} has been copied", partition);
  }

  /** Once the copy is checked, older generations can go, and known damage is due for repair. */
  private void tidyUp(LocalReplica<S> running, Generation.Opened opened) {
    running.unfinished().ifPresent(filling -> watchFilling(running, opened.folder(), filling));
    if (lane.role() == Role.STORE && !damaged) {
      running.dropEarlierRows();
    }
    while (!running.isServing() || !replacesOthers(running, opened.folder())) {
      loop.sleep(RETRY_MS);
    }
    damaged &= !opened.standIn();
    copyRoom.end();
    running.deleteOlderGenerations();
    while (damaged) {
      // Copies that all stopped at the same moment would find no peer.
      loop.sleep(REPAIR_RETRY_MS + loop.random().nextLong(REPAIR_RETRY_MS));
      if (choosePeer(Stop.DAMAGED).isPresent()) {
        running.stop(Stop.DAMAGED);
      }
    }
  }

  /**
   * In a fiber of the copy: whether it is checked, and lacks no body that another generation has.
   */
  private boolean replacesOthers(LocalReplica<S> running, Generation folder) {
    boolean checkedBefore = !running.isUnchecked();
    List<Generation> others = running.isOnlyGeneration() ? List.of() : folder.others();
    return new LastCopies(lane, running.loop(), others).handOverTo(List.of(lane.self().address()))
        && checkedBefore
        && !running.isUnchecked();
  }

  /** A generation at a peer's position, or null if there is none to be had for now. */
  private Generation.@Nullable Opened replace(Stop reason, Generation.Opened stopped) {
    for (int look = 0; look < LOOKS_FOR_A_PEER && belongsHere(); look++) {
      Generation.Opened refilled = runRefill();
      if (refilled != null) {
        return refilled;
      }
      try {
        return lane.inCopyTurn(
            () -> lane.role() == Role.STORE && isOnlyBehind(reason),
            () -> copyFromPeer(reason, stopped));
      } catch (Unavailable e) {
        if (look == LOOKS_FOR_A_PEER - 1) {
          LOG.warn("Partition {} ({}) cannot be copied yet: {}", partition, reason, e.getMessage());
        }
      } catch (Damaged damage) {
        noteDamage(damage);
      }
      copyRoom.release();
      reportNotServing(0);
      loop.sleep(RETRY_MS);
    }
    return null;
  }

  private RefillCalls.Room room() {
    return new RefillCalls.Room(shortage.lasts());
  }

  /** Only a copy that has been rebuilt is ever at or past the marker. */
  private RefillCalls.Session beginRefill(RefillCalls.Begin request) {
    long reached =
        Math.max(
            replica == null ? position : replica.position(),
            refill == null ? 0 : refill.marker() - 1);
    if (reached >= request.marker()) {
      throw new Unavailable("this copy of partition " + partition + " is past that marker");
    }
    if (refill == null || refill.marker() < request.marker()) {
      abandonRefill();
      refill = new RebuildSession(lane, partition, request.marker(), request.base());
    }
    RebuildSession wanted = refill;
    stopForRefill();
    return wanted.awaitSession();
  }

  /** The answer outlasts the attempt, so a reply that is lost costs no copy its build. */
  private RefillCalls.Progress finishRefill(RefillCalls.Finish request) {
    if (refill != null) {
      return new RefillCalls.Progress(refill.finish(request));
    }
    if ((replica == null ? position : replica.position()) < request.marker()) {
      throw new Unavailable("this node has lost that rebuild of partition " + partition);
    }
    return new RefillCalls.Progress(true);
  }

  private void stopForRefill() {
    if (refill != null && replica != null) {
      if (replica.position() < refill.marker()) {
        replica.stop(Stop.OUTDATED);
      } else {
        abandonRefill();
      }
    }
  }

  private void abandonRefill() {
    if (refill != null) {
      refill.abandon();
      refill = null;
    }
  }

  private Generation.@Nullable Opened runRefill() {
    RebuildSession running = refill;
    if (running == null) {
      return null;
    }
    reportNotServing(running.marker());
    long freeBytes = disk.freeBytes();
    Generation.Opened built = running.run(placedAt);
    if (running.equals(refill)) {
      refill = null;
    }
    if (running.ranOutOfRoom()) {
      shortage.note(freeBytes);
    }
    damaged &= built == null;
    return built;
  }

  private boolean isOnlyBehind(Stop reason) {
    return reason == Stop.BEHIND_THE_LOG && position > 0 && !damaged && copyRoom.mayCatchUp();
  }

  private Generation.Opened copyFromPeer(Stop reason, Generation.Opened stopped) {
    boolean onlyBehind = isOnlyBehind(reason);
    Sibling peer =
        choosePeer(reason).orElseThrow(() -> new Unavailable("no other copy is serving it"));
    if (lane.role() == Role.STORE) {
      // The old generations go if both do not fit.
      long oldBytes = loop.offload(() -> Generation.allocatedBytes(disk, partition)).await();
      waitsEmpty = wasEmpty && Generation.all(disk, partition).size() == 1;
      copyRoom.claim(peer.standing().bytes() - oldBytes);
      waitsEmpty = false;
    }
    LOG.info(
        "Partition {} ({}) is being fetched, first from {}", partition, reason, peer.address());

    Generation.Opened copy =
        new CopyFetch(lane, partition, peer.address(), old -> isSafeElsewhere(loop, old))
            .run(
                placedAt,
                Optional.of(stopped.folder()).filter(_ -> onlyBehind),
                this::reportNotServing);
    if (copy.whole()) {
      noteCopied(peer.standing().damaged());
    } else if (wasEmpty) {
      loop.awaitOffloaded(copy.folder()::deleteOthers);
    }
    return copy;
  }

  /**
   * A peer with damage of its own is better than nothing, but by itself no cure for damage. A store
   * takes its rows from all its peers, so several whose damage differs will do.
   */
  private Optional<Sibling> choosePeer(Stop reason) {
    List<Sibling> peers = new ArrayList<>(siblings.serving());
    Collections.shuffle(peers, loop.random());
    boolean anyWillDo =
        reason != Stop.DAMAGED
            || (peers.stream().allMatch(peer -> peer.standing().damaged())
                && rehearsal.hasPassedWith(peers));
    return peers.stream()
        .filter(peer -> reason != Stop.OUTDATED || peer.standing().position() > position)
        .filter(peer -> anyWillDo || !peer.standing().damaged())
        .min(Comparator.comparing(peer -> peer.standing().damaged()));
  }

  /** The status counts the wait as late erasure, since nothing cleans these files meanwhile. */
  private boolean reportAndDelete() {
    LongAdder waiting = lane.host().counters().get(Upkeep.PARTITIONS_TO_DELETE);
    waiting.increment();
    boolean deleted = delete();
    waiting.decrement();
    return deleted;
  }

  /** Deletes the partition once two of its new holders serve it. False if it came back first. */
  private boolean delete() {
    if (Generation.all(disk, partition).isEmpty()) {
      return true;
    }
    lane.membership().stopReporting(partition);
    offerBodies();
    while (!isSafeElsewhere(loop, Generation.all(disk, partition))) {
      loop.sleep(RETRY_MS);
      if (belongsHere()) {
        return false;
      }
    }
    if (belongsHere()) {
      return false;
    }
    loop.awaitOffloaded(() -> Generation.deleteAll(disk, partition));
    position = 0;
    LOG.info("Partition {} has moved to other nodes and is deleted here", partition);
    return true;
  }

  /**
   * In a fiber of {@code own}: whether other nodes durably hold all that these generations do. Only
   * a new copy has read every body, so one that is being made is waited for unless space is short.
   */
  private boolean isSafeElsewhere(Loop own, List<Generation> generations) {
    List<Sibling> serving = siblings.serving();
    boolean heardAll =
        serving.size() >= siblings.othersUp().size() || disk.space() != Heartbeat.Space.AMPLE;
    return siblings.areEnough(serving, position)
        && heardAll
        && new LastCopies(lane, own, generations)
            .handOverTo(serving.stream().map(Sibling::address).toList());
  }

  private void reportNotServing(long pinned) {
    Upkeep upkeep = waitsEmpty ? Upkeep.EMPTY : Upkeep.NONE;
    lane.membership()
        .report(new Heartbeat.Progress(partition, false, position, pinned, 0, 0, 0, upkeep));
  }
}
