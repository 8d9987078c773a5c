package winnow.replica.partition;

import static winnow.replica.partition.ReplicaLifecycle.RETRY_MS;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Upkeep;
import winnow.replica.partition.Siblings.Sibling;
import winnow.replica.partition.generation.Generation;
import winnow.runtime.Disk;
import winnow.runtime.Loop;

/**
 * Deletes a partition that has left this node, and knows when other nodes hold all that its
 * generations do.
 */
public final class PartitionRemoval {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionRemoval.class);

  private final Lane<?> lane;
  private final Loop loop;
  private final Disk disk;
  private final int partition;
  private final HeldPartition held;

  PartitionRemoval(Lane<?> lane, HeldPartition held) {
    this.lane = lane;
    this.loop = lane.loop();
    this.disk = lane.host().disk();
    this.partition = held.number();
    this.held = held;
  }

  /** The status counts the wait as late erasure, since nothing cleans these files meanwhile. */
  boolean reportAndDelete() {
    LongAdder waiting = lane.host().counters().get(Upkeep.PARTITIONS_TO_DELETE);
    waiting.increment();
    try {
      return delete();
    } finally {
      waiting.decrement();
    }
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
      if (held.belongsHere()) {
        return false;
      }
    }
    if (held.belongsHere()) {
      return false;
    }
    loop.awaitOffloaded(() -> Generation.deleteAll(disk, partition));
    held.noteDeleted();
    LOG.info("Partition {} has moved to other nodes and is deleted here", partition);
    return true;
  }

  /**
   * In a fiber, while no generation is open. A new copy can take hours, and until then nobody could
   * read a body that is sound only here. They are offered again before they are deleted.
   */
  void offerBodies() {
    if (lane.role() == Role.STORE) {
      LastCopies old = new LastCopies(lane, loop, Generation.all(disk, partition));
      held.siblings().serving().forEach(peer -> old.handOverTo(List.of(peer.address())));
    }
  }

  /**
   * In a fiber of {@code own}: whether other nodes durably hold all that these generations do. Only
   * a new copy has read every body, so one that is being made is waited for unless space is short.
   */
  public boolean isSafeElsewhere(Loop own, List<Generation> generations) {
    List<Sibling> serving = held.siblings().serving();
    boolean heardAll =
        serving.size() >= held.siblings().othersUp().size()
            || disk.space() != Heartbeat.Space.AMPLE;
    return (held.siblings().areEnough(serving, held.position()) || blocksTheSecondCopy(serving))
        && heardAll
        && !(lane.recovery().concerns(own, generations) && lane.recovery().keepsOldGenerations())
        && new LastCopies(lane, own, generations)
            .handOverTo(serving.stream().map(Sibling::address).toList());
  }

  /**
   * A forced recovery may leave one copy, which it has read back. There is never a second while the
   * copies that it gave up fill the disks.
   */
  private boolean blocksTheSecondCopy(List<Sibling> serving) {
    return disk.isFull()
        && lane.topology().gaveUp(held.position())
        && Siblings.countSound(serving, held.position()) > 0;
  }
}
