package winnow.replica;

import org.jspecify.annotations.Nullable;
import winnow.model.Member;
import winnow.model.Topology;
import winnow.runtime.Disk;
import winnow.runtime.Loop;

/**
 * A folder's own memory that its node was told to drain. The ledger forgets a drained node once it
 * falls silent. If it then came back as new, it would be filled again, on a disk that its operator
 * believes may be thrown away.
 */
final class DrainMark {
  private static final String FOLDER = "drained";
  private static final long RETRY_MS = 1_000;

  private final Disk disk;
  private final Loop loop;
  private final Member self;
  private final boolean usedBefore;
  private boolean set;
  private long checkedVersion = -1;

  DrainMark(Disk disk, Loop loop, Member self) {
    this.disk = disk;
    this.loop = loop;
    this.self = self;
    usedBefore = DatabaseIdentity.founded(disk).findAny().isPresent();
    set = !disk.list(FOLDER).isEmpty();
  }

  /** Whether this topology, or any that the folder has known, drains the node. */
  boolean isSet(@Nullable Topology topology) {
    if (set || topology == null || topology.version() == checkedVersion) {
      return set;
    }
    checkedVersion = topology.version();
    if (drains(topology)) {
      set = true;
      loop.spawn(this::save);
    }
    return set;
  }

  /** A drain that the node missed is of the folder that it had then, and not of an empty one. */
  private boolean drains(Topology topology) {
    return topology.nodes().stream()
            .anyMatch(it -> it.draining() && it.member().name().equals(self.name()))
        || (usedBefore && topology.unheardDrains().stream().anyMatch(it -> it.isOf(self)));
  }

  private void save() {
    while (!loop.offload(() -> disk.tryCreate(FOLDER + "/mark")).await()) {
      loop.sleep(RETRY_MS);
    }
  }
}
