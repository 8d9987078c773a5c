package winnow.collector.index;

import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * The last reference that an object lost in a commit. It decides nothing about safety.
 *
 * @param commit 0 if the index knows of none
 * @param parent held the reference; {@link #NO_PARENT} if the commit created the object unlinked
 * @param forgottenThrough the object may have lost other references until this TID
 * @param releasedDue the greatest due TID of a reclaimed referrer that it has lost, or 0
 * @param hintedAt the referrer that is its first hint, or was last, has been one since this TID at
 *     the latest; 0 if it has been one for as long as the row has existed
 * @param regained whether that commit or a later one has linked it from an older object
 */
public record LastDrop(
    long commit,
    long parent,
    long forgottenThrough,
    long releasedDue,
    long hintedAt,
    boolean regained) {
  public static final long NO_PARENT = -1;
  public static final LastDrop NONE = new LastDrop(0, NO_PARENT, 0);

  public LastDrop(long commit, long parent, long forgottenThrough) {
    this(commit, parent, forgottenThrough, 0, 0, false);
  }

  /** It keeps the first of the parents that the commit dropped it from, and forgets the others. */
  LastDrop replacedBy(long laterCommit, long[] parents) {
    long forgotten = parents.length > 1 ? laterCommit : Math.max(commit, forgottenThrough);
    return new LastDrop(
        laterCommit, parents.length > 0 ? parents[0] : NO_PARENT, forgotten, 0, hintedAt, false);
  }

  /** A reclaimed referrer is gone, and with it the knowledge of the commit that detached it. */
  LastDrop releasedAt(long floor, long due) {
    return new LastDrop(
        commit,
        parent,
        Math.max(floor, forgottenThrough),
        Math.max(due, releasedDue),
        hintedAt,
        regained);
  }

  LastDrop withHintAt(long tid) {
    return new LastDrop(commit, parent, forgottenThrough, releasedDue, tid, regained);
  }

  LastDrop asRegained() {
    return new LastDrop(commit, parent, forgottenThrough, releasedDue, hintedAt, commit != 0);
  }

  void write(Encoder out, long id, long used) {
    out.signed(commit - used).signed(parent - id).number(forgottenThrough);
    if (releasedDue != 0 || hintedAt != 0 || regained) {
      out.signed(forgottenThrough - releasedDue);
    }
    if (hintedAt != 0 || regained) {
      out.number(used - hintedAt);
    }
    if (regained) {
      out.number(1);
    }
  }

  /** It is last in its row, after which {@code after} bytes remain. */
  static LastDrop read(Decoder in, long id, long used, int after) {
    long commit = used + in.signed();
    long parent = id + in.signed();
    long forgotten = in.number();
    long releasedDue = in.remaining() > after ? forgotten - in.signed() : 0;
    long hintedAt = in.remaining() > after ? used - in.number() : 0;
    boolean regained = in.remaining() > after && in.number() == 1;
    return new LastDrop(commit, parent, forgotten, releasedDue, hintedAt, regained);
  }
}
