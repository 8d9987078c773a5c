package winnow.replica.partition;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;
import winnow.replica.RefillCalls;
import winnow.replica.partition.LocalReplica.Stop;
import winnow.replica.partition.copying.CopyRoom;
import winnow.replica.partition.copying.PeerCopier;
import winnow.replica.partition.generation.AppliedPosition;
import winnow.replica.partition.generation.Generation;
import winnow.replica.partition.generation.StandIn;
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
  static final long RETRY_MS = 500;
  private static final int LOOKS_FOR_A_PEER = 6;

  /** A standby's index has no copy for as long as it is one. */
  private static final long WARN_EVERY_MS = 600_000;

  private static final int LOOKS_AT_SPACE = 4;
  private static final long REPAIR_RETRY_MS = 5_000;

  private final Lane<S> lane;
  private final Loop loop;
  private final Disk disk;
  private final int partition;
  private final HeldPartition held;
  private final CopyRoom copyRoom;
  private final PeerCopier copier;
  private final RebuildRequests rebuilds;
  private final PartitionRemoval removal;
  private @Nullable LocalReplica<S> replica;
  private long nextWarningMs = Long.MIN_VALUE;

  private ReplicaLifecycle(Lane<S> lane, int partition) {
    this.lane = lane;
    this.loop = lane.loop();
    this.disk = lane.host().disk();
    this.partition = partition;
    this.held = new HeldPartition(lane, partition);
    this.removal = new PartitionRemoval(lane, held);
    this.copyRoom = new CopyRoom(disk, lane.host().counters());
    this.copier = new PeerCopier(lane, held, copyRoom, removal);
    this.rebuilds = new RebuildRequests(lane, held, () -> replica);
  }

  static <S> ReplicaLifecycle<S> start(Lane<S> lane, int partition, Runnable onDeleted) {
    ReplicaLifecycle<S> lifecycle = new ReplicaLifecycle<>(lane, partition);
    lane.loop()
        .spawn(
            () -> {
              lifecycle.serveAndRun();
              onDeleted.run();
            });
    return lifecycle;
  }

  private void serveAndRun() {
    Network network = lane.network();
    Network.Binding begins = network.serve(RefillCalls.Begin.class, partition, rebuilds::begin);
    Network.Binding finishes = network.serve(RefillCalls.Finish.class, partition, rebuilds::finish);
    Network.Binding locations = network.serve(RoutingCalls.Locate.class, partition, _ -> locate());
    Network.Binding rooms =
        network.serve(RefillCalls.AskRoom.class, partition, _ -> rebuilds.room());
    run();
    rebuilds.endShortage();
    rooms.close();
    locations.close();
    rebuilds.abandon();
    begins.close();
    finishes.close();
  }

  /** The topology has changed. */
  void review() {
    if (!held.belongsHere() && replica != null) {
      replica.stop(Stop.TAKEN_AWAY);
    } else if (replica != null && lane.topology().contradicts(replica.place())) {
      replica.stop(Stop.DIVERGED);
    }
  }

  private RoutingCalls.Location locate() {
    LocalReplica<S> whole = replica != null && replica.isWhole() ? replica : null;
    if (whole == null && held.position() == 0) {
      throw new Unavailable("this copy of partition " + partition + " is not open");
    }
    return new RoutingCalls.Location(whole == null ? held.place() : whole.place());
  }

  Promise<Boolean> saveThrough(long tid) {
    return replica == null ? Promise.of(true) : replica.saveThrough(tid);
  }

  boolean isBeingFilled() {
    return replica != null
        && replica.unfinished().filter(PeerCopier::keepsOthersWaiting).isPresent();
  }

  private void run() {
    // The partition can come back during any wait, even while its folder is being deleted.
    do {
      if (!fits(this::hold)) {
        keepIfOfAnotherHistory();
      }
      awaitSpaceUnlessTakenAway();
      if (!held.belongsHere()) {
        copyRoom.end();
      }
    } while (held.belongsHere() || !succeeds(removal::reportAndDelete) || held.belongsHere());
    lane.membership().stopReporting(partition);
    lane.membership().forgetOldFiles(partition);
  }

  /** Follows the log until the partition is taken away, or stops and no peer can replace it. */
  private void hold() {
    Generation.Opened opened = open();
    while (opened != null) {
      Stop reason = follow(opened);
      copyRoom.release();
      if (reason == Stop.REOPENING) {
        return;
      }
      if (reason == Stop.OUT_OF_SPACE) {
        awaitLastingSpace();
        return;
      }
      reportNotServing(0);
      if (reason == Stop.GIVEN_UP) {
        giveUp(opened);
        loop.sleep(RETRY_MS);
        return;
      }
      if (!awaitSpaceUnlessTakenAway() && reason != Stop.DIVERGED) {
        break;
      }
      if (reason == Stop.DAMAGED && lane.role() == Role.STORE) {
        markDamaged(opened.folder());
      }
      if (reason == Stop.DIVERGED && !held.keepUntilGivenUp()) {
        loop.sleep(RETRY_MS);
        return;
      }
      if (reason == Stop.BEHIND_THE_LOG) {
        removal.offerBodies();
      }
      opened = reason == Stop.TAKEN_AWAY ? null : replace(reason, opened);
      if (opened != null) {
        rebuilds.endShortage();
      }
    }
    keepIfOfAnotherHistory();
  }

  /** A copy may have gone on past an old ledger's topology, in a term that this will never show. */
  private void keepIfOfAnotherHistory() {
    if (lane.topology().contradicts(held.place(), Long.MAX_VALUE)) {
      held.keepUntilGivenUp();
    }
  }

  /** It waits for space, since a copy that is opened again might not meet its damage for long. */
  private void markDamaged(Generation folder) {
    boolean marked;
    do {
      marked = fits(() -> loop.awaitOffloaded(folder::markDamaged));
    } while (!marked && held.belongsHere());
  }

  /** Opening a table writes to it, but deleting one does not. Returns whether there is space. */
  private boolean awaitSpaceUnlessTakenAway() {
    for (; disk.isExhausted(); loop.sleep(RETRY_MS)) {
      if (!held.belongsHere()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whatever took the space may take the ballast's too, and each opening spends some of that. An
   * index copy that said it does not serve would be taken for lost, so that one says nothing.
   */
  private void awaitLastingSpace() {
    if (lane.role() == Role.STORE) {
      reportNotServing(0);
    } else {
      lane.membership().stopReporting(partition);
    }
    for (int looks = 0; looks < LOOKS_AT_SPACE && held.belongsHere(); loop.sleep(RETRY_MS)) {
      looks = disk.isExhausted() ? 0 : looks + 1;
    }
  }

  /** A generation that was catching up goes back to what it was, and a new one is deleted. */
  private void giveUp(Generation.Opened opened) {
    if (!opened.isCatchingUp()) {
      loop.awaitOffloaded(opened.folder()::delete);
      return;
    }
    if (!awaitSpaceUnlessTakenAway()) {
      return;
    }
    if (held.isDamaged()) {
      markDamaged(opened.folder());
    }
    loop.awaitOffloaded(opened.folder()::giveUpCatchingUp);
  }

  private boolean fits(Runnable work) {
    return succeeds(
        () -> {
          work.run();
          return true;
        });
  }

  /**
   * Any write may find that something else has taken the last byte. Then this waits for space, and
   * returns false. The work must have closed its tables, and may leave whatever a crash could.
   */
  private boolean succeeds(BooleanSupplier work) {
    try {
      return work.getAsBoolean();
    } catch (UncheckedIOException failure) {
      held.requireLackOfSpace(failure);
      rebuilds.abandon();
      copyRoom.release();
      awaitLastingSpace();
      if (!held.belongsHere()) {
        loop.sleep(RETRY_MS);
      }
      return false;
    }
  }

  /** What the disk has, or else an empty generation. Null if the partition does not belong here. */
  private Generation.@Nullable Opened open() {
    List<Damaged> damage = new ArrayList<>();
    Optional<Generation.Opened> found =
        loop.offload(() -> Generation.openNewest(disk, partition, damage::add)).await();
    if (!held.isDamaged()) {
      damage.forEach(held::noteDamage);
    }
    if (found.isPresent()) {
      if (found.get().folder().isMarkedDamaged()) {
        held.setDamaged(true);
      }
      held.notePlacedAt(found.get().bookmark().placedAt());
      lane.membership().reportOldFiles(partition, found.get().bookmark().time().clockMs());
      if (found.get().whole()) {
        held.reach(found.get().bookmark().place());
      }
    }
    if (!held.belongsHere()) {
      found.ifPresent(opened -> loop.awaitOffloaded(opened.table()::close));
      return null;
    }
    AppliedPosition start = AppliedPosition.start(held.placedAt());
    return found.orElseGet(() -> loop.offload(() -> create(start)).await());
  }

  private Generation.Opened create(AppliedPosition start) {
    Generation folder = Generation.fresh(disk, partition);
    KeyValues table = folder.openTable();
    try {
      if (!folder.others().isEmpty()) {
        table.write(List.of(StandIn.mark()));
      }
      return folder.finish(table, start);
    } catch (UncheckedIOException failure) {
      table.close();
      throw failure;
    }
  }

  private Stop follow(Generation.Opened opened) {
    copier.noteOpened();
    LocalReplica<S> running;
    try {
      if (opened.bookmark().position() > 0
          && loop.offload(() -> lane.kind().isOfOldFormat(opened.table())).await()) {
        loop.awaitOffloaded(opened.table()::close);
        copier.noteStopped(false);
        return Stop.OUTDATED;
      }
      running = new LocalReplica<>(lane, held, opened);
    } catch (Damaged damage) {
      held.noteDamage(damage);
      loop.awaitOffloaded(opened.table()::close);
      copier.noteStopped(false);
      return opened.whole() ? Stop.DAMAGED : Stop.GIVEN_UP;
    }
    replica = running;
    review();
    rebuilds.stopOutdatedCopy();
    running.loop().spawn(() -> tidyUp(running, opened));
    Stop reason = running.run();
    replica = null;
    if (!running.isWhole()) {
      LOG.warn("The new copy of partition {} is given up ({})", partition, reason);
      return Stop.GIVEN_UP;
    }
    held.reach(running.place());
    copier.noteStopped(held.position() == 0 && running.isOnlyGeneration());
    return reason;
  }

  /** Once the copy is checked, older generations can go, and known damage is due for repair. */
  private void tidyUp(LocalReplica<S> running, Generation.Opened opened) {
    running
        .unfinished()
        .ifPresent(filling -> copier.watchFilling(running, opened.folder(), filling));
    if (lane.role() == Role.STORE && !held.isDamaged()) {
      running.dropEarlierRows();
    }
    while (!running.isServing() || !replacesOthers(running, opened.folder())) {
      loop.sleep(RETRY_MS);
    }
    if (opened.standIn()) {
      held.setDamaged(false);
    }
    copyRoom.end();
    deleteOlderGenerations(running, opened.folder());
    while (held.isDamaged()) {
      // Copies that all stopped at the same moment would find no peer.
      loop.sleep(REPAIR_RETRY_MS + loop.random().nextLong(REPAIR_RETRY_MS));
      if (copier.canCureDamage()) {
        running.stop(Stop.DAMAGED);
      }
    }
  }

  /** In a fiber of the copy. A damaged one does not wait, since a recovery may need it cured. */
  private void deleteOlderGenerations(LocalReplica<S> running, Generation folder) {
    if (!running.isOnlyGeneration() && lane.recovery().concerns(running.loop(), folder.others())) {
      for (; lane.recovery().keepsOldGenerations(); loop.sleep(RETRY_MS)) {
        if (held.isDamaged()) {
          return;
        }
      }
    }
    running.deleteOlderGenerations();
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
    for (int look = 0; look < LOOKS_FOR_A_PEER && held.belongsHere(); look++) {
      Generation.Opened refilled = rebuilds.run(this::reportNotServing);
      if (refilled != null) {
        return refilled;
      }
      try {
        return copier.copy(reason, stopped, this::reportNotServing);
      } catch (Unavailable e) {
        if (look == LOOKS_FOR_A_PEER - 1 && loop.millis() >= nextWarningMs) {
          nextWarningMs = loop.millis() + WARN_EVERY_MS;
          LOG.warn("Partition {} ({}) cannot be copied yet: {}", partition, reason, e.getMessage());
        }
      } catch (Damaged damage) {
        held.noteDamage(damage);
      }
      copyRoom.release();
      reportNotServing(0);
      loop.sleep(RETRY_MS);
    }
    return null;
  }

  private void reportNotServing(long pinned) {
    Upkeep upkeep = copier.waitsEmpty() ? Upkeep.EMPTY : Upkeep.NONE;
    lane.membership()
        .report(new Heartbeat.Progress(partition, false, held.position(), pinned, 0, 0, 0, upkeep));
  }
}
