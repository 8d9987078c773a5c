package winnow.store.objects.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The newest versions, in memory, numbered in the order in which the log replaced them. */
final class OpenRun {
  private static final int NONE = -1;
  private static final int BYTES_BESIDE_A_ROW = 56;

  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList tids = new LongArrayList();
  private final IntArrayList ends = new IntArrayList();
  private byte[] rows = ByteArrays.EMPTY_ARRAY;

  /** By id, its last version; and by version, the one of its object before it. */
  private final Long2IntOpenHashMap last = new Long2IntOpenHashMap();

  private final IntArrayList earlier = new IntArrayList();

  /** The versions' numbers in the order of their places, unless some have been added since. */
  private int[] sorted = IntArrays.EMPTY_ARRAY;

  OpenRun() {
    last.defaultReturnValue(NONE);
  }

  int count() {
    return ids.size();
  }

  long bytes() {
    return start(count()) + (long) BYTES_BESIDE_A_ROW * count();
  }

  /** 0 if it is empty. */
  long lastTid() {
    return tids.isEmpty() ? 0 : tids.getLong(count() - 1);
  }

  long firstTid() {
    return tids.getLong(0);
  }

  long[] distinctIds() {
    return last.keySet().toLongArray();
  }

  Place place(int number) {
    return new Place(ids.getLong(number), tids.getLong(number));
  }

  /** TIDs may not go down. */
  void add(long id, long tid, byte[] row) {
    int start = start(count());
    rows = ByteArrays.grow(rows, start + row.length);
    System.arraycopy(row, 0, rows, start, row.length);
    ends.add(start + row.length);
    earlier.add(last.put(id, count()));
    ids.add(id);
    tids.add(tid);
  }

  /** Whether half of its versions or more were replaced through a TID. */
  boolean isHalfThrough(long tid) {
    return count() > 0 && tids.getLong((count() - 1) / 2) <= tid;
  }

  /** A run of the versions that were replaced after a TID. */
  OpenRun after(long tid) {
    OpenRun later = new OpenRun();
    for (int number = 0; number < count(); number++) {
      if (tids.getLong(number) > tid) {
        later.add(ids.getLong(number), tids.getLong(number), row(number));
      }
    }
    return later;
  }

  /** A {@link VersionPage} of the versions whose numbers belong to a range of indexes. */
  byte[] page(int from, int to, IntUnaryOperator numbers) {
    VersionPage.Writer page = new VersionPage.Writer();
    for (int index = from; index < to; index++) {
      int number = numbers.applyAsInt(index);
      page.add(
          ids.getLong(number),
          tids.getLong(number),
          rows,
          start(number),
          ends.getInt(number) - start(number));
    }
    return page.toBytes();
  }

  /** All numbers, in the order of their places. */
  int[] sorted() {
    if (sorted.length != count()) {
      int[] numbers = IntStream.range(0, count()).toArray();
      LongArrays.radixSortIndirect(numbers, ids.elements(), 0, count(), true);
      sorted = numbers;
    }
    return sorted;
  }

  /** As {@link SealedRun#cursor}. */
  Optional<Cursor> cursor(Place from, Place to, long prunedThrough) {
    if (from.id() == to.id()) {
      IntArrayList own = new IntArrayList();
      for (int number = last.get(from.id());
          number != NONE && tids.getLong(number) >= from.tid();
          number = earlier.getInt(number)) {
        own.add(number);
      }
      return own.isEmpty()
          ? Optional.empty()
          : Optional.of(new InOrder(IntArrays.reverse(own.toIntArray()), 0, from, prunedThrough));
    }
    int[] all = sorted();
    int low = 0;
    for (int high = all.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (place(all[middle]).isBefore(from)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return Optional.of(new InOrder(all, low, from, prunedThrough));
  }

  private byte[] row(int number) {
    return Arrays.copyOfRange(rows, start(number), ends.getInt(number));
  }

  private int start(int number) {
    return number == 0 ? 0 : ends.getInt(number - 1);
  }

  private final class InOrder implements Cursor {
    private final int[] numbers;
    private final long prunedThrough;
    private int next;
    private int number;
    private Place place;

    InOrder(int[] numbers, int first, Place from, long prunedThrough) {
      this.prunedThrough = prunedThrough;
      this.numbers = numbers;
      next = first;
      place = from;
    }

    @Override
    public boolean next() {
      do {
        if (next == numbers.length) {
          return false;
        }
        number = numbers[next++];
      } while (tids.getLong(number) <= prunedThrough);
      place = OpenRun.this.place(number);
      return true;
    }

    @Override
    public Place place() {
      return place;
    }

    @Override
    public byte[] row() {
      return OpenRun.this.row(number);
    }
  }
}
