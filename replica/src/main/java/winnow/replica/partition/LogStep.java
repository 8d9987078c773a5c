package winnow.replica.partition;

import winnow.replica.Expansion;
import winnow.replica.partition.rows.Overlay;

/**
 * One run of records that a copy applies without giving up its loop. It ends before a share that
 * needs more memory or disk than the step was given, once the copy has too much unsaved, or when
 * its time is up.
 */
final class LogStep implements Applier.Step {
  private static final long LONGEST_MS = 50;

  private final LocalReplica<?> copy;
  private final Overlay rows;
  private final Expansion given;
  private final long unsavedAtStart;
  private final long endMs;
  private boolean tookShare;
  private Expansion wanted = Expansion.NONE;

  LogStep(LocalReplica<?> copy, Overlay rows, Expansion given) {
    this.copy = copy;
    this.rows = rows;
    this.given = given;
    unsavedAtStart = rows.unsavedBytes();
    endMs = copy.loop().millis() + LONGEST_MS;
  }

  /** What the next step must be given, for the share before which this one ended. */
  Expansion wanted() {
    return wanted;
  }

  @Override
  public boolean admits(int bytes, Expansion expansion) {
    long diskBytes = bytes + expansion.diskBytes();
    boolean fits =
        expansion.memoryBytes() <= given.memoryBytes()
            && rows.unsavedBytes() - unsavedAtStart + diskBytes <= given.diskBytes();
    if (!fits || (tookShare && (isOverfull() || copy.loop().millis() > endMs))) {
      wanted = new Expansion(expansion.memoryBytes(), diskBytes);
      return false;
    }
    tookShare = true;
    return true;
  }

  @Override
  public void charge(int bytes) {
    rows.charge(bytes);
  }

  @Override
  public boolean isOverfull() {
    return copy.excessBytes() > 0;
  }
}
