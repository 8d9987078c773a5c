package winnow.replica;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/**
 * {@link Rows#readAhead Reads ahead} of a long pass over ids, one stretch at a time. It works best
 * if they ascend. In any order, a row is in one stretch at most.
 */
public final class RowsAhead {
  /** Few enough that they are still in the caches when the pass comes to them. */
  private static final int ROWS_A_STRETCH = 128;

  private final Rows rows;
  private final LongUnaryOperator nextId;
  private final LongUnaryOperator lastInRow;
  private final Consumer<long[]> readStretch;
  private final RangeSet<Long> passed = TreeRangeSet.create();
  private long highest = -1;
  private long first;
  private long last = -1;

  /**
   * @param nextId gives the first id of the pass at or above an id, or -1
   * @param lastInRow gives the highest id that is stored together with an id
   */
  public RowsAhead(
      Rows rows, LongUnaryOperator nextId, LongUnaryOperator lastInRow, LongConsumer... lookUps) {
    this(ids -> rows.readAhead(ids, lookUps), rows, nextId, lastInRow);
  }

  /** {@code readStretch} runs in a fiber, and gets an id in each row of a stretch. */
  public RowsAhead(
      Consumer<long[]> readStretch,
      Rows rows,
      LongUnaryOperator nextId,
      LongUnaryOperator lastInRow) {
    this.rows = rows;
    this.nextId = nextId;
    this.lastInRow = lastInRow;
    this.readStretch = readStretch;
  }

  /** Whether the pass may go on to this id without a call to {@link #reach}. */
  public boolean covers(long id) {
    return (id >= first && id <= last) || !rows.isCold();
  }

  /** In a fiber: reads the stretch that begins at this id, unless it is covered. */
  public void reach(long id) {
    if (covers(id)) {
      return;
    }
    if (passed.contains(lastInRow.applyAsLong(id))) {
      // It may have left the caches since.
      readStretch.accept(new long[] {id});
      return;
    }
    long[] wanted = oneOfEachRow(id, ROWS_A_STRETCH);
    first = id;
    last = lastInRow.applyAsLong(wanted[wanted.length - 1]);
    passed.add(Range.closed(first, last));
    highest = Math.max(highest, last);
    readStretch.accept(wanted);
  }

  /** An id in each of the next so many rows of the pass, from this id up to an earlier stretch. */
  public long[] oneOfEachRow(long id, int most) {
    LongArrayList found = new LongArrayList();
    for (long next = id; next >= 0 && found.size() < most; ) {
      long end = lastInRow.applyAsLong(next);
      if (end <= highest && passed.contains(end)) {
        break;
      }
      found.add(next);
      next = end == Long.MAX_VALUE ? -1 : nextId.applyAsLong(end + 1);
    }
    return found.toLongArray();
  }
}
