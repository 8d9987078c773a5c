package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * For the {@link LinkChunks} that were edited, the lowest id that each is known to cover. Such a
 * chunk is found by a lookup, which costs much less than a seek. Once full, it forgets all.
 */
final class ChunkRanges {
  static final long UNKNOWN = -1;

  private static final int BYTES_A_RANGE = 24;
  private static final int BYTES_AN_OWNER = 128;

  /** Both ascend. */
  private record Known(LongArrayList bounds, LongArrayList lowest) {
    int placeOf(long bound) {
      return Arrays.binarySearch(bounds.elements(), 0, bounds.size(), bound);
    }
  }

  private final Long2ObjectOpenHashMap<Known> owners = new Long2ObjectOpenHashMap<>();
  private final long mostBytes;
  private long bytes;

  ChunkRanges(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** The bound of the owner's chunk that covers the id, or {@link #UNKNOWN}. */
  long boundOf(long owner, long id) {
    Known known = owners.get(owner);
    if (known == null) {
      return UNKNOWN;
    }
    int found = known.placeOf(id);
    int place = found >= 0 ? found : -found - 1;
    return place < known.bounds().size() && known.lowest().getLong(place) <= id
        ? known.bounds().getLong(place)
        : UNKNOWN;
  }

  void note(long owner, long bound, long lowest) {
    if (bytes > mostBytes) {
      owners.clear();
      bytes = 0;
    }
    Known known = owners.get(owner);
    if (known == null) {
      known = new Known(new LongArrayList(1), new LongArrayList(1));
      owners.put(owner, known);
      bytes += BYTES_AN_OWNER;
    }
    int place = known.placeOf(bound);
    if (place >= 0) {
      known.lowest().set(place, lowest);
    } else {
      known.bounds().add(-place - 1, bound);
      known.lowest().add(-place - 1, lowest);
      bytes += BYTES_A_RANGE;
    }
  }

  void forget(long owner, long bound) {
    Known known = owners.get(owner);
    int place = known == null ? -1 : known.placeOf(bound);
    if (known != null && place >= 0) {
      known.bounds().removeLong(place);
      known.lowest().removeLong(place);
    }
  }

  void forget(long owner) {
    owners.remove(owner);
  }
}
