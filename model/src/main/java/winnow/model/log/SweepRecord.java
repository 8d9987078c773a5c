package winnow.model.log;

import winnow.model.IdSet;
import winnow.model.codec.Tag;

/** A step in reclaiming one set. The ledger writes these when it accepts a sweep's request. */
public sealed interface SweepRecord extends LogRecord {
  long sweep();

  /** Adds ids to the sweep's open set. */
  @Tag(20)
  record Condemn(long sweep, IdSet ids) implements SweepRecord {}

  /** From here on, commits that write or link a member wait. */
  @Tag(21)
  record Seal(long sweep) implements SweepRecord {}

  @Tag(22)
  record Unseal(long sweep) implements SweepRecord {}

  /** Takes ids out of the open set. */
  @Tag(23)
  record Spare(long sweep, IdSet ids) implements SweepRecord {}

  /**
   * Reclaims the open set, on every partition at this TID.
   *
   * @param partitions every partition that was ever condemned by this sweep
   */
  @Tag(24)
  record Execute(long sweep, long objects, long bytes, int[] partitions) implements SweepRecord {}

  /** Forgets the open set. */
  @Tag(25)
  record End(long sweep, int[] partitions) implements SweepRecord {}
}
