package winnow.server.backup.folder;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a backup durably holds, and which TIDs that covers.
 *
 * @param founded tells the database from any other
 * @param stretches oldest first; the first is a base
 */
public record Catalog(long founded, int partitions, List<Stretch> stretches) {
  static final String FILE = "catalog";

  /** The TIDs that can be restored from the stretch at an index, both ends included. */
  public record Covered(int index, long from, long through) {}

  public static Catalog read(Path folder) {
    List<Piece> pieces = new ArrayList<>();
    FrameReader.readWhole(folder, FILE, pieces::add);
    if (pieces.size() == 1 && pieces.getFirst() instanceof Piece.Contents(Catalog catalog)) {
      return catalog;
    }
    throw new BadFile(folder.resolve(FILE), "is not a backup's catalog");
  }

  /** Oldest first. */
  public List<Covered> coverage() {
    List<Covered> covered = new ArrayList<>();
    long floor = Long.MAX_VALUE;
    for (int i = 0; i < stretches.size(); i++) {
      Stretch stretch = stretches.get(i);
      long own = stretch.isScanned() ? stretch.wholeFrom() : Long.MAX_VALUE;
      if (stretch.start().after() == 0) {
        floor = own;
      } else {
        // A base is a second way to the same TIDs. Any other scan fills a gap, and is needed.
        floor = stretch.start().base() ? Math.min(floor, own) : Math.max(floor, own);
      }
      long from = Math.max(floor, stretch.start().tid());
      if (from <= stretch.head().through()) {
        covered.add(new Covered(i, from, stretch.head().through()));
      }
    }
    return covered;
  }

  public Optional<Covered> newest() {
    return coverage().reversed().stream().findFirst();
  }

  /** A clause, such as "it covers the TIDs 5 to 9, 12 to 20". */
  public String describeCoverage() {
    List<Covered> joined = new ArrayList<>();
    for (Covered next : coverage()) {
      boolean joins = !joined.isEmpty() && joined.getLast().through() == next.from();
      long from = joins ? joined.removeLast().from() : next.from();
      joined.add(new Covered(next.index(), from, next.through()));
    }
    return joined.isEmpty()
        ? "it covers no TID yet, because its first base is not done"
        : joined.stream()
            .map(range -> range.from() + " to " + range.through())
            .collect(Collectors.joining(", ", "it covers the TIDs ", ""));
  }

  /** The stretches that make a TID which the one at an index covers: a base, and all after it. */
  public List<Stretch> sourcesOf(int index, long tid) {
    int first = index;
    while (!isBaseFor(stretches.get(first), tid)) {
      first--;
    }
    return stretches.subList(first, index + 1);
  }

  /** The bases, or the other stretches, whose scans are to be done, in this order. */
  public List<Stretch> toScan(boolean bases) {
    return current().stream().filter(it -> !it.isScanned() && it.start().base() == bases).toList();
  }

  /** The stretches of the database's present history. The scans of others can never be done. */
  List<Stretch> current() {
    int first =
        IntStream.range(0, stretches.size())
            .filter(i -> stretches.get(i).start().after() == 0)
            .max()
            .orElse(0);
    return stretches.subList(first, stretches.size());
  }

  /** Without the stretches that are needed only for states from before a time of day. */
  public Catalog expired(long beforeMs) {
    for (int i = stretches.size() - 1; i > 0; i--) {
      Stretch base = stretches.get(i);
      if (base.start().base() && base.isScanned() && base.scannedMs() <= beforeMs) {
        Catalog rest = with(stretches.subList(i, stretches.size()));
        if (rest.newest().isPresent()) {
          return rest;
        }
      }
    }
    return this;
  }

  Catalog with(List<Stretch> others) {
    return new Catalog(founded, partitions, List.copyOf(others));
  }

  private static boolean isBaseFor(Stretch stretch, long tid) {
    return stretch.start().base() && stretch.isScanned() && stretch.wholeFrom() <= tid;
  }
}
