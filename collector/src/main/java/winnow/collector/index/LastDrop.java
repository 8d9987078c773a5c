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
 * @param link the last that it got in a later commit than that, from an older object or as its
 *     first since the drop
 * @param byChild whether it was the parent pointer of a child that left
 * @param cut if it was: the last drop of another kind, if that left the object with no support
 */
public record LastDrop(
    long commit,
    long parent,
    long forgottenThrough,
    long releasedDue,
    long hintedAt,
    boolean regained,
    Link link,
    boolean byChild,
    Link cut) {
  /** A reference that the commit gave to the referrer, or took from it. */
  public record Link(long commit, long referrer) {
    public static final Link NONE = new Link(0, NO_PARENT);

    private void write(Encoder out, long id, long used) {
      out.number(used - commit).signed(referrer - id);
    }

    private static Link read(Decoder in, long id, long used) {
      return new Link(used - in.number(), id + in.signed());
    }
  }

  public static final long NO_PARENT = -1;
  public static final LastDrop NONE = new LastDrop(0, NO_PARENT, 0);

  private static final int REGAINED = 1;
  private static final int HAS_LINK = 2;
  private static final int BY_CHILD = 4;
  private static final int HAS_CUT = 8;

  public LastDrop(long commit, long parent, long forgottenThrough) {
    this(commit, parent, forgottenThrough, 0, 0, false, Link.NONE, false, Link.NONE);
  }

  /** It keeps the first of the parents that the commit dropped it from, and forgets the others. */
  LastDrop replacedBy(long laterCommit, long[] parents) {
    long forgotten = parents.length > 1 ? laterCommit : Math.max(commit, forgottenThrough);
    long first = parents.length > 0 ? parents[0] : NO_PARENT;
    return new LastDrop(
        laterCommit, first, forgotten, 0, hintedAt, false, Link.NONE, false, Link.NONE);
  }

  /** A reclaimed referrer is gone, and with it the knowledge of the commit that detached it. */
  LastDrop releasedAt(long floor, long due) {
    return new LastDrop(
        commit,
        parent,
        Math.max(floor, forgottenThrough),
        Math.max(due, releasedDue),
        hintedAt,
        regained,
        link,
        byChild,
        cut);
  }

  LastDrop withHintAt(long tid) {
    return new LastDrop(
        commit, parent, forgottenThrough, releasedDue, tid, regained, link, byChild, cut);
  }

  LastDrop asByChild(Link earlierCut) {
    return new LastDrop(
        commit, parent, forgottenThrough, releasedDue, hintedAt, regained, link, true, earlierCut);
  }

  /** For an object that has a support again. */
  LastDrop withoutCut() {
    return byChild ? asByChild(Link.NONE) : this;
  }

  /** The last drop that was no child's, or none. */
  public Link byParent() {
    return byChild ? cut : new Link(commit, parent);
  }

  /** What a child's drop must keep of this one: neither a creation nor a move. */
  Link standingCut() {
    boolean isMove = !byChild && regained && link.commit() == 0;
    return isMove || parent == NO_PARENT ? Link.NONE : byParent();
  }

  /** Most newborn referrers are new versions that share the object, and are not worth noting. */
  LastDrop linkedAt(long tid, long referrer, boolean isNewborn) {
    boolean isFirstSinceDrop = commit != 0 && !regained && link.commit() == 0;
    return new LastDrop(
        commit,
        parent,
        forgottenThrough,
        releasedDue,
        hintedAt,
        regained || (commit != 0 && !isNewborn),
        tid > commit && (!isNewborn || isFirstSinceDrop) ? new Link(tid, referrer) : link,
        byChild,
        cut);
  }

  void write(Encoder out, long id, long used) {
    out.signed(commit - used).signed(parent - id).number(forgottenThrough);
    int flags = (regained ? REGAINED : 0) | (link.commit() == 0 ? 0 : HAS_LINK);
    flags |= (byChild ? BY_CHILD : 0) | (cut.commit() == 0 ? 0 : HAS_CUT);
    if (releasedDue != 0 || hintedAt != 0 || flags != 0) {
      out.signed(forgottenThrough - releasedDue);
    }
    if (hintedAt != 0 || flags != 0) {
      out.number(used - hintedAt);
    }
    if (flags != 0) {
      out.number(flags);
    }
    if ((flags & HAS_LINK) != 0) {
      link.write(out, id, used);
    }
    if ((flags & HAS_CUT) != 0) {
      cut.write(out, id, used);
    }
  }

  /** It is last in its row, after which {@code after} bytes remain. */
  static LastDrop read(Decoder in, long id, long used, int after) {
    long commit = used + in.signed();
    long parent = id + in.signed();
    long forgotten = in.number();
    long releasedDue = in.remaining() > after ? forgotten - in.signed() : 0;
    long hintedAt = in.remaining() > after ? used - in.number() : 0;
    long flags = in.remaining() > after ? in.number() : 0;
    Link link = (flags & HAS_LINK) == 0 ? Link.NONE : Link.read(in, id, used);
    Link cut = (flags & HAS_CUT) == 0 ? Link.NONE : Link.read(in, id, used);
    return new LastDrop(
        commit,
        parent,
        forgotten,
        releasedDue,
        hintedAt,
        (flags & REGAINED) != 0,
        link,
        (flags & BY_CHILD) != 0,
        cut);
  }
}
