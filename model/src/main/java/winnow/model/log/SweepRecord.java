package winnow.model.log;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/** A step in reclaiming one set. The ledger writes these when it accepts a sweep's request. */
public sealed interface SweepRecord extends LogRecord {
  long sweep();

  /**
   * Adds ids to the sweep's open set.
   *
   * @param horizon no member may be used after it, and the set may go once the floor has reached
   *     it. A set without one, as 0.1.0 and imports write it, ends with its leader's term
   */
  @Tag(20)
  record Condemn(long sweep, IdSet ids, @Since(2) long horizon) implements SweepRecord {
    public Condemn(long sweep, IdSet ids) {
      this(sweep, ids, 0);
    }
  }

  /**
   * The set is whole, and from here on only shrinks.
   *
   * @param objects how many ids were condemned, in all partitions
   * @param dueMs when the floor should reach the horizon, on the log's clock
   * @param partitions every partition with a share, and the owner
   */
  @Tag(26)
  record Close(
      long sweep, long horizon, long objects, long dueMs, int[] partitions, Handover handover)
      implements SweepRecord {}

  /**
   * What a coordinator needs in order to finish a set that another found.
   *
   * @param owner the partition whose leading copy coordinates
   * @param approval 0. Earlier releases named the commit of a set that was past the sweep limit
   * @param tops the candidates from which it was found
   * @param due no member's window, with any wait for approval, ended before this TID's did; 0 if
   *     that is not known
   * @param unsearched whether it was taken from the marks alone, so that older orphans may refer to
   *     it
   */
  record Handover(
      int owner,
      long approval,
      IdSet tops,
      List<Searched> searched,
      @Since(3) long due,
      @Since(4) boolean unsearched) {
    public Handover(int owner, long approval, IdSet tops, List<Searched> searched, long due) {
      this(owner, approval, tops, searched, due, false);
    }

    public static final Handover NONE = new Handover(-1, 0, new IdSet(), List.of());

    public Handover(int owner, long approval, IdSet tops, List<Searched> searched) {
      this(owner, approval, tops, searched, 0);
    }

    /** What the partitions other than the owner need. */
    public Handover forOthers() {
      return new Handover(NONE.owner, 0, NONE.tops, List.of(), due);
    }
  }

  /** A copy that the search relied on, and that therefore cannot be its only witness. */
  record Searched(int partition, String address) {}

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
   * @param lazy whether copies may take the ids in steps. Those of 0.1.0 took them all at once
   */
  @Tag(24)
  record Execute(long sweep, long objects, long bytes, int[] partitions, @Since(2) boolean lazy)
      implements SweepRecord {
    public Execute(long sweep, long objects, long bytes, int[] partitions) {
      this(sweep, objects, bytes, partitions, false);
    }
  }

  /** Forgets the open set. */
  @Tag(25)
  record End(long sweep, int[] partitions) implements SweepRecord {}
}
