package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Hints;
import winnow.collector.judge.JudgeCalls.DatedRow;
import winnow.model.Rank;

/** What a pass knows of one object. Each array is a set of {@link Times}. */
final class Cell {
  private static final JudgeCalls.Side NO_LINKS =
      new JudgeCalls.Side(
          LongArrays.EMPTY_ARRAY, true, LongArrays.EMPTY_ARRAY, LongArrays.EMPTY_ARRAY);

  final long id;

  // These three are as of the last verdict.
  final Rank rank;
  final long support;
  final boolean isMarked;

  /** When it existed. */
  final long[] life;

  /** When its support did not refer to it, or was in doubt. */
  long[] unseated = Times.NONE;

  /** When it had no seat either. At all other times the root reached it. */
  long[] doubt;

  /** When it was in doubt, and the root reached it after all. */
  long[] rescued = Times.NONE;

  /** What it is queued for, in the present phase. */
  long[] pending = Times.NONE;

  List<Doubt.Seat> seats = List.of();

  /** The seats whose paths begin at it. */
  List<Doubt.Seat> watchers = List.of();

  /** See {@link Cells#leavesOf}. */
  long @Nullable [] leaves;

  /** Whether a commit has paid for its row. */
  boolean isPaidFor;

  private final long after;
  private final long[] pinned;
  private DatedRow row;
  private boolean isFinal;
  private @Nullable References referrers;
  private @Nullable References referents;

  /** An object keeps the rank that it was created with until its commit has been judged. */
  Cell(DatedRow row, long after, long[] pinned) {
    this.row = row;
    this.after = after;
    this.pinned = pinned;
    id = row.id();
    rank = row.rank();
    support = row.support();
    isMarked = row.marked();
    life = Times.from(isMarked ? after + 1 : Math.max(after + 1, rank.major()));
    doubt = isMarked ? life : Times.NONE;
  }

  /** For the root, and for a row that has been purged. */
  static DatedRow emptyRow(long id, Rank rank, boolean marked) {
    return new DatedRow(
        id, rank, Hints.ABSENT, Hints.ABSENT, marked, Long.MAX_VALUE, NO_LINKS, NO_LINKS);
  }

  /** Whether nothing but its support referred to it, through this TID. */
  boolean hasOnlyItsSupport(long tid) {
    return row.knownThrough() >= tid
        && row.referrers().changed().length == 0
        && row.referrers().isOnly(support)
        && Times.isEmpty(pinned);
  }

  /** Whether a commit dropped a reference to it. */
  boolean lostAReferrerAt(long tid) {
    return row.referrers().changed().length > 0 && referrers().lostOneAt(tid);
  }

  int weight() {
    return row.weight();
  }

  /** Its references are known through this TID. */
  long knownThrough() {
    return row.knownThrough();
  }

  /** Whether it is worth asking for more of its changes, before its references are used. */
  boolean mayBeExtendedTo(long tid) {
    return !isFinal && row.knownThrough() < tid;
  }

  void extend(DatedRow longer) {
    row = longer.knownThrough() > row.knownThrough() ? longer : row;
    isFinal = true;
  }

  References referrers() {
    if (referrers == null) {
      referrers = new References(row, true, after, life, pinned);
    }
    return referrers;
  }

  References referents() {
    if (referents == null) {
      referents = new References(row, false, after, life, Times.NONE);
    }
    return referents;
  }
}
