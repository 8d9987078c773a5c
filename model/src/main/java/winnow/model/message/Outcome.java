package winnow.model.message;

import winnow.model.codec.Tag;

/** The ledger's answer to a request for a record. */
public sealed interface Outcome {
  /** The record is in the log, on a quorum's disks. */
  @Tag(0)
  record Accepted(long tid) implements Outcome {}

  /** This copy of the request added nothing to the log. */
  @Tag(1)
  record Refused(Reason reason) implements Outcome {}

  /** Why a request was refused. All but the last two answer a sweep's step. */
  enum Reason {
    /** The set has ended, has lost pieces, or is not at a stage that allows this step. */
    ENDED,
    /** The set's newest record is not the one named. */
    STALE,
    /** The open sets take too much memory for one that is not yet due. */
    NO_ROOM,
    /** An older sweep holds one of the ids: end, and try later. */
    OLDER_HOLDS,
    /** Only younger sweeps hold some of the ids: wait, and send the step again. */
    YOUNGER_HOLDS,
    ROOT,
    NOT_SEALED,
    HORIZON_ABOVE_FLOOR,
    PAUSED,
    /** The sweep limit holds the set or some of it, or has been lowered: end, and count again. */
    AWAITS_APPROVAL,
    /** A Rebuild was submitted, and none is wanted. */
    NOT_WANTED,
    /** The index is being built, and does not know of the old orphans yet. */
    REBUILDING
  }
}
