package winnow.collector.index;

import winnow.collector.index.past.Dates;

/**
 * The values at which the collector changes method, cuts, pages and times out. Only speed and
 * memory depend on them, so the simulator draws them small enough to bind on small graphs. Every
 * copy of a partition must use the same.
 *
 * @param inlineLinks references kept in a row before they move to chunks
 * @param chunkLinks references in a chunk
 * @param sweepCandidates candidates in one sweep
 * @param confirmRows rows that Confirm holds beyond its candidates', before it gives up on some
 * @param quickRows rows that Extend reads before its sweep counts as a long one
 * @param followRows rows that a partition visits for one request
 * @param condemnIds ids in one Condemn or Spare record
 * @param purgeIds dead rows that are released and removed together
 * @param cacheBytes memory for the blocks of rows that were used last
 */
public record CollectorTuning(
    int inlineLinks,
    int chunkLinks,
    int sweepCandidates,
    int confirmRows,
    int quickRows,
    int followRows,
    int condemnIds,
    int purgeIds,
    int cacheBytes,
    Paging paging,
    Searching searching,
    Sweeping sweeping,
    Early early,
    Spreading spreading,
    Storage storage) {
  public static final CollectorTuning STANDARD =
      new CollectorTuning(64, 256, 2_048, 16_384, 50_000, 32_768, 131_072, 16_384, 2 << 20);

  /** With the standard values of the other groups. */
  public CollectorTuning(
      int inlineLinks,
      int chunkLinks,
      int sweepCandidates,
      int confirmRows,
      int quickRows,
      int followRows,
      int condemnIds,
      int purgeIds,
      int cacheBytes) {
    this(
        inlineLinks,
        chunkLinks,
        sweepCandidates,
        confirmRows,
        quickRows,
        followRows,
        condemnIds,
        purgeIds,
        cacheBytes,
        new Paging(4_096, 4_096, 4_096, 128, 64, 64, 4_096, 512 << 10, 256),
        new Searching(48, 128, 131_072, 20_000),
        new Sweeping(4, 2_048, 40, 2_000, 64, 16_384, 8),
        new Early(4_096, 4, 120_000),
        new Spreading(65_536, 512, 16, 131_072, 256, 120_000, 32),
        new Storage(256, 8, 131_072, 2_048, 65_536, new Hinting(1 << 20, 131_072, 512)));
  }

  public CollectorTuning with(Spreading other) {
    return with(other, storage);
  }

  public CollectorTuning with(Storage other) {
    return with(spreading, other);
  }

  private CollectorTuning with(Spreading newSpreading, Storage newStorage) {
    return new CollectorTuning(
        inlineLinks,
        chunkLinks,
        sweepCandidates,
        confirmRows,
        quickRows,
        followRows,
        condemnIds,
        purgeIds,
        cacheBytes,
        paging,
        searching,
        sweeping,
        early,
        newSpreading,
        newStorage);
  }

  /** Whether blocks also get the cache of rows. A small cache is meant to stay small. */
  public boolean cacheMayGrow() {
    return cacheBytes >= STANDARD.cacheBytes;
  }

  /** After so many references of wide rows, a partition visits no more rows for one request. */
  public long followLinks() {
    return 16L * followRows;
  }

  /** A commit that takes more rows is judged by itself, unless it is one of a run of such. */
  public int probeRows() {
    return Math.min(sweepCandidates, early.objects() - 1);
  }

  /**
   * So is one that takes more looks at rows. A row is looked at going up, going down, and to find
   * its top, each time from a few others.
   */
  public long commitLooks() {
    return 8L * probeRows();
  }

  /** And one that takes more round trips, though by itself it costs several records. */
  public int commitRounds() {
    return 4 * searching.quickRoundTrips();
  }

  /** Memory for the changes of the next commits to be judged, which bounds a verdict's commits. */
  public long epochBytes() {
    return cacheBytes;
  }

  /**
   * How much of that a copy takes before a reader asks for more. One node may have a copy of every
   * partition, and most copies are never asked.
   */
  public long unaskedEpochBytes(int partitions) {
    return Math.ceilDiv(16 * epochBytes(), Math.max(partitions, 32));
  }

  /**
   * About how many changed references a batch holds with its rows. The epochs alone would allow far
   * more, since each partition has its own.
   */
  public long batchChanges() {
    return 4L * quickRows;
  }

  /** How many referents with several referrers a search holds at once. */
  public long mostShared() {
    return 512L * sweepCandidates;
  }

  /**
   * How long lists and long reads are cut.
   *
   * @param linkIds references that are read from a wide row's chunks at a time
   * @param tickEntries queue entries that fall due in one tick, which keeps it short after a hold
   * @param recordIds objects that one Suspect or Release record names
   * @param clockRows rows that a request reads between two looks at the clock
   * @param sliceChecks such looks after which it gives way, even if the clock has stood still
   * @param firstExplainIds references each way that an explanation gets with a row
   * @param laterExplainIds references in each further page that it asks for
   * @param historyBytes the size of each ring that remembers reclaimed objects
   * @param dateChanges changes in one page of {@link Dates}
   */
  public record Paging(
      int linkIds,
      int tickEntries,
      int recordIds,
      int clockRows,
      int sliceChecks,
      int firstExplainIds,
      int laterExplainIds,
      int historyBytes,
      int dateChanges) {}

  /**
   * Where a search gives up on one method, and how much it remembers.
   *
   * @param confirmRounds levels that Confirm walks up
   * @param quickRoundTrips ends a quick Extend, or a chain across partitions would hold up its
   *     batch
   * @param pathIds objects that a climb remembers on its way back down. With more, it lowers them
   *     all
   * @param trailMs how long a partition remembers where a flood has been
   */
  public record Searching(int confirmRounds, int quickRoundTrips, int pathIds, long trailMs) {}

  /**
   * How much goes on at once, and for how long.
   *
   * @param laneSweeps quick sweeps, and thorough ones, that a partition runs at once
   * @param mostJobs with this many jobs unsettled, further candidates stay on disk
   * @param sealedRepairMs how long commits may at first be kept waiting while a set is repaired
   * @param quickTimeoutMs for a quick sweep's calls to the partitions
   * @param buildCalls calls to index copies that each node makes at once during a build
   * @param judgedEvents objects that the judge looks at first in one batch, in all partitions
   * @param condemnPieces pieces of a due set that are on their way to the log at once
   */
  public record Sweeping(
      int laneSweeps,
      int mostJobs,
      long sealedRepairMs,
      long quickTimeoutMs,
      int buildCalls,
      int judgedEvents,
      int condemnPieces) {
    /** How long work waits for a slow collector. Work that is cheap to redo waits half of it. */
    public long patienceMs() {
      return quickTimeoutMs / 2;
    }
  }

  /**
   * What is swept inside its window.
   *
   * @param objects a smaller set is swept in a moment, and so waits until it is due
   * @param sets early sets that a partition keeps open at once
   * @param wasteMs the time that a partition may have spent on early sweeps that came to nothing,
   *     before it starts no more. That debt falls by a tenth of the time that passes
   */
  public record Early(int objects, int sets, long wasteMs) {}

  /**
   * When and how a flood moves from its coordinator to workers on all collectors.
   *
   * @param rows it does once it has read more rows than this
   * @param roundTrips or once it has made more round trips than this, one after another
   * @param workers about how many it has, unless there are more collectors than that
   * @param batchIds ids of each kind in one message between them
   * @param orderedIds a request with so many ids follows no edge to another block by itself
   * @param marksMs how long workers keep their marks without a coordinator
   * @param sampleEvery along a chain, walks start from one link in so many
   */
  public record Spreading(
      int rows,
      int roundTrips,
      int workers,
      int batchIds,
      int orderedIds,
      long marksMs,
      int sampleEvery) {}

  /**
   * How rows are packed, and sorted for a build.
   *
   * @param blockRows a block with more rows is split
   * @param deltaShare a block is rewritten once its changes come to one part in this many
   * @param runEdges references that a build sorts in memory at once
   * @param frameEdges references, or objects, that it reads back at once
   * @param buildStepLinks rows and references that it writes in one turn of the pacer
   */
  public record Storage(
      int blockRows,
      int deltaShare,
      int runEdges,
      int frameEdges,
      int buildStepLinks,
      Hinting hinting) {}

  /**
   * How far the flood goes that sets the hints of a new index.
   *
   * @param levelIds ids of one level that a partition keeps; it leaves the others out
   * @param stepIds ids that it gathers before it sends them on
   * @param narrowLevels the flood ends after so many levels of few objects
   */
  public record Hinting(int levelIds, int stepIds, int narrowLevels) {}
}
