package winnow.store.segments;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The length that each of a copy's files was last seen with. The store never shortens a file while
 * it runs, so a shorter one has lost bytes. Thread-safe.
 */
final class KnownLengths {
  private final Map<Long, Long> lengths = new ConcurrentHashMap<>();

  /** Measures a file, and says whether it has become shorter. Each loss is reported once. */
  boolean hasShrunk(long file, LongSupplier measure) {
    // Read first, since another thread may lengthen the file meanwhile.
    long known = lengths.getOrDefault(file, 0L);
    long length = measure.getAsLong();
    if (length < known) {
      lengths.put(file, length);
      return true;
    }
    reaches(file, length);
    return false;
  }

  void reaches(long file, long length) {
    lengths.merge(file, length, Math::max);
  }

  /** The file is about to be deleted or cut. */
  void forget(long file) {
    lengths.remove(file);
  }
}
