package winnow.database.store;

import static winnow.database.store.Region.PAGE;
import static winnow.database.store.Region.PAGES;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The positions that some regions' new maps no longer name. Free pages are punched. On a page that
 * stays in use, zeros are written over the unnamed bytes alone, since a save or a repair may be
 * writing to the rest.
 */
final class Wipe {
  /** What is to be wiped in one file. */
  record Part(long file, Ranges holes, Ranges zeros) {
    /** The blocking work, in slices. The last one makes all of it durable. */
    List<Consumer<SegmentFiles>> slices(StoreTuning.Cleaning tuning) {
      List<Consumer<SegmentFiles>> slices = new ArrayList<>();
      for (Ranges some : holes.split(tuning.punchesASlice())) {
        slices.add(files -> files.punch(some));
      }
      for (Ranges some : zeros.split(tuning.zeroingsASlice())) {
        slices.add(files -> files.zero(some));
      }
      slices.add(slices.removeLast().andThen(files -> files.file(file).sync()));
      return slices;
    }
  }

  private static final Ranges NONE = new Ranges(new long[0]);

  private final Ranges.Builder holes = new Ranges.Builder();
  private final Ranges.Builder zeros = new Ranges.Builder();

  /** Adds what has died in a region, and what the survivors that moved have left behind. */
  void addChange(Region before, Region after) {
    add(before.positions(), after);
  }

  /** Adds all that the map does not name, for a region that may have bytes anywhere. */
  void addUnnamed(Region region) {
    add(region.allPositions(), region);
  }

  List<Part> byFile() {
    NavigableMap<Long, Part> parts = new TreeMap<>();
    long unit = SegmentFiles.SEGMENT_BYTES;
    holes.build().forEachUnit(unit, (file, some) -> parts.put(file, new Part(file, some, NONE)));
    zeros
        .build()
        .forEachUnit(
            unit,
            (file, some) ->
                parts.merge(
                    file,
                    new Part(file, NONE, some),
                    (part, _) -> new Part(file, part.holes(), some)));
    return List.copyOf(parts.values());
  }

  /** Each hole takes in the holes beside it, so that neighbours join in one punch. */
  private void add(Ranges written, Region after) {
    Ranges vacated = written.without(after.positions());
    Ranges free = freePages(after);
    for (int i = 0; i < free.count(); i++) {
      if (vacated.overlaps(free.start(i), free.end(i))) {
        holes.add(free.start(i), free.end(i));
      }
    }
    zeros.add(vacated.without(free));
  }

  private static Ranges freePages(Region region) {
    BitSet used = region.pagesInUse();
    Ranges.Builder free = new Ranges.Builder();
    for (int page = used.nextClearBit(0); page < PAGES; page = used.nextClearBit(page + 1)) {
      free.add(region.position(page * PAGE), region.position(page * PAGE) + PAGE);
    }
    return free.build();
  }
}
