package winnow.collector.index;

import java.util.Arrays;
import java.util.stream.LongStream;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * What the index knows about one object.
 *
 * @param size its body's length
 * @param used the last commit that created or wrote it, or added or dropped a reference to it
 * @param lost the greatest due TID with which it was queued, or 0; never above {@code used}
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
    LastDrop drop) {
  // Flags for what may follow the hints. Release 0.1.0 stored nothing there.
  private static final int SUPPORTED = 1;
  private static final int HAS_DROP = 2;
  private static final int HAS_RANK = 4;
  private static final int RANK_IS_IN_A_GAP = 8;
  private static final int DISPLACED = 16;
  private static final int FLAG_BITS = 5;

  /** The referrer to try first, or {@link Hints#ABSENT} if the row itself names none. */
  public long lead() {
    long[] inline = referrers.inline();
    if (inline.length > 0 && inline[0] == Ids.ROOT) {
      return Ids.ROOT;
    }
    if (hints.first() != Hints.ABSENT) {
      return hints.first();
    }
    return hints.second() != Hints.ABSENT || inline.length == 0 ? hints.second() : inline[0];
  }

  /** The referrers that the row itself names, the likeliest to lead to the root first. */
  public LongStream likeliestReferrers() {
    return LongStream.concat(
            LongStream.of(lead(), hints.second()), Arrays.stream(referrers.inline()))
        .filter(referrer -> referrer != Hints.ABSENT)
        .distinct();
  }

  /** Whether its {@link #lead} is known to rank lower. */
  public boolean isSupported() {
    return hints.supports() || lead() == Ids.ROOT;
  }

  /** If it is an orphan, its window did not end before this TID's. */
  public long due() {
    return Math.max(used, drop.releasedDue());
  }

  /** Whether it may be the lowest of a dead set, which is queued and has no support. */
  public boolean mayBeLowest() {
    return !isSupported() && (lost != 0 || drop.releasedDue() != 0);
  }

  static Row empty(long id) {
    return new Row(id, 0, 0, 0, Links.NONE, Links.NONE, Hints.NONE, Rank.OLD, LastDrop.NONE);
  }

  Row withLost(long due) {
    return new Row(id, size, used, Math.max(lost, due), referents, referrers, hints, rank, drop);
  }

  Row withDrop(LastDrop last) {
    return new Row(id, size, used, lost, referents, referrers, hints, rank, last);
  }

  Row with(Hints newHints, Rank newRank) {
    return new Row(id, size, used, lost, referents, referrers, newHints, newRank, drop);
  }

  /** The row with this referrer as its support. No reference to it is newer than its last use. */
  Row turnedTo(long referrer, Rank newRank) {
    Row turned = with(hints.turnedTo(referrer), newRank);
    LastDrop uncut = drop.withoutCut();
    return turned.withDrop(hints.first() == referrer ? uncut : uncut.withHintAt(used));
  }

  /** The row with only these referrers left, which must be all but {@code dropped} (ascending). */
  Row withoutReferrers(long[] dropped, Links left) {
    return new Row(id, size, used, lost, referents, left, hints.without(dropped), rank, drop);
  }

  /**
   * All but the id and {@code used}, which its block holds. Short if references are near the id.
   */
  byte[] encode() {
    Encoder out = new Encoder(64).number(size);
    out.number(lost == 0 ? 0 : used - lost + 1);
    referents.write(out, id);
    referrers.write(out, id);
    Hints.write(out, hints.first(), id, referrers);
    Hints.write(out, hints.second(), id, referrers);
    long inGap = Long.remainderUnsigned(rank.minor(), Rank.GAP);
    int flags =
        (hints.supports() ? SUPPORTED : 0)
            | (hints.displaced() ? DISPLACED : 0)
            | (drop.equals(LastDrop.NONE) ? 0 : HAS_DROP)
            | (rank.equals(Rank.OLD) ? 0 : HAS_RANK)
            | (inGap == 0 ? 0 : RANK_IS_IN_A_GAP);
    if (flags != 0) {
      out.number(Long.divideUnsigned(rank.minor(), Rank.GAP) << FLAG_BITS | flags);
    }
    if ((flags & HAS_RANK) != 0) {
      out.signed(used - rank.major());
    }
    if (inGap != 0) {
      out.number(inGap);
    }
    if ((flags & HAS_DROP) != 0) {
      drop.write(out, id, used);
    }
    return out.toArray();
  }

  static Row decode(long id, long used, Decoder in, int length) {
    int after = in.remaining() - length;
    int size = (int) in.number();
    long sinceLost = in.number();
    long lost = sinceLost == 0 ? 0 : used - sinceLost + 1;
    Links referents = Links.read(in, id);
    Links referrers = Links.read(in, id);
    long first = Hints.read(in, id, referrers);
    long second = Hints.read(in, id, referrers);
    long head = in.remaining() > after ? in.number() : 0;
    Hints hints = new Hints(first, second, (head & SUPPORTED) != 0, (head & DISPLACED) != 0);
    Rank rank = (head & HAS_RANK) == 0 ? Rank.OLD : readRank(in, head, used);
    LastDrop drop = (head & HAS_DROP) == 0 ? LastDrop.NONE : LastDrop.read(in, id, used, after);
    return new Row(id, size, used, lost, referents, referrers, hints, rank, drop);
  }

  private static Rank readRank(Decoder in, long head, long used) {
    long major = used - in.signed();
    long inGap = (head & RANK_IS_IN_A_GAP) == 0 ? 0 : in.number();
    return new Rank(major, (head >>> FLAG_BITS) * Rank.GAP + inGap);
  }
}
