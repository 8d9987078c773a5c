package winnow.database.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Which bytes of the segments are dead, and whose the others are, for each region of 16 pages.
 *
 * <p>A region's owners are written once and its dead ranges are a short row, so a death costs the
 * same among small bodies as among large ones. Both rows go when the whole region is dead.
 */
final class Space {
  static final int REGION_BYTES = 16 * DataFile.PAGE_BYTES;

  /**
   * Every body that was ever in a region, wholly or in part.
   *
   * @param bounds the address of each, then the end of the last
   */
  record Owners(long[] ids, long[] bounds) {}

  /**
   * Pages to punch once their death is saved.
   *
   * @param pages with the holes next to them, so that fewer punches cover them all
   * @param bytes those that were not in a hole before
   */
  record Holes(Ranges pages, long bytes) {}

  private static final Codec<Owners> OWNERS = Codec.of(Owners.class);
  private static final Codec<Ranges> RANGES = Codec.of(Ranges.class);

  /** Neighbours tend to die together, and one that is about to is not worth moving. */
  private static final long REWRITE_DELAY_MS = 15_000;

  final Backlog<Holes> toPunch;

  /** Regions in which punching leaves much behind. */
  final Backlog<IdSet> toRewrite;

  private final Replica replica;
  private final Rows rows;
  private final Totals totals;
  private final Segments segments;
  private IdSet ragged = new IdSet();

  // The owners of the region that holds the end.
  private final LongArrayList openIds = new LongArrayList();
  private final LongArrayList openBounds = new LongArrayList();
  private boolean openChanged;

  Space(Replica replica, Totals totals, Segments segments) {
    this.replica = replica;
    this.rows = replica.rows();
    this.totals = totals;
    this.segments = segments;
    toPunch = new Backlog<>(rows, Kinds.TO_PUNCH, Holes.class);
    toRewrite = new Backlog<>(rows, Kinds.TO_REWRITE, IdSet.class);
    Owners open = savedOwners(openRegion());
    if (open == null) {
      openBounds.add(totals.end);
    } else {
      openIds.addElements(0, open.ids());
      openBounds.addElements(0, open.bounds());
    }
  }

  Body append(long id, byte[] bytes, int checksum) {
    if (bytes.length == 0) {
      return Body.EMPTY;
    }
    Body body = new Body(segments.append(bytes), bytes.length, checksum);
    totals.liveBytes += body.size();
    openIds.add(id);
    openBounds.add(body.end());
    for (long region = body.address() / REGION_BYTES; region < openRegion(); region++) {
      writeOpenOwners(region);
      if (region * REGION_BYTES < body.address() && Evacuation.isPromising(region, dead(region))) {
        ragged.add(region);
      }
      int reachingOn = body.end() > (region + 1) * REGION_BYTES ? 1 : 0;
      openIds.removeElements(0, openIds.size() - reachingOn);
      openBounds.removeElements(0, openBounds.size() - 1 - reachingOn);
    }
    openChanged = !openIds.isEmpty();
    return body;
  }

  /** Records that nothing points to these bodies any more, as of {@code dueMs}. */
  void free(Ranges bodies, long dueMs) {
    Ranges.Builder holes = new Ranges.Builder();
    long[] holeBytes = {0};
    bodies.forEachUnit(REGION_BYTES, (region, part) -> holeBytes[0] += free(region, part, holes));
    totals.liveBytes -= bodies.bytes();
    if (holeBytes[0] > 0) {
      toPunch.add(dueMs, new Holes(holes.build(), holeBytes[0]));
    }
  }

  void rewriteLater(long region) {
    ragged.add(region);
  }

  boolean isLive(Body body) {
    long region = body.address() / REGION_BYTES;
    return owners(region) != null && dead(region).bytesWithin(body.address(), body.end()) == 0;
  }

  /** Whether the segment is full and all of it is dead. */
  boolean isEmptied(long segment) {
    long regions = SegmentFiles.SEGMENT_BYTES / REGION_BYTES;
    long next = (segment + 1) * regions;
    try (KeyValueReader.Scan scan =
        rows.scan(Keys.of(Kinds.OWNERS, segment * regions), Keys.of(Kinds.OWNERS, next))) {
      return next <= openRegion() && !scan.next();
    }
  }

  /** Null if the whole region is dead. */
  @Nullable Owners owners(long region) {
    return region == openRegion() ? openOwners() : savedOwners(region);
  }

  /** Meaningful only for a region that has owners. */
  Ranges dead(long region) {
    byte[] row = rows.get(Keys.of(Kinds.DEAD, region));
    return row == null ? Ranges.NONE : RANGES.decode(row);
  }

  void flush() {
    if (openChanged) {
      writeOpenOwners(openRegion());
      openChanged = false;
    }
    if (!ragged.isEmpty()) {
      toRewrite.add(replica.time().clockMs() + REWRITE_DELAY_MS, ragged);
      ragged = new IdSet();
    }
  }

  /** Returns the bytes of the pages that became wholly dead, and adds those pages to the holes. */
  private long free(long region, Ranges part, Ranges.Builder holes) {
    Ranges before = dead(region);
    Ranges after = new Ranges.Builder().add(before).add(part).build();
    if (after.bytes() != before.bytes() + part.bytes()) {
      throw new IllegalStateException(
          "partition %d freed a body in region %d twice".formatted(replica.partition(), region));
    }
    if (after.bytes() < REGION_BYTES) {
      rows.put(Keys.of(Kinds.DEAD, region), RANGES.encode(after));
      if (Evacuation.isPromising(region, after)) {
        ragged.add(region);
      }
    } else {
      rows.delete(Keys.of(Kinds.OWNERS, region));
      if (before.count() > 0) {
        rows.delete(Keys.of(Kinds.DEAD, region));
      }
    }
    Ranges pages = after.wholePages();
    for (int i = 0; i < pages.count(); i++) {
      if (part.bytesWithin(pages.start(i), pages.end(i)) > 0) {
        holes.add(pages.start(i), pages.end(i));
      }
    }
    return pages.bytes() - before.wholePages().bytes();
  }

  private long openRegion() {
    return totals.end / REGION_BYTES;
  }

  private Owners openOwners() {
    return new Owners(openIds.toLongArray(), openBounds.toLongArray());
  }

  private void writeOpenOwners(long region) {
    rows.put(Keys.of(Kinds.OWNERS, region), OWNERS.encode(openOwners()));
  }

  private @Nullable Owners savedOwners(long region) {
    byte[] row = rows.get(Keys.of(Kinds.OWNERS, region));
    return row == null ? null : OWNERS.decode(row);
  }
}
