package winnow.replica.partition;

import java.util.List;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.replica.partition.generation.Generation;
import winnow.runtime.Loop;

/**
 * A forced recovery may leave a partition with one copy. If that dies, only a salvage of the older
 * generations can save the database, and it needs those of every partition. So they all stay until
 * every partition has two copies again, unless space is short.
 */
final class RecoveryProgress {
  private final Lane<?> lane;
  private long epoch;

  /** Each partition below this has been seen with enough copies since {@link #epoch}. */
  private int recovered;

  private boolean asking;

  RecoveryProgress(Lane<?> lane) {
    this.lane = lane;
  }

  /**
   * In a fiber of {@code own}: whether any of these, which are closed, is older than a recovery.
   */
  boolean concerns(Loop own, List<Generation> generations) {
    long forcedAt = lane.topology().epoch();
    return lane.role() == Role.STORE
        && forcedAt > 0
        && hasSpace()
        && !generations.isEmpty()
        && own.offload(() -> generations.stream().anyMatch(it -> it.endsBefore(forcedAt))).await();
  }

  /** Whether such generations must stay for now. It asks the stores in the background. */
  boolean keepsOldGenerations() {
    if (!asking) {
      asking = true;
      lane.loop().spawn(this::ask);
    }
    return (epoch != lane.topology().epoch() || recovered < lane.topology().partitions())
        && hasSpace();
  }

  /** Without it nothing is kept, and no table may be opened, since that writes. */
  private boolean hasSpace() {
    return lane.host().disk().space() == Heartbeat.Space.AMPLE;
  }

  private void ask() {
    if (epoch != lane.topology().epoch()) {
      epoch = lane.topology().epoch();
      recovered = 0;
    }
    while (recovered < lane.topology().partitions()
        && new Siblings(lane, recovered).areEnoughWithOwn(epoch)) {
      recovered++;
    }
    asking = false;
  }
}
