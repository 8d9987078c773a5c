package winnow.store.repair;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.runtime.Gauge;
import winnow.runtime.Promise;
import winnow.store.Contents;
import winnow.store.segments.Region;
import winnow.store.segments.RegionMap;
import winnow.store.segments.SegmentFiles;

/**
 * Holds the files against the rows without reading them. It finds a file that is missing or short
 * long before the scrub would, and reports the space that the file system counts for them, and how
 * much of it is dead.
 */
public final class FileCheck {
  /** The pause between rounds grows by this for each segment, so that their cost stays small. */
  private static final long PAUSE_MS_A_SEGMENT = 100;

  /** After a burst a segment's maps may have 400,000 pieces, and commits wait behind a slice. */
  private static final int PIECES_A_SLICE = 8_192;

  /** What a segment's maps said. Most stay as they are, and need not be decoded in each round. */
  private record Summary(long written, HashCode maps, Map<Long, Long> lengths, long waitingBytes) {
    boolean isOf(long nowWritten, HashCode nowMaps) {
      return written == nowWritten && maps.equals(nowMaps);
    }
  }

  private final Replica replica;
  private final Contents contents;
  private final Gauge usedBytes;
  private final Gauge waitingBytes;

  /** A file stays short if the bodies at its end are lost or dead, and is reported only once. */
  private final Set<Long> reported = new HashSet<>();

  private final Map<Long, Summary> summaries = new HashMap<>();
  private final Promise<Boolean> checkedOnce = new Promise<>();

  public FileCheck(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    usedBytes = new Gauge(replica.counters(), "store_file_bytes");
    waitingBytes = new Gauge(replica.counters(), Upkeep.WAITING_BYTES);
  }

  public void start() {
    replica.loop().repeat(contents.tuning().checking().pauseMs(), this::round);
  }

  /** Whether every file has been looked at since the copy was opened. */
  public boolean hasCheckedOnce() {
    return checkedOnce.isDone();
  }

  /** In a fiber. Until then, a write could lengthen a short file that nobody has measured. */
  public void awaitCheckedOnce() {
    checkedOnce.await();
  }

  public void close() {
    usedBytes.show(0);
    waitingBytes.show(0);
  }

  private void round() {
    long end = Math.ceilDiv(contents.segments().written(), SegmentFiles.SEGMENT_BYTES);
    long[] segments = contents.space().segmentsBelow(end).toArray();
    summaries.keySet().removeIf(segment -> Arrays.binarySearch(segments, segment) < 0);
    long waiting = 0;
    // The newest comes first, before a save can lengthen it again.
    for (int i = segments.length - 1; i >= 0; i--) {
      waiting += checkSegment(segments[i]);
    }
    waitingBytes.show(waiting);
    checkedOnce.complete(true);
    usedBytes.show(
        replica.loop().offload(() -> replica.disk().allocatedBytes(replica.filesFolder())).await());
    replica.loop().sleep(segments.length * PAUSE_MS_A_SEGMENT);
  }

  /** Returns its waiting bytes. */
  private long checkSegment(long segment) {
    long written =
        Math.min(contents.segments().written(), (segment + 1) * SegmentFiles.SEGMENT_BYTES);
    long[] regions =
        RegionMap.regionsOf(segment).filter(it -> it * Region.BYTES < written).toArray();
    Map<Long, Boolean> whole = new TreeMap<>();
    Summary summary = summaries.get(segment);
    if (summary != null && summary.isOf(written, digest(regions))) {
      checkAll(summary.lengths(), whole);
      replica.paceBriefly(0);
    } else {
      summary = checkAnew(regions, written, whole);
      summaries.put(segment, summary);
    }
    reported.removeIf(file -> whole.getOrDefault(file, false));
    return summary.waitingBytes();
  }

  private HashCode digest(long[] regions) {
    return Hashing.combineUnordered(LongStream.of(regions).mapToObj(this::digest).toList());
  }

  private HashCode digest(long region) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(region)
        .putBytes(contents.space().digest(region).asBytes())
        .hash();
  }

  /** A file may go during a wait, so each slice checks for itself. */
  private Summary checkAnew(long[] regions, long written, Map<Long, Boolean> whole) {
    List<HashCode> digests = new ArrayList<>();
    Map<Long, Long> longest = new TreeMap<>();
    long waiting = 0;
    for (int left = regions.length; left > 0; replica.paceBriefly(0)) {
      Map<Long, Long> lengths = new TreeMap<>();
      for (int pieces = 0; left > 0 && pieces < PIECES_A_SLICE; ) {
        Region region = contents.space().region(regions[--left]);
        digests.add(digest(region.number()));
        region.fileLengths(written).forEach((file, end) -> lengths.merge(file, end, Math::max));
        waiting += region.waitingBytes();
        pieces += region.pieceCount();
      }
      checkAll(lengths, whole);
      lengths.forEach((file, end) -> longest.merge(file, end, Math::max));
    }
    return new Summary(written, Hashing.combineUnordered(digests), Map.copyOf(longest), waiting);
  }

  private void checkAll(Map<Long, Long> lengths, Map<Long, Boolean> whole) {
    lengths.forEach((file, end) -> whole.merge(file, check(file, end), Boolean::logicalAnd));
  }

  /** Returns whether the file is long enough. */
  private boolean check(long file, long length) {
    if (contents.segments().hasShrunk(file)) {
      reported.add(file);
      report(file);
    } else if (contents.segments().size(file) >= length) {
      return true;
    } else if (reported.add(file)) {
      report(file);
    }
    return false;
  }

  private void report(long file) {
    contents.damage().noteDamagedFile();
    contents.damage().checkAll(contents.segments().path(file) + " is missing or too short");
  }
}
