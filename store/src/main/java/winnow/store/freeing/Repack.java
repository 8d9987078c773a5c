package winnow.store.freeing;

import static winnow.store.segments.Region.HOME_PAGES;
import static winnow.store.segments.Region.OWN_PAGES;
import static winnow.store.segments.Region.PAGE;
import static winnow.store.segments.Region.PAGES;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import winnow.store.segments.Ranges;
import winnow.store.segments.Region;
import winnow.store.segments.SegmentFiles;
import winnow.store.segments.SegmentFiles.Span;

/**
 * The moves that empty some of a region's pages. Survivors go to its free pages. Doomed bytes go to
 * a new area, which leaves the region as it will be after their death, and no larger meanwhile.
 */
final class Repack {
  /** Bytes on their way from one place among the region's pages to another. */
  private record Move(int from, int to, int length, int packedAt) {}

  /** Pages that are filled one after another. */
  private static final class Target {
    final int[] pages;
    int bytes;

    Target(int... pages) {
      this.pages = pages;
    }
  }

  private final Region before;
  private final Region rest;
  private final Ranges doomed;
  private final BitSet usedBefore;
  private final int[] liveByPage = new int[PAGES];
  private final int[] doomedByPage = new int[PAGES];
  private final List<Move> moves = new ArrayList<>();
  private Target survivors = new Target();
  private Target aside = new Target();
  private Region after;

  private Repack(Region before, Region rest, Ranges doomed) {
    this.before = before;
    this.rest = rest;
    this.doomed = doomed;
    after = rest;
    usedBefore = before.pagesInUse();
    rest.forEach(doomed, counter(doomedByPage), counter(liveByPage));
  }

  /**
   * @param rest {@code before}, less what has died
   * @param written the address up to which the files hold the bodies
   */
  static Repack afterDeaths(Region before, Region rest, long written) {
    Repack repack = new Repack(before, rest, Ranges.NONE);
    return repack.withSurvivorsOf(repack.choose(repack.movable(written), PageChoice.USUAL_WORTH));
  }

  /** Closes every gap, at any price, if that saves a page. */
  static Repack whole(Region region, long written) {
    Repack repack = new Repack(region, region, Ranges.NONE);
    return repack.withSurvivorsOf(repack.ifItSavesAPage(repack.movable(written)));
  }

  private Repack withSurvivorsOf(BitSet emptied) {
    if (pagesFor(emptied, liveByPage) > 0) {
      pack(emptied, rest.area());
    }
    return this;
  }

  /**
   * Sets doomed bytes aside. A region has one area, so an older one is emptied too.
   *
   * @param longRunPages so many doomed pages in a row stay where they are
   * @param worth the most bytes that may be written for each that will come back
   * @param areas gives an area of so many pages, if there is room
   */
  static Repack beforeDeaths(
      Region region,
      Ranges doomed,
      long written,
      int longRunPages,
      int worth,
      IntFunction<Optional<Region.Area>> areas) {
    Repack repack = new Repack(region, region, doomed);
    BitSet movable = repack.movable(written).get(0, OWN_PAGES);
    repack.clearLongRuns(movable, longRunPages);
    BitSet emptied = repack.choose(movable, worth);
    if (pagesFor(emptied, repack.doomedByPage) > 0) {
      emptied.set(OWN_PAGES, PAGES);
      if (repack.fits(emptied)) {
        areas
            .apply(pagesFor(emptied, repack.doomedByPage))
            .ifPresent(it -> repack.pack(emptied, it));
      }
    }
    return repack;
  }

  Region before() {
    return before;
  }

  /** The region if nothing moves. */
  Region unmoved() {
    return rest;
  }

  /** The region once {@link #move} is done. */
  Region after() {
    return after;
  }

  int survivorBytes() {
    return survivors.bytes;
  }

  int doomedBytes() {
    return aside.bytes;
  }

  int movedBytes() {
    return survivors.bytes + aside.bytes;
  }

  /**
   * Blocks. It makes the moves of all these regions with one fsync for each file, and returns those
   * that it has left out because the disk did not give all their bytes.
   *
   * <p>It writes only to pages that were free, so each region as it was stays readable. A body
   * keeps its checksum when it moves, so no move can make damage pass for sound.
   */
  static List<Repack> move(List<Repack> repacks, SegmentFiles files, Consumer<List<Span>> write) {
    Map<Long, List<Span>> byFile = new TreeMap<>();
    List<Repack> unreadable = new ArrayList<>();
    for (Repack repack : repacks) {
      if (!repack.read(files, byFile)) {
        unreadable.add(repack);
      }
    }
    byFile.values().forEach(write);
    return unreadable;
  }

