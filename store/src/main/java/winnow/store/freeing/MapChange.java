package winnow.store.freeing;

import winnow.store.segments.Ranges;
import winnow.store.segments.Region;

/**
 * A region's new map, with all that follows from it. Working that out is most of the CPU that
 * freeing takes.
 *
 * @param row the new map
 * @param deadBytes how many fewer bytes are live
 * @param returnedBytes how much less space its pages take
 * @param holes positions to punch
 * @param zeros positions to overwrite
 */
record MapChange(
    long region, byte[] row, long deadBytes, long returnedBytes, Ranges holes, Ranges zeros) {
  private static final long FIXED_BYTES = 240;
  private static final long BYTES_A_RANGE = 2 * Long.BYTES;

  static MapChange of(Region before, Region after) {
    Wipe wipe = new Wipe();
    wipe.addChange(before, after);
    return new MapChange(
        after.number(),
        after.encode(),
        before.liveBytes() - after.liveBytes(),
        Math.max(0, before.pageBytes() - after.pageBytes()),
        wipe.holes(),
        wipe.zeros());
  }

  long memoryBytes() {
    return FIXED_BYTES + row.length + BYTES_A_RANGE * (holes.count() + zeros.count());
  }
}
