package winnow.store;

/** The values at which a store cuts its work, pages it, or stops waiting. None is on disk. */
public record StoreTuning(
    Planning planning, Purging purging, Cleaning cleaning, Reading reading, Checking checking) {
  public static final StoreTuning STANDARD =
      new StoreTuning(
          new Planning(1_024, 4_096, 256, 70, 10_000),
          new Purging(32_768, 1_024, 512, 256, 32, 5),
          new Cleaning(250, 2_000, 65_536, 4_096, 2_048, 32 << 20, 1_000, 8, 256, 32),
          new Reading(256 << 10, 256, 256 << 10, 4_096, 2 << 20),
          new Checking(5_000, 512, 1 << 20, 64, 2_000));

  /**
   * Preparing for the death of a large set.
   *
   * @param leastIds a smaller share of a set gets no plan
   * @param idsAStep that are taken from the set at once
   * @param longRunPages so many doomed pages in a row are punched where they lie, not set aside
   * @param readyPercent the part of the time that is left over which the moves are spread
   * @param longestRestMs between the return of a set's space and the removal of its headers
   */
  public record Planning(
      int leastIds, int idsAStep, int longRunPages, int readyPercent, long longestRestMs) {}

  /**
   * Removing the headers of reclaimed objects, and expired versions.
   *
   * @param idsAnItem in one row of the backlog
   * @param bulkIds larger sets queue apart, so that everyday orphans do not wait behind a burst
   * @param pagesASlice of headers, in one turn on the loop
   * @param versionsAnItem in one row of the backlog
   * @param chain about one old version in this many keeps all its references
   * @param leisureMs between slices of headers that are in no hurry
   */
  public record Purging(
      int idsAnItem, int bulkIds, int pagesASlice, int versionsAnItem, int chain, long leisureMs) {}

  /**
   * Erasing dead bytes and returning their space.
   *
   * @param leastWaitMs for which a region's deaths wait for their neighbours
   * @param maxRanges of deaths in memory. Beyond it all are due, and newer ones stay in the rows
   * @param maxRegions the same, for the regions that those are in
   * @param movedBytesAVisit moving takes space before it gives any, and holes wait for the last
   *     move
   * @param longestMovingMs so that a starved cleaner gets to its holes
   * @param sparseSegments fewer are not worth reading all headers for
   */
  public record Cleaning(
      long leastWaitMs,
      long longestWaitMs,
      int maxRanges,
      int maxRegions,
      int regionsAVisit,
      long movedBytesAVisit,
      long longestMovingMs,
      int punchesASlice,
      int zeroingsASlice,
      int sparseSegments) {}

  /**
   * Answering gateways, exports and new copies.
   *
   * @param inlineBytes a read of more bytes leaves the loop
   * @param inlineSpans so does a read from more places
   * @param smallAnswerBytes a larger answer waits its turn for memory
   */
  public record Reading(
      int inlineBytes,
      int inlineSpans,
      long smallAnswerBytes,
      int streamObjects,
      long streamBytes) {}

  /**
   * Finding and repairing damage.
   *
   * @param pauseMs between turns of the scrub, of the check of files' lengths, and of retries
   * @param repairsAtOnce how many bodies the other copies are asked for together
   */
  public record Checking(
      long pauseMs, int bodiesASlice, long bytesASlice, int repairsAtOnce, long fetchTimeoutMs) {}
}
