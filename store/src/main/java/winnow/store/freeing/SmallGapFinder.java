package winnow.store.freeing;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.store.Contents;
import winnow.store.segments.Region;
import winnow.store.segments.RegionMap;

/**
 * Finds the regions whose dead bytes {@link PageChoice} found too dear to return. Returning them
 * means writing a whole region for a few pages, so it is rationed: 4 MiB in two minutes for each
 * partition. It goes round the maps, and keeps nothing on disk.
 *
 * <p>A large set that is thinly spread may leave most of its bytes in such gaps, if its plan had no
 * time to prepare. Those regions are written as fast as the disk can spare.
 */
final class SmallGapFinder {
  private static final long PAUSE_MS = 120_000;
  private static final int REGIONS_READ = 64;
  private static final int REGIONS_REWRITTEN = 4;

  /** A set's region is left alone if less than one in so many of its dead bytes still waits. */
  private static final int SHARE_OF_A_SET = 16;

  private static final long LEAST_BYTES_OF_A_SET = 2L * Region.PAGE;

  private final Replica replica;
  private final Contents contents;
  private final LongFunction<RegionRewrite> visits;

  /** Rewriting these returned nothing, as when some of their bytes cannot be read. */
  private final LongSet futile = new LongOpenHashSet();

  /** The regions of freed sets that are still to be looked at, and what makes one worth writing. */
  private final IdSet ofSets = new IdSet();

  private long leastWaitingBytes;
  private long nextRegion;
  private long dueAtMs;

  /** {@code visits} begins one that is due at a time on the log's clock. */
  SmallGapFinder(Replica replica, Contents contents, LongFunction<RegionRewrite> visits) {
    this.visits = visits;
    this.replica = replica;
    this.contents = contents;
    dueAtMs = replica.loop().millis() + PAUSE_MS;
  }

  /**
   * A set's addresses have been freed. A region where it had little is not written for its sake.
   */
  void freed(RangesByRegion set) {
    long[] regions =
        set.regions().stream()
            .mapToLong(Long::longValue)
            .filter(region -> set.bytes(region) >= LEAST_BYTES_OF_A_SET)
            .toArray();
    long mean = LongStream.of(regions).map(set::bytes).sum() / Math.max(1, regions.length);
    long least = Math.max(LEAST_BYTES_OF_A_SET, mean / SHARE_OF_A_SET);
    leastWaitingBytes = ofSets.isEmpty() ? least : Math.min(leastWaitingBytes, least);
    ofSets.addAll(IdSet.of(regions));
  }

  long msUntilDue() {
    return ofSets.isEmpty() ? Math.max(0, dueAtMs - replica.loop().millis()) : 0;
  }

  /** In the cleaner's fiber. Returns false if it is not yet time. */
  boolean returnSome() {
    if (!ofSets.isEmpty()) {
      returnSomeOfSets();
      return true;
    }
    if (msUntilDue() > 0) {
      return false;
    }
    for (Region before : choose()) {
      if (RegionRewrite.hasRoomToMove(replica, Region.BYTES)) {
        var _ = visits.apply(replica.time().clockMs()).rewrite(List.of(before.number()));
        if (contents.space().region(before.number()).pageBytes() >= before.pageBytes()) {
          futile.add(before.number());
        }
      }
    }
    dueAtMs = replica.loop().millis() + PAUSE_MS;
    return true;
  }

  /** Those that the disk has no room for are left to the ration. */
  private void returnSomeOfSets() {
    long[] numbers = ofSets.take(REGIONS_READ).toArray();
    replica.rows().readAhead(numbers, it -> replica.rows().get(RegionMap.key(it)));
    List<Long> chosen = new ArrayList<>();
    for (long number : numbers) {
      replica.paceBriefly(-Replica.LAZY_MS);
      Region region = contents.space().region(number);
      if (!isPrepared(region) && region.waitingBytes() >= leastWaitingBytes) {
        chosen.add(number);
      }
    }
    if (!chosen.isEmpty() && RegionRewrite.hasRoomToMove(replica, Region.BYTES)) {
      int visited = visits.apply(replica.time().clockMs() + Replica.LAZY_MS).rewrite(chosen);
      chosen.subList(visited, chosen.size()).forEach(ofSets::add);
    }
  }

  /** One with an area is prepared for a set that will return far more. */
  private static boolean isPrepared(Region region) {
    return region.area().pages() > 0;
  }

  private List<Region> choose() {
    List<Region> regions = contents.space().mappedFrom(nextRegion, REGIONS_READ);
    nextRegion = regions.size() < REGIONS_READ ? 0 : regions.getLast().number() + 1;
    return regions.stream()
        .filter(region -> !isPrepared(region) && !futile.contains(region.number()))
        .filter(region -> region.waitingBytes() > 0)
        .sorted(Comparator.comparingLong(region -> -region.waitingBytes()))
        .limit(REGIONS_REWRITTEN)
        .toList();
  }
}
