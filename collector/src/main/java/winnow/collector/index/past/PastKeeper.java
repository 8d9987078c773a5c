package winnow.collector.index.past;

import winnow.collector.index.SpareMemory;
import winnow.replica.Replica;
import winnow.replica.pacing.RowRoom;
import winnow.runtime.Unavailable;

/**
 * Takes the steps that a copy's {@link Past} needs, within seconds of the log calling for them.
 * Every copy does, so that each can soon answer the judge. A reader who cannot wait takes them
 * itself.
 */
public final class PastKeeper {
  /** Each step rewrites the chunks that it touches, so few large ones cost far less. */
  private static final long GATHER_MS = 3_000;

  /** Bounds the memory of what they write. Waiting for a save takes a fifth of a second. */
  private static final long BYTES_A_SAVE = 4 << 20;

  /** Ten minutes of the changes to a busy site's shared assets fit so many usual epochs. */
  private static final int MOST_EPOCHS = 16;

  private final Replica replica;
  private final Past past;
  private final long epochBytes;

  /** All copies must reach the same epoch, so it takes what it needs, and the caches get less. */
  private final SpareMemory.Loan memory;

  private boolean isAwake;

  public PastKeeper(Replica replica, Past past, SpareMemory spare, long epochBytes) {
    this.epochBytes = epochBytes;
    this.replica = replica;
    this.past = past;
    memory = spare.new Loan();
    replica.whenStopped(() -> memory.resize(0));
  }

  /** The log has changed the past. */
  public void wake() {
    borrow();
    if (!isAwake && past.needsStep()) {
      isAwake = true;
      replica.loop().spawn(this::keepUp);
    }
  }

  /**
   * In a fiber: waits until the past {@link Past#knows} a TID. If one step does it, nothing else
   * runs meanwhile.
   */
  public void await(long tid) {
    long savedBytes = past.writtenBytes();
    for (int steps = 0; !past.knows(tid); steps++) {
      if (past.writtenBytes() - savedBytes > BYTES_A_SAVE) {
        replica.awaitSaved();
        savedBytes = past.writtenBytes();
      } else if (steps > 0) {
        replica.loop().giveWay();
      }
      if (RowRoom.forFreeing(replica) <= 0) {
        throw new Unavailable("the disk has no room for the entries of unjudged commits");
      }
      past.step();
      borrow();
    }
  }

  /**
   * A change costs a hundred times as much as an entry as it does in the epoch. So a busy copy's
   * epoch goes on growing, and a dense one has the first claim.
   */
  private void borrow() {
    long held = past.bytes();
    long longer = Math.min(held + Math.min(held, epochBytes), MOST_EPOCHS * epochBytes);
    if (past.isBusy() && memory.tryResizePreferred(Math.max(longer, held), past.isDense())) {
      past.setFree(longer);
    } else if (past.isBusy() && memory.tryResize(Math.max(epochBytes, held))) {
      past.setFree(epochBytes);
    } else {
      past.setFree(0);
      memory.resize(held);
    }
  }

  private void keepUp() {
    while (past.needsStep()) {
      replica.loop().sleep(GATHER_MS);
      try {
        await(replica.position());
      } catch (Unavailable e) {
        replica.counters().get("past_steps_put_off").increment();
      }
    }
    isAwake = false;
  }
}
