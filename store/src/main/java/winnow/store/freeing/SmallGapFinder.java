package winnow.store.freeing;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import winnow.replica.Replica;
import winnow.store.Contents;
import winnow.store.segments.Region;

/**
 * Finds the regions whose dead bytes {@link PageChoice} found too dear to return. Returning them
 * means writing a whole region for a few pages, so it is rationed: 4 MiB in two minutes for each
 * partition. It goes round the maps, and keeps nothing on disk.
 */
final class SmallGapFinder {
  private static final long PAUSE_MS = 120_000;
  private static final int REGIONS_READ = 64;
  private static final int REGIONS_REWRITTEN = 4;

  private final Replica replica;
  private final Contents contents;

  /** Rewriting these returned nothing, as when some of their bytes cannot be read. */
  private final LongSet futile = new LongOpenHashSet();

  private long nextRegion;
  private long dueAtMs;

  SmallGapFinder(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    dueAtMs = replica.loop().millis() + PAUSE_MS;
  }

  long msUntilDue() {
    return Math.max(0, dueAtMs - replica.loop().millis());
  }

  /** In the cleaner's fiber. Returns false if it is not yet time. */
  boolean returnSome() {
    if (msUntilDue() > 0) {
      return false;
    }
    for (Region before : choose()) {
      if (RegionRewrite.hasRoomToMove(replica, Region.BYTES)) {
        new RegionRewrite(replica, contents, replica.time().clockMs()).rewrite(before.number());
        if (contents.space().region(before.number()).pageBytes() >= before.pageBytes()) {
          futile.add(before.number());
        }
      }
    }
    dueAtMs = replica.loop().millis() + PAUSE_MS;
    return true;
  }

  /** One with an area is prepared for a set that will return far more. */
  private List<Region> choose() {
    List<Region> regions = contents.space().mappedFrom(nextRegion, REGIONS_READ);
    nextRegion = regions.size() < REGIONS_READ ? 0 : regions.getLast().number() + 1;
    return regions.stream()
        .filter(region -> region.area().pages() == 0 && !futile.contains(region.number()))
        .filter(region -> region.waitingBytes() > 0)
        .sorted(Comparator.comparingLong(region -> -region.waitingBytes()))
        .limit(REGIONS_REWRITTEN)
        .toList();
  }
}
