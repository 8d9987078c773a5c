package winnow.store.freeing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.store.StoreTuning;
import winnow.store.segments.Ranges;
import winnow.store.segments.Region;
import winnow.store.segments.SegmentFiles;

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

  private final Ranges.Builder holes = new Ranges.Builder();
  private final Ranges.Builder zeros = new Ranges.Builder();

  /** Adds what has died in a region, and what the survivors that moved have left behind. */
  void addChange(Region before, Region after) {
    Ranges givenUp = before.allPositions().without(after.allPositions());
    holes.add(givenUp);
    add(before.positions().without(givenUp), after);
  }

  /** Adds all that the map does not name, for a region that may have bytes anywhere. */
  void addUnnamed(Region region) {
    add(region.allPositions(), region);
  }

  /** Adds whole pages that belong to no region. */
  void addUnowned(Ranges pages) {
    holes.add(pages);
  }

  void add(MapChange change) {
    holes.add(change.holes());
    zeros.add(change.zeros());
  }

  Ranges holes() {
    return holes.build();
  }

  Ranges zeros() {
    return zeros.build();
  }

  /** The files that give most back come first. */
  List<Part> byFile() {
    NavigableMap<Long, Part> parts = new TreeMap<>();
    long unit = SegmentFiles.SEGMENT_BYTES;
    holes().forEachUnit(unit, (file, some) -> parts.put(file, new Part(file, some, Ranges.NONE)));
    zeros()
        .forEachUnit(
            unit,
            (file, some) ->
                parts.merge(
                    file,
                    new Part(file, Ranges.NONE, some),
                    (part, _) -> new Part(file, part.holes(), some)));
    return parts.values().stream()
        .sorted(Comparator.comparingLong(part -> -part.holes().bytes()))
        .toList();
  }

  /** Each hole takes in the holes beside it, so that neighbours join in one punch. */
  private void add(Ranges written, Region after) {
    Ranges vacated = written.without(after.positions());
    Ranges free = after.freePositions();
    for (int i = 0; i < free.count(); i++) {
      if (vacated.overlaps(free.start(i), free.end(i))) {
        holes.add(free.start(i), free.end(i));
      }
    }
    zeros.add(vacated.without(free));
  }
}
