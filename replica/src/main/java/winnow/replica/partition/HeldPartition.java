package winnow.replica.partition;

import static winnow.replica.partition.ReplicaLifecycle.RETRY_MS;

import java.io.UncheckedIOException;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.runtime.Damaged;

/**
 * What this node knows of a partition that it holds, whether or not a generation is open: whether
 * it belongs here, where it stopped, and whether it is damaged.
 */
public final class HeldPartition {
  private static final Logger LOG = LoggerFactory.getLogger(HeldPartition.class);

  private final Lane<?> lane;
  private final int partition;
  private final Siblings siblings;
  private long placedAt;
  private long position;
  private long term;
  private boolean damaged;

  HeldPartition(Lane<?> lane, int partition) {
    this.lane = lane;
    this.partition = partition;
    this.siblings = new Siblings(lane, partition);
  }

  public int number() {
    return partition;
  }

  public Siblings siblings() {
    return siblings;
  }

  public long placedAt() {
    return placedAt;
  }

  void notePlacedAt(long version) {
    placedAt = Math.max(placedAt, version);
  }

  /** A node that has just started may first hear of a topology from before it got the partition. */
  boolean belongsHere() {
    long version = lane.topology().version();
    if (siblings.includesSelf()) {
      notePlacedAt(version);
    }
    return version <= placedAt;
  }

  /** Where a whole generation was last opened or stopped, or 0. One that runs may be further. */
  public long position() {
    return position;
  }

  Position place() {
    return new Position(position, term);
  }

  void reach(Position reached) {
    position = reached.tid();
    term = reached.term();
    lane.membership().report(partition, reached);
  }

  void noteDeleted() {
    position = 0;
  }

  public void setDamaged(boolean damaged) {
    this.damaged = damaged;
  }

  public boolean isDamaged() {
    return damaged;
  }

  void noteDamage(Damaged damage) {
    damaged = true;
    lane.host().counters().get("replicas_damaged").increment();
    LOG.error("Partition {} is damaged and will be copied from a peer", partition, damage);
  }

  /** Any other failure of the disk stops the node. */
  void requireLackOfSpace(UncheckedIOException failure) {
    lane.host().disk().rethrowIfFatal(failure);
    LOG.warn(
        "Partition {} is closed until its disk has space: {}", partition, failure.getMessage());
  }

  /**
   * In a fiber. A store that followed another history may hold the last copy of its commits, so it
   * does nothing more unless a forced recovery has given them up. An index can be built again.
   *
   * @return false if the ledger's history holds the copy's position after all
   */
  boolean keepUntilGivenUp() {
    if (lane.role() == Role.STORE && isAhead()) {
      waitWhileAhead();
    }
    return lane.role() != Role.STORE || lane.topology().gaveUp(position);
  }

  private boolean isAhead() {
    return !lane.topology().gaveUp(position) && !lane.topology().holds(place());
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
      lane.loop().sleep(RETRY_MS);
    }
    ahead.decrement();
  }
}
