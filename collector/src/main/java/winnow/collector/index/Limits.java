package winnow.collector.index;

/**
 * The sizes at which the collector changes method. Only speed and memory depend on them, but every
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
 * @param cacheBytes memory for the pages of rows that were used last
 */
public record Limits(
    int inlineLinks,
    int chunkLinks,
    int sweepCandidates,
    int confirmRows,
    int quickRows,
    int followRows,
    int condemnIds,
    int purgeIds,
    int cacheBytes) {

  public static final Limits STANDARD =
      new Limits(64, 256, 2_048, 16_384, 50_000, 32_768, 131_072, 16_384, 2 << 20);
}
