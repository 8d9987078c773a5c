package winnow.collector.index;

import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * The last reference that an object lost in a commit. Only explanations read it.
 *
 * @param commit 0 if the index knows of none
 * @param parent held the reference; {@link #NO_PARENT} if the commit created the object unlinked
 * @param forgottenThrough the object may have lost other references until this TID
 */
public record LastDrop(long commit, long parent, long forgottenThrough) {
  public static final long NO_PARENT = -1;
  public static final LastDrop NONE = new LastDrop(0, NO_PARENT, 0);

  LastDrop replacedBy(long laterCommit, long laterParent) {
    return new LastDrop(laterCommit, laterParent, Math.max(commit, forgottenThrough));
  }

  /** A reclaimed referrer is gone, and with it the knowledge of the commit that detached it. */
  LastDrop releasedAt(long floor) {
    return new LastDrop(commit, parent, Math.max(floor, forgottenThrough));
  }

  void write(Encoder out, long id, long used) {
    out.signed(commit - used).signed(parent - id).number(forgottenThrough);
  }

  static LastDrop read(Decoder in, long id, long used) {
    return new LastDrop(used + in.signed(), id + in.signed(), in.number());
  }
}
