package winnow.replica.partition.copying;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Role;
import winnow.replica.partition.HeldPartition;
import winnow.replica.partition.Lane;
import winnow.replica.partition.LocalReplica;
import winnow.replica.partition.LocalReplica.Stop;
import winnow.replica.partition.PartitionRemoval;
import winnow.replica.partition.Siblings.Sibling;
import winnow.replica.partition.generation.BackfillingGeneration;
import winnow.replica.partition.generation.Generation;
import winnow.runtime.Disk;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * Replaces a generation that cannot go on: chooses a peer, fetches a copy from it, and watches that
 * copy until it is whole.
 */
public final class PeerCopier {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCopier.class);
  private static final long FILLING_POLL_MS = 100;

  /** An unfinished copy that has had nothing for this long no longer keeps others waiting. */
  private static final long STALLED_MS = 5_000;

  private final Lane<?> lane;
  private final Loop loop;
  private final Disk disk;
  private final int partition;
  private final HeldPartition held;
  private final CopyRoom copyRoom;
  private final PartitionRemoval removal;
  private final CopyRehearsal rehearsal;

  /** Whether the generation that stopped last was the only one, and had nothing in it. */
  private boolean wasEmpty;

  /**
   * Whether that empty generation is all that a store has, as while it waits for its turn or for
   * room.
   */
  private boolean waitsEmpty;

  public PeerCopier(Lane<?> lane, HeldPartition held, CopyRoom copyRoom, PartitionRemoval removal) {
    this.lane = lane;
    this.loop = lane.loop();
    this.disk = lane.host().disk();
    this.partition = held.number();
    this.held = held;
    this.copyRoom = copyRoom;
    this.removal = removal;
    this.rehearsal = new CopyRehearsal(lane, partition);
  }

  public void noteOpened() {
    waitsEmpty = false;
  }

  public void noteStopped(boolean empty) {
    wasEmpty = empty;
    waitsEmpty = empty && lane.role() == Role.STORE;
  }

  public boolean waitsEmpty() {
    return waitsEmpty;
  }

  public static boolean keepsOthersWaiting(BackfillingGeneration filling) {
    return filling.hasTurn() && filling.stalledMs() < STALLED_MS;
  }

  /**
   * In a fiber: waits for the lane's turn, and fetches. Throws {@link Unavailable} if no copy is to
   * be had for now.
   */
  public Generation.Opened copy(Stop reason, Generation.Opened stopped, LongConsumer pinLog) {
    return lane.inCopyTurn(
        () -> lane.role() == Role.STORE && isOnlyBehind(reason),
        () -> copyFromPeer(reason, stopped, pinLog));
  }

  public boolean canCureDamage() {
    return choosePeer(Stop.DAMAGED).isPresent();
  }

  private boolean isOnlyBehind(Stop reason) {
    return reason == Stop.BEHIND_THE_LOG
        && held.position() > 0
        && !held.isDamaged()
        && copyRoom.mayCatchUp();
  }

  private Generation.Opened copyFromPeer(
      Stop reason, Generation.Opened stopped, LongConsumer pinLog) {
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
        new CopyFetch(lane, partition, peer.address(), old -> removal.isSafeElsewhere(loop, old))
            .run(held.placedAt(), Optional.of(stopped.folder()).filter(_ -> onlyBehind), pinLog);
    if (copy.whole()) {
      noteCopied(peer.standing().damaged());
    } else if (wasEmpty) {
      try {
        loop.awaitOffloaded(copy.folder()::deleteOthers);
      } catch (UncheckedIOException failure) {
        loop.awaitOffloaded(copy.table()::close);
        throw failure;
      }
    }
    return copy;
  }

  /**
   * A peer with damage of its own is better than nothing, but by itself no cure for damage. A store
   * takes its rows from all its peers, so several whose damage differs will do.
   */
  private Optional<Sibling> choosePeer(Stop reason) {
    List<Sibling> peers = new ArrayList<>(held.siblings().serving());
    Collections.shuffle(peers, loop.random());
    boolean anyWillDo =
        reason != Stop.DAMAGED
            || (peers.stream().allMatch(peer -> peer.standing().damaged())
                && rehearsal.hasPassedWith(peers));
    return peers.stream()
        .filter(peer -> reason != Stop.OUTDATED || peer.standing().position() > held.position())
        .filter(peer -> anyWillDo || !peer.standing().damaged())
        .min(Comparator.comparing(peer -> peer.standing().damaged()));
  }

  /**
   * Waits for an unfinished copy. If both generations do not fit, the old one goes, unless it may
   * hold the last sound copy of a body. With no peer left, the old one is better than nothing.
   */
  public void watchFilling(
      LocalReplica<?> running, Generation folder, BackfillingGeneration filling) {
    Loop own = running.loop();
    for (; !filling.isFinished(); own.sleep(FILLING_POLL_MS)) {
      if (!filling.hasTurn()) {
        continue;
      }
      if (disk.isFull() && removal.isSafeElsewhere(own, folder.others())) {
        running.deleteOlderGenerations();
      }
      boolean forsaken =
          !running.isOnlyGeneration()
              && filling.stalledMs() >= STALLED_MS
              && held.siblings().serving().isEmpty();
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

  private void noteCopied(boolean withDamage) {
    held.setDamaged(withDamage);
    copyRoom.end();
    lane.host().counters().get("replicas_copied").increment();
    LOG.info("Partition {} has been copied", partition);
  }
}
