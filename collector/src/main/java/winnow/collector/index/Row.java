package winnow.collector.index;

import winnow.collector.index.trash.Mark;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.log.JudgeRecord;

/**
 * What the index knows about one object.
 *
 * @param size its body's length
 * @param used the last commit that created or wrote it, or added or dropped a reference to it
 * @param lost the greatest due TID with which it was queued, or 0; never above {@code used}
 * @param releasedDue the greatest due TID of a reclaimed referrer that it lost while marked, or 0
 * @param mark as stored, it lacks the mark of a large detach: see {@link Marks#of}
 */
public record Row(
    long id,
    int size,
    long used,
    long lost,
    Links referents,
    Links referrers,
    Hints hints,
    Rank rank,
    long releasedDue,
    Mark mark) {
  // Flags for what may follow the hints.
  private static final int SUPPORT_HOLDS = 1;
  private static final int HAS_MARK = 2;
  private static final int HAS_RANK = 4;
  private static final int RANK_IS_IN_A_GAP = 8;
  private static final int WAS_RELEASED = 16;
  private static final int FLAG_BITS = 5;

  /** The referrer to try first, or {@link Hints#ABSENT} if the row itself names none. */
  public long lead() {
    long[] inline = referrers.inline();
    if (inline.length > 0 && inline[0] == Ids.ROOT) {
      return Ids.ROOT;
    }
    if (hints.holds()) {
      return hints.support();
    }
    return hints.likely() != Hints.ABSENT || inline.length == 0 ? hints.likely() : inline[0];
  }

  /** Whether a referrer is known to rank lower. */
  public boolean isSupported() {
    return hints.holds();
  }

  /** If it is an orphan, its window did not end before this TID's. */
  public long due() {
    return Math.max(Math.max(used, releasedDue), mark.commit());
  }

  /** Whether it may be the lowest of a dead set, which is queued and has no support. */
  public boolean mayBeLowest() {
    return !isSupported() && (lost != 0 || releasedDue != 0);
  }

  public static Row empty(long id) {
    return new Row(id, 0, 0, 0, Links.NONE, Links.NONE, Hints.NONE, Rank.OLD, 0, Mark.NONE);
  }

  public Row usedAt(long tid, int newSize) {
    return new Row(id, newSize, tid, lost, referents, referrers, hints, rank, releasedDue, mark);
  }

  Row withLost(long due) {
    long most = Math.max(lost, due);
    return new Row(id, size, used, most, referents, referrers, hints, rank, releasedDue, mark);
  }

  Row releasedAt(long due) {
    long most = Math.max(releasedDue, due);
    return new Row(id, size, used, lost, referents, referrers, hints, rank, most, mark);
  }

  public Row withLinks(Links out, Links in) {
    return new Row(id, size, used, lost, out, in, hints, rank, releasedDue, mark);
  }

  public Row with(Hints newHints, Rank newRank) {
    return new Row(
        id, size, used, lost, referents, referrers, newHints, newRank, releasedDue, mark);
  }

  public Row withMark(Mark other) {
    return other.equals(mark)
        ? this
        : new Row(id, size, used, lost, referents, referrers, hints, rank, releasedDue, other);
  }

  /**
   * All but the id and {@code used}, which its block holds. Short if references are near the id.
   */
  byte[] encode() {
    Encoder out = new Encoder(64).number(size);
    out.number(lost == 0 ? 0 : used - lost + 1);
    referents.write(out, id);
    referrers.write(out, id);
    Hints.write(out, hints.support(), id, referrers);
    Hints.write(out, hints.likely(), id, referrers);
    long inGap = Long.remainderUnsigned(rank.minor(), Rank.GAP);
    int flags =
        (hints.holds() ? SUPPORT_HOLDS : 0)
            | (mark.isNone() ? 0 : HAS_MARK)
            | (rank.equals(Rank.OLD) ? 0 : HAS_RANK)
            | (inGap == 0 ? 0 : RANK_IS_IN_A_GAP)
            | (releasedDue == 0 ? 0 : WAS_RELEASED);
    out.number(Long.divideUnsigned(rank.minor(), Rank.GAP) << FLAG_BITS | flags);
    if ((flags & HAS_RANK) != 0) {
      out.signed(used - rank.major());
    }
    if (inGap != 0) {
      out.number(inGap);
    }
    if (releasedDue != 0) {
      out.signed(releasedDue - used);
    }
    if (!mark.isNone()) {
      out.signed(mark.commit() - used).signed(mark.top() - id);
      out.number(mark.size().objects()).number(mark.size().reachable());
    }
    return out.toArray();
  }

  static Row decode(long id, long used, Decoder in) {
    int size = (int) in.number();
    long sinceLost = in.number();
    long lost = sinceLost == 0 ? 0 : used - sinceLost + 1;
    Links referents = Links.read(in, id);
    Links referrers = Links.read(in, id);
    long support = Hints.read(in, id, referrers);
    long likely = Hints.read(in, id, referrers);
    long head = in.number();
    Hints hints = new Hints(support, (head & SUPPORT_HOLDS) != 0, likely);
    Rank rank = (head & HAS_RANK) == 0 ? Rank.OLD : readRank(in, head, used);
    long releasedDue = (head & WAS_RELEASED) == 0 ? 0 : used + in.signed();
    Mark mark = (head & HAS_MARK) == 0 ? Mark.NONE : readMark(in, id, used);
    return new Row(id, size, used, lost, referents, referrers, hints, rank, releasedDue, mark);
  }

  private static Rank readRank(Decoder in, long head, long used) {
    long major = used - in.signed();
    long inGap = (head & RANK_IS_IN_A_GAP) == 0 ? 0 : in.number();
    return new Rank(major, (head >>> FLAG_BITS) * Rank.GAP + inGap);
  }

  private static Mark readMark(Decoder in, long id, long used) {
    long commit = used + in.signed();
    long top = id + in.signed();
    return new Mark(new JudgeRecord.Size(commit, in.number(), in.number()), top);
  }
}
