package winnow.replica.rebuild;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.replica.pacing.IndexRoom;
import winnow.runtime.Unavailable;

/**
 * The disk space for one attempt to build a copy. A write that does not fit is refused, since a
 * copy that waited for room would hold up all the others. Thread-safe.
 */
public final class BuildRoom {
  private static final Logger LOG = LoggerFactory.getLogger(BuildRoom.class);

  private final IndexRoom room;
  private volatile boolean ranOut;

  public BuildRoom(IndexRoom room) {
    this.room = room;
  }

  public void spendOrRefuse(long bytes, Runnable write) {
    if (!room.tryClaim(bytes)) {
      ranOut = true;
      LOG.warn("This node's disk has no room for the index that is being built");
      throw new Unavailable("this node's disk is full; free some space, or drain the node");
    }
    room.spend(bytes, write);
  }

  public boolean ranOut() {
    return ranOut;
  }
}
