package winnow.replica;

import org.jspecify.annotations.Nullable;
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

  private final Disk disk;
  private final Loop loop;
  private final String name;
  private boolean set;

  DrainMark(Disk disk, Loop loop, String name) {
    this.disk = disk;
    this.loop = loop;
    this.name = name;
    set = !disk.list(FOLDER).isEmpty();
  }

  /** Whether this topology, or any that the folder has known, drains the node. */
  boolean isSet(@Nullable Topology topology) {
    if (!set
        && topology != null
        && topology.nodes().stream()
            .anyMatch(it -> it.draining() && it.member().name().equals(name))) {
      set = true;
      loop.spawn(() -> loop.offload(this::save).await());
    }
    return set;
  }

  private boolean save() {
    disk.openFile(FOLDER + "/mark").close();
    return true;
  }
}
