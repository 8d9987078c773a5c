package winnow.ledger.feed;

/**
 * Where the change feed cuts and forgets. Sizes are in ids, and a commit counts as one more.
 *
 * @param pageIds the ledger stores and sends pages of about this size
 * @param cachedIds the pages that a gateway keeps
 * @param replyIds a reply ends with the commit that brings it to this size
 * @param leastKeptMs the feed reaches back this far even if the grace window is shorter
 */
public record FeedTuning(int pageIds, int cachedIds, int replyIds, long leastKeptMs) {
  public static final FeedTuning STANDARD = new FeedTuning(8_192, 500_000, 100_000, 60_000);
}
