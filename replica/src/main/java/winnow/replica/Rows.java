package winnow.replica;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Runs;

/**
 * A replica's table, on its loop. Changes show at once, and become durable together with the
 * position at the next save. Kinds of key run from the first to the last below; the replica keeps
 * the others. A scan must be closed before the next change or wait.
 */
public interface Rows extends KeyValueReader {
  char FIRST_KIND = 'a';
  char LAST_KIND = '~';

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /**
   * Says that a kind's rows are small, and come and go in about the order of their keys. They may
   * then be stored in {@link Runs} whenever {@code packs} allows, so a checkpoint must be read
   * through those. Call it before any use of the kind, each time that the copy is opened.
   */
  default void keepInRuns(char kind, BooleanSupplier packs) {}

  /** The size of the copy's cache of rows, which may change. */
  default long cacheBytes() {
    return 2 << 20;
  }

  /**
   * For the one caller that caches these kinds itself. Returns how much of {@link #cacheBytes} it
   * may take: half, and whatever the other kinds leave.
   */
  default LongSupplier shareCache(char... kinds) {
    return () -> 0;
  }

  /** In a fiber: gives back the space of rows in the range whose removal has been saved. */
  void compact(byte[] from, byte[] to);

  /** Whether reads have lately waited for the disk. If not, reading ahead gains nothing. */
  default boolean isCold() {
    return false;
  }

  /**
   * In a fiber: brings into memory what the look-ups read for these ids, so that they will not stop
   * the loop when they are made in earnest. It waits only if the table {@link #isCold is cold}.
   *
   * <p>A look-up may be skipped, be repeated, or be ended by an exception at any of its reads. So
   * it may change nothing but caches. The reads of one are made in turn, and all else side by side.
   */
  default void readAhead(long[] ids, LongConsumer... lookUps) {}

  /** In a fiber: the same for one look-up. */
  default void readAhead(Runnable lookUp) {
    if (isCold()) {
      readAhead(new long[1], _ -> lookUp.run());
    }
  }

  /**
   * In a fiber: brings the rows of these ascending keys into memory by scans, which read the disk
   * in long pieces. The table should have few other rows between them.
   */
  default void readAheadByScans(List<byte[]> keys) {}

  /** Whether the table is cold, and this look-up has probably been read ahead for. */
  default boolean wasReadAhead(long id, LongConsumer lookUp) {
    return isCold() && isInMemory(id, lookUp);
  }

  /** Tries such a look-up, and says whether it got through without the disk. */
  default boolean isInMemory(long id, LongConsumer lookUp) {
    return true;
  }
}
