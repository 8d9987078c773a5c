package winnow.model.message;

import java.util.List;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Since;
import winnow.model.log.DroppedLinks;
import winnow.model.log.Write;

/**
 * What is asked in order to undo a commit. Each is answered once the log is applied through {@code
 * need}.
 */
public final class UndoCalls {
  private UndoCalls() {}

  /** Asks the ledger's leader which objects a commit wrote. */
  @RequestId(value = 0x8ad8232cf858288cL, cost = Cost.QUERY)
  public record GetWritten(long need, long tid) implements Request<Written> {}

  /**
   * The answer to a {@link GetWritten}.
   *
   * @param found whether the leader remembers a commit with that TID
   * @param expired whether the versions that were replaced at that TID have been let go
   * @param ids once the commit has left the window, it may be only those that it did not create
   * @param lacksNoVersion whether it is certain that none of those versions has been let go, so
   *     that the commit created each object that has none
   */
  public record Written(
      boolean found, boolean expired, long[] ids, @Since(5) boolean lacksNoVersion) {}

  /**
   * A store of release 0.4.0 asks the leader which of these commits' replaced versions must outlast
   * the window.
   */
  @RequestId(value = 0xec3425819cb7286fL, cost = Cost.READ)
  public record GetKept(long need, long[] tids) implements Request<Kept> {}

  /**
   * Those of the TIDs that were asked about.
   *
   * @param judged a later commit may yet turn out to have detached nothing
   */
  public record Kept(IdSet ids, long judged) {}

  /**
   * Asks a store for the versions that a commit replaced.
   *
   * @param whole whether to give bodies and whole lists, or only what was dropped
   */
  @RequestId(value = 0xf6173c0412b44c2cL, cost = Cost.READ)
  public record GetReplaced(
      int partition, long need, long tid, long[] ids, boolean whole, long maxBytes)
      implements Request<Replaced> {
    @Override
    public boolean needsSameTerm() {
      return true;
    }
  }

  /** In the order asked. It is empty if they have more than {@code maxBytes}. */
  public record Replaced(List<Earlier> versions) {}

  /**
   * What a store has of one object, from before the commit.
   *
   * @param refs all of them if a whole version is asked for, and otherwise the dropped ones
   */
  public record Earlier(long id, Finding finding, long[] refs, DroppedLinks dropped, byte[] body) {
    public static Earlier without(long id, Finding finding) {
      return new Earlier(id, finding, new long[0], DroppedLinks.UNKNOWN, new byte[0]);
    }

    public long bytes() {
      return Write.bytes(refs, body.length);
    }
  }

  /** Only {@code FOUND} comes with a version. */
  public enum Finding {
    FOUND,
    /** The commit created the object. */
    CREATED,
    /** Only if a whole version is asked for. */
    WRITTEN_SINCE,
    RECLAIMED,
    EXPIRED
  }

  /** Asks the leader which of these references the commits after a TID may have dropped. */
  @Since(5)
  @RequestId(value = 0x6d1c93b7a52e48f1L, cost = Cost.QUERY)
  public record GetDrops(long need, long after, ReferenceSet references)
      implements Request<Drops> {}

  /**
   * What the first of those commits dropped.
   *
   * @param places in the set that was asked about
   * @param certain those of them for which it was noted which parent lost the object
   * @param next the TID after which to go on, or 0 if there are no more commits
   */
  @Since(5)
  public record Drops(int[] places, int[] certain, long next) {}

  /** Asks the leader where a commit put those of these objects that it dropped elsewhere. */
  @Since(5)
  @RequestId(value = 0x3f8e51c7d49ab206L, cost = Cost.QUERY)
  public record GetMoves(long tid, long[] ids) implements Request<ReferenceSet> {}

  /**
   * Asks the leader for a TID after which it knows every drop, and no orphan has been reclaimed.
   */
  @Since(5)
  @RequestId(value = 0x71b4d0e92c6f38a5L, cost = Cost.PROMPT)
  public record GetReclaimedThrough(long need) implements Request<ReclaimedThrough> {}

  @Since(5)
  public record ReclaimedThrough(long tid) {}

  /** Asks the leader what a commit dropped, once the stores have let its versions go. */
  @Since(5)
  @RequestId(value = 0x5a92c7e41d0b836fL, cost = Cost.QUERY)
  public record GetDropped(long tid, long maxBytes) implements Request<Dropped> {}

  /**
   * The same as a store gives, except that the references' places are not known.
   *
   * @param known false unless the commit's orphans may still wait for the collectors
   * @param parents it is empty if they have more than {@code maxBytes}
   */
  @Since(5)
  public record Dropped(boolean known, List<Earlier> parents) {}

  /**
   * Asks a copy of the index what waits under a commit's mark in its partition.
   *
   * @param judged the answer has the verdicts through this commit
   * @param most how many ids each set in the answer may have
   */
  @Since(6)
  @RequestId(value = 0xeb2f0a897c14e847L, cost = Cost.READ)
  public record GetOrphans(int partition, long need, long judged, long commit, int most)
      implements Request<Orphans> {}

  /**
   * The first of those orphans, the first of their tops as they were judged, and their count.
   *
   * @param standIn a rebuild's mark under which more of them may wait, since it could not tell
   *     which commits had detached its orphans; or 0
   */
  @Since(6)
  public record Orphans(IdSet ids, IdSet tops, long count, @Since(7) long standIn) {}

  /** Has the leader log that bodies hold ids, unless it has. With false, it only asks. */
  @RequestId(value = 0x4a6b7fc1ee84af5dL, cost = Cost.PROMPT)
  public record Declare(boolean bodiesHoldIds) implements Request<Declared> {}

  /** The TID of that record, or 0 if there is none. */
  public record Declared(long bodiesHoldIdsAt) {}
}
