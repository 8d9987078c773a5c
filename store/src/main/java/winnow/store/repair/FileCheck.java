package winnow.store.repair;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import winnow.model.message.Upkeep;
import winnow.replica.Replica;
import winnow.runtime.Gauge;
import winnow.store.segments.Region;
import winnow.store.segments.RegionMap;
import winnow.store.segments.SegmentFiles;
import winnow.store.segments.Segments;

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

  /** What a segment's maps said. Most stay as they are, and need not be read in each round. */
  private record Summary(
      long written, long changes, Map<Long, Long> lengths, long pageBytes, long waitingBytes) {
    boolean isOf(long nowWritten, long nowChanges) {
      return written == nowWritten && changes == nowChanges;
    }
  }

  private final Replica replica;
  private final Segments segments;
  private final RegionMap space;
  private final Damage damage;
  private final Gauge usedBytes;
  private final Gauge waitingBytes;

  /** A file stays short if the bodies at its end are lost or dead, and is reported only once. */
  private final Set<Long> reported = new HashSet<>();

  private final Map<Long, Summary> summaries = new HashMap<>();
  private final Queue<Long> filled = new ArrayDeque<>();
  private boolean checkedOnce;

  public FileCheck(Replica replica, Segments segments, RegionMap space, Damage damage) {
    this.replica = replica;
    this.segments = segments;
    this.space = space;
    this.damage = damage;
    usedBytes = new Gauge(replica.counters(), "store_file_bytes");
    waitingBytes = new Gauge(replica.counters(), Upkeep.WAITING_BYTES);
  }

  /** {@code onFilled} is run whenever {@link #takeFilled} has another segment. */
  public void start(long pauseMs, Runnable onFilled) {
    replica.loop().repeat(pauseMs, () -> round(onFilled));
  }

  /** Whether every file has been looked at since the copy was opened. */
  public boolean hasCheckedOnce() {
    return checkedOnce;
  }

  /**
   * In a fiber: call it before a write to a segment's files, which could lengthen a short one that
   * nobody has measured.
   */
  public void checkIfNew(long segment) {
    if (!checkedOnce && !summaries.containsKey(segment)) {
      var _ = checkSegment(segment);
    }
  }

  /** A segment that took more space at the start than its maps need. Each comes once. */
  public OptionalLong takeFilled() {
    return filled.isEmpty() ? OptionalLong.empty() : OptionalLong.of(filled.remove());
  }

  public void close() {
    usedBytes.show(0);
    waitingBytes.show(0);
  }

  private void round(Runnable onFilled) {
    long end = Math.ceilDiv(segments.written(), SegmentFiles.SEGMENT_BYTES);
    long[] numbers = space.segmentsBelow(end).toArray();
    summaries.keySet().removeIf(segment -> Arrays.binarySearch(numbers, segment) < 0);
    long waiting = 0;
    // The newest comes first, before a save can lengthen it again.
    for (int i = numbers.length - 1; i >= 0; i--) {
      Summary summary = checkSegment(numbers[i]);
      waiting += summary.waitingBytes();
      if (!checkedOnce
          && segments.allocatedBytes(numbers[i]) > summary.pageBytes() + Region.BYTES) {
        filled.add(numbers[i]);
        onFilled.run();
      }
    }
    waitingBytes.show(waiting);
    checkedOnce = true;
    usedBytes.show(
        replica.loop().offload(() -> replica.disk().allocatedBytes(replica.filesFolder())).await());
    replica.loop().sleep(numbers.length * PAUSE_MS_A_SEGMENT);
  }

  private Summary checkSegment(long segment) {
    long written = Math.min(segments.written(), (segment + 1) * SegmentFiles.SEGMENT_BYTES);
    Map<Long, Boolean> whole = new TreeMap<>();
    Summary summary = summaries.get(segment);
    if (summary != null && summary.isOf(written, space.changesOf(segment))) {
      checkAll(summary.lengths(), whole);
      replica.paceBriefly(0);
    } else {
      summary = checkAnew(segment, written, whole);
      summaries.put(segment, summary);
    }
    reported.removeIf(file -> whole.getOrDefault(file, false));
    return summary;
  }

  /** A file may go during a wait, so each slice checks for itself. */
  private Summary checkAnew(long segment, long written, Map<Long, Boolean> whole) {
    long changes = space.changesOf(segment);
    long[] regions =
        RegionMap.regionsOf(segment).filter(it -> it * Region.BYTES < written).toArray();
    if (replica.rows().isCold()) {
      replica.rows().readAheadByScans(LongStream.of(regions).mapToObj(RegionMap::key).toList());
    }
    Map<Long, Long> longest = new TreeMap<>();
    long pageBytes = 0;
    long waiting = 0;
    for (int left = regions.length; left > 0; replica.paceBriefly(0)) {
      Map<Long, Long> lengths = new TreeMap<>();
      for (int pieces = 0; left > 0 && pieces < PIECES_A_SLICE; ) {
        Region region = space.region(regions[--left]);
        region.fileLengths(written).forEach((file, end) -> lengths.merge(file, end, Math::max));
        pageBytes += region.pageBytes();
        waiting += region.waitingBytes();
        pieces += region.pieceCount();
      }
      checkAll(lengths, whole);
      lengths.forEach((file, end) -> longest.merge(file, end, Math::max));
    }
    return new Summary(written, changes, Map.copyOf(longest), pageBytes, waiting);
  }

  private void checkAll(Map<Long, Long> lengths, Map<Long, Boolean> whole) {
    lengths.forEach((file, end) -> whole.merge(file, check(file, end), Boolean::logicalAnd));
  }

  /** Returns whether the file is long enough. */
  private boolean check(long file, long length) {
    if (segments.hasShrunk(file)) {
      reported.add(file);
      report(file);
    } else if (segments.size(file) >= length) {
      return true;
    } else if (reported.add(file)) {
      report(file);
    }
    return false;
  }

  private void report(long file) {
    damage.noteDamagedFile();
    damage.checkAll(segments.path(file) + " is missing or too short");
  }
}
