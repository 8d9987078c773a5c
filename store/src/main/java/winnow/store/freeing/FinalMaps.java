package winnow.store.freeing;

import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import winnow.store.segments.RegionMap;

/**
 * The maps that a {@link Plan}'s regions will have once its set is executed, worked out just before
 * that. Each holds only while its region's map is the one that it was made from.
 */
final class FinalMaps {
  private record Entry(HashCode madeFrom, MapChange change) {}

  private final Map<Long, Entry> byRegion = new HashMap<>();
  private long memoryBytes;

  long memoryBytes() {
    return memoryBytes;
  }

  /** The change must be from the region's present map. */
  void put(MapChange change, RegionMap space) {
    drop(change.region());
    byRegion.put(change.region(), new Entry(space.digest(change.region()), change));
    memoryBytes += change.memoryBytes();
  }

  /** Empty if there is none, or if the region's map has changed since. */
  Optional<MapChange> take(long region, RegionMap space) {
    Optional<Entry> entry = Optional.ofNullable(byRegion.get(region));
    drop(region);
    return entry.filter(it -> it.madeFrom().equals(space.digest(region))).map(Entry::change);
  }

  void drop(long region) {
    Entry dropped = byRegion.remove(region);
    memoryBytes -= dropped == null ? 0 : dropped.change().memoryBytes();
  }
}
