package winnow.store.segments;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.store.Kinds;
import winnow.store.objects.Body;
import winnow.store.segments.SegmentFiles.Span;

/**
 * The map from addresses to the files: a row for each {@link Region} in which something has died.
 *
 * <p>The row of a region that is all dead is empty, and stays until its segment is listed as
 * deleted. That is what makes it harmless to apply a death again after a crash.
 */
public final class RegionMap {
  private static final long REGIONS_A_SEGMENT = SegmentFiles.SEGMENT_BYTES / Region.BYTES;

  private static final byte[] DELETED_KEY = Keys.of(Kinds.DELETED);
  private static final Codec<Ranges> DELETED = Codec.of(Ranges.class);

  private static final HashCode NO_ROW = Hashing.murmur3_128().newHasher().putBoolean(false).hash();

  private final KeyValueReader rows;

  /** Numbers of segments. There is at most one range for each segment that is left. */
  private Ranges deleted;

  /** By segment: how many maps it has been given since the copy was opened. */
  private final Long2LongOpenHashMap changes = new Long2LongOpenHashMap();

  public RegionMap(KeyValueReader rows) {
    this.rows = rows;
    byte[] row = rows.get(DELETED_KEY);
    deleted = row == null ? Ranges.NONE : DELETED.decode(row);
  }

  public Region region(long number) {
    return Region.decode(number, row(number));
  }

  /** Gives a region a new map. */
  public void put(long number, byte[] row, Rows out) {
    out.put(key(number), row);
    changes.addTo(segmentOf(number), 1);
  }

  /** It rises whenever one of the segment's maps changes, and reads nothing. */
  public long changesOf(long segment) {
    return isDeleted(segment) ? Long.MAX_VALUE : changes.get(segment);
  }

  /** It changes whenever the region's map does, and costs far less than decoding that. */
  public HashCode digest(long number) {
    byte[] row = row(number);
    return row == null ? NO_ROW : Hashing.murmur3_128().hashBytes(row);
  }

  /** Null while nothing in the region has died or moved. */
  private byte @Nullable [] row(long number) {
    return isDeleted(segmentOf(number)) ? new byte[0] : rows.get(key(number));
  }

  /** The lowest regions that have a map, from this number on. */
  public List<Region> mappedFrom(long first, int most) {
    List<Region> regions = new ArrayList<>();
    try (KeyValueReader.Scan scan = rows.scan(key(first), Keys.after(Kinds.REGIONS))) {
      while (regions.size() < most && scan.next()) {
        regions.add(Region.decode(Keys.number(scan.key(), 0), scan.value()));
      }
    }
    return regions;
  }

  /** Those that are not deleted, ascending. */
  public LongStream segmentsBelow(long end) {
    Ranges left = Ranges.of(0, end).without(deleted);
    return IntStream.range(0, left.count())
        .mapToObj(i -> LongStream.range(left.start(i), left.end(i)))
        .flatMapToLong(range -> range);
  }

  public long liveBytes(long segment) {
    return regionsOf(segment).map(number -> region(number).liveBytes()).sum();
  }

  /**
   * After the files that {@link #unusedWith} named are gone: forgets the maps of a whole segment.
   */
  public void deletedWith(long file, Rows out) {
    long segment = SegmentFiles.segmentOf(file);
    if (isEmptied(segment)) {
      regionsOf(segment).forEach(number -> out.delete(key(number)));
      changes.remove(segment);
      deleted = new Ranges.Builder().add(deleted).add(segment, segment + 1).build();
      out.put(DELETED_KEY, DELETED.encode(deleted));
    }
  }

  private boolean isDeleted(long segment) {
    return deleted.overlaps(segment, segment + 1);
  }

  public static LongStream regionsOf(long segment) {
    return LongStream.range(segment * REGIONS_A_SEGMENT, (segment + 1) * REGIONS_A_SEGMENT);
  }

  /** Where each body lies, paired with its bytes in memory. What has died is left out. */
  public List<Span> locate(List<Body> bodies, List<byte[]> bytes) {
    List<Span> spans = new ArrayList<>(bodies.size());
    Region region = null;
    for (int i = 0; i < bodies.size(); i++) {
      Body body = bodies.get(i);
      for (long number = body.address() / Region.BYTES;
          number * Region.BYTES < body.end();
          number++) {
        region = region != null && region.number() == number ? region : region(number);
        locate(body, bytes.get(i), region, spans);
      }
    }
    return spans;
  }

  /** Reads the rows that {@link #locate} needs for a body. */
  public void touch(Body body) {
    for (long number = body.address() / Region.BYTES;
        number * Region.BYTES < body.end();
        number++) {
      rows.get(key(number));
    }
  }

  /** The size of the freed addresses that have a map. It reads them all. */
  public long freedBytes() {
    long bytes = 0;
    try (KeyValueReader.Scan scan = rows.scan(key(0), Keys.after(Kinds.REGIONS))) {
      while (scan.next()) {
        bytes += Region.BYTES - Region.decode(0, scan.value()).liveBytes();
      }
    }
    return bytes;
  }

  /** Whether the segment is full and all of it is dead. */
  private boolean isEmptied(long segment) {
    long first = segment * REGIONS_A_SEGMENT;
    int empty = 0;
    try (KeyValueReader.Scan scan = rows.scan(key(first), key(first + REGIONS_A_SEGMENT))) {
      while (scan.next() && scan.value().length == 0) {
        empty++;
      }
    }
    return empty == REGIONS_A_SEGMENT || isDeleted(segment);
  }

  /** The positions in a segment's doomed file that are in no region's area. */
  public Ranges outsideAreas(long segment) {
    long start = SegmentFiles.doomedStart(segment);
    long first = segment * REGIONS_A_SEGMENT;
    Ranges.Builder areas = new Ranges.Builder();
    try (KeyValueReader.Scan scan = rows.scan(key(first), key(first + REGIONS_A_SEGMENT))) {
      while (scan.next()) {
        Region.Area area = Region.Area.of(scan.value());
        long from = start + (long) area.firstPage() * Region.PAGE;
        areas.add(from, from + (long) area.pages() * Region.PAGE);
      }
    }
    return Ranges.of(start, start + SegmentFiles.SEGMENT_BYTES).without(areas.build());
  }

  /** The files to delete, if nothing is live in this one. */
  public long[] unusedWith(long file) {
    long segment = SegmentFiles.segmentOf(file);
    if (isEmptied(segment)) {
      return SegmentFiles.filesOf(segment);
    }
    boolean unused =
        file == SegmentFiles.doomedFile(segment)
            && outsideAreas(segment).bytes() == SegmentFiles.SEGMENT_BYTES;
    return unused ? new long[] {file} : new long[0];
  }

  private static void locate(Body body, byte[] bytes, Region region, List<Span> spans) {
    int start = (int) (body.address() - region.start());
    region.forEach(
        Math.max(0, start),
        Math.min(Region.BYTES, start + body.size()),
        (offset, place, length) ->
            spans.add(new Span(region.position(place), bytes, offset - start, length)));
  }

  public static long segmentOf(long region) {
    return region / REGIONS_A_SEGMENT;
  }

  public static byte[] key(long region) {
    return Keys.of(Kinds.REGIONS, region);
  }
}
