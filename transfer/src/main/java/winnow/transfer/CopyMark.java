package winnow.transfer;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.model.message.Api;

/**
 * The top of a restored subtree gets an id whose low bits follow from the old id, and whose
 * neighbours stay unused. So a copy is known by its id, whatever has been written to it since.
 */
public final class CopyMark {
  /** On each side of the new top. An application uses its ids one after another. */
  private static final int UNUSED_IDS = 16;

  /** One id in so many has a given mark. */
  public static final long PERIOD = 1 << 24;

  private static final long BITS = PERIOD - 1;

  private final long original;
  private final long mark;

  public CopyMark(long original) {
    this.original = original;
    mark = HashCommon.murmurHash3(original) & BITS;
  }

  /** A new id with this mark. {@code allocate} gives the first of so many unused ids. */
  public long newId(LongUnaryOperator allocate) {
    while (true) {
      long first = allocate.applyAsLong(Api.MAX_IDS);
      long offset = firstFrom(first) - first;
      if (UNUSED_IDS <= offset && offset < Api.MAX_IDS - UNUSED_IDS) {
        return first + offset;
      }
    }
  }

  /** The first of these ids that is a copy's. */
  public OptionalLong findAmong(long[] ids, Predicate<long[]> areAllAbsent) {
    for (long id : ids) {
      if (id > original && (id & BITS) == mark && areAllAbsent.test(around(id))) {
        return OptionalLong.of(id);
      }
    }
    return OptionalLong.empty();
  }

  /** The ids with this mark from one id up to, but not including, another. */
  public LongStream markedBetween(long from, long end) {
    return LongStream.iterate(firstFrom(from), id -> id < end, id -> id + PERIOD);
  }

  /** Those of a set's ids that have this mark. */
  public LongStream markedIn(IdSet ids) {
    return LongStream.iterate(ids.next(original), id -> id >= 0, id -> ids.next(firstFrom(id + 1)))
        .filter(id -> (id & BITS) == mark);
  }

  private long firstFrom(long id) {
    return id + ((mark - id) & BITS);
  }

  private static long[] around(long id) {
    return LongStream.rangeClosed(id - UNUSED_IDS, id + UNUSED_IDS)
        .filter(it -> it != id)
        .toArray();
  }
}
