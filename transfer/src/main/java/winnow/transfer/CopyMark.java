package winnow.transfer;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import winnow.model.message.Api;

/**
 * The top of a restored subtree gets an id whose low bits follow from the old id, and whose
 * neighbours stay unused. So a copy is known by its id, whatever has been written to it since.
 */
public final class CopyMark {
  /** On each side of the new top. An application uses its ids one after another. */
  private static final int UNUSED_IDS = 16;

  private static final long BITS = (1 << 24) - 1;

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
      long offset = (mark - first) & BITS;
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

  private static long[] around(long id) {
    return LongStream.rangeClosed(id - UNUSED_IDS, id + UNUSED_IDS)
        .filter(it -> it != id)
        .toArray();
  }
}
