package winnow.collector.index.past;

import winnow.collector.index.SpareMemory;
import winnow.replica.Replica;
import winnow.replica.pacing.RowRoom;
import winnow.runtime.Unavailable;

/**
 * Takes the steps that a copy's {@link Past} needs, soon after the log has called for them. Every
 * copy does, so that each can answer the judge at once. A reader who cannot wait takes them itself.
 */
public final class PastKeeper {
  /** So that a hub's changes are entered together. */
  private static final long GATHER_MS = 100;

  /** Bounds the memory of what they write. */
  private static final int STEPS_A_SAVE = 16;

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
    for (int steps = 0; !past.knows(tid); steps++) {
      if (steps % STEPS_A_SAVE == STEPS_A_SAVE - 1) {
        replica.awaitSaved();
      } else if (steps > 0) {
        replica.loop().giveWay();
      }
      if (RowRoom.forFreeing(replica) <= 0) {
        throw new Unavailable("the disk has no room for the entries of unjudged commits");
      }
      past.step();
    }
  }

  /** Entries cost most where commits are densest, so a busy copy gets a whole epoch if it can. */
  private void borrow() {
    boolean isFree = past.isBusy() && memory.tryResize(Math.max(epochBytes, past.bytes()));
    past.setFree(isFree);
    if (!isFree) {
      memory.resize(past.bytes());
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