  /** Reads the bytes that move, and adds their new places to those of each file. */
  private boolean read(SegmentFiles files, Map<Long, List<Span>> byFile) {
    byte[] packed = new byte[movedBytes()];
    List<Span> from = new ArrayList<>(moves.size());
    List<Span> to = new ArrayList<>(moves.size());
    for (Move move : moves) {
      boolean isDoomed = move.to() >= OWN_PAGES * PAGE;
      int at = move.packedAt() + (isDoomed ? survivors.bytes : 0);
      from.add(new Span(rest.position(move.from()), packed, at, move.length()));
      to.add(new Span(after.position(move.to()), packed, at, move.length()));
    }
    if (!files.reach(from) || !files.read(from)) {
      return false;
    }
    for (Span span : to) {
      long file = span.position() / SegmentFiles.SEGMENT_BYTES;
      byFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(span);
    }
    return true;
  }

  private static Region.Visitor counter(int[] byPage) {
    return Region.byPage((_, place, length) -> byPage[place / PAGE] += length);
  }

  private static int pagesFor(BitSet emptied, int[] byPage) {
    return Math.ceilDiv(emptied.stream().map(page -> byPage[page]).sum(), PAGE);
  }

  private BitSet movable(long written) {
    BitSet movable = (BitSet) usedBefore.clone();
    movable.clear(Math.clamp((written - rest.start()) / PAGE, 0, HOME_PAGES), HOME_PAGES);
    return movable;
  }

  private void clearLongRuns(BitSet movable, int longRunPages) {
    for (int page = 0, run = 0; page < OWN_PAGES; page++) {
      run = movable.get(page) && liveByPage[page] == 0 ? run + 1 : 0;
      if (run >= longRunPages) {
        movable.clear(page + 1 - run, page + 1);
      }
    }
  }

  private BitSet choose(BitSet movable, int worth) {
    return ifItSavesAPage(PageChoice.among(movable, liveByPage, worth));
  }

  /** Survivors move only if that saves a page. */
  private BitSet ifItSavesAPage(BitSet emptied) {
    int[] shared = emptied.stream().filter(page -> liveByPage[page] > 0).toArray();
    if (pagesFor(emptied, liveByPage) >= shared.length || !fits(emptied)) {
      IntStream.of(shared).forEach(emptied::clear);
    }
    return emptied;
  }

  private boolean fits(BitSet emptied) {
    return pagesFor(emptied, liveByPage) <= OWN_PAGES - usedBefore.get(0, OWN_PAGES).cardinality();
  }

  /** Starts at the longest free run, so that the bytes mostly go in one write. */
  private int[] freePages(int count) {
    int start = 0;
    int longest = 0;
    for (int page = 0, run = 0; page < OWN_PAGES; page++) {
      run = usedBefore.get(page) ? 0 : page == HOME_PAGES ? 1 : run + 1;
      if (run > longest) {
        longest = run;
        start = page + 1 - run;
      }
    }
    int[] pages = new int[count];
    for (int page = start, found = 0; found < count; page = (page + 1) % OWN_PAGES) {
      if (!usedBefore.get(page)) {
        pages[found++] = page;
      }
    }
    return pages;
  }

  private void pack(BitSet emptied, Region.Area area) {
    survivors = new Target(freePages(pagesFor(emptied, liveByPage)));
    aside = new Target(IntStream.range(OWN_PAGES, OWN_PAGES + area.pages()).toArray());
    Region.Builder packed = new Region.Builder(rest.number(), area);
    rest.forEach(doomed, mover(emptied, aside, packed), mover(emptied, survivors, packed));
    after = packed.build();
  }

  private Region.Visitor mover(BitSet emptied, Target target, Region.Builder packed) {
    return Region.byPage(
        (offset, place, length) -> {
          if (!emptied.get(place / PAGE)) {
            packed.add(offset, place, length);
            return;
          }
          for (int done = 0; done < length; ) {
            int to = target.pages[target.bytes / PAGE] * PAGE + target.bytes % PAGE;
            int part = Math.min(length - done, PAGE - to % PAGE);
            packed.add(offset + done, to, part);
            moves.add(new Move(place + done, to, part, target.bytes));
            target.bytes += part;
            done += part;
          }
        });
  }
}
