package winnow.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import winnow.ledger.feed.ChangePage;
import winnow.ledger.feed.FeedCalls;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * A gateway's newest pages of the feed. All who want the same page share one request for it, so the
 * ledger's work does not grow with the number of subscribers.
 */
final class PageCache {
  /** Those who are behind wait while so many requests are open, which bounds the ledger's reads. */
  private static final int MOST_FETCHES = 4;

  /** What a page takes besides its ids, in ids. */
  private static final int PAGE_WEIGHT = 8;

  private static final ChangePage NO_PAGE = new ChangePage(0, List.of());

  private final Loop loop;
  private final Cluster cluster;
  private final long mostWeight;
  private final NavigableMap<Long, ChangePage> byThrough = new TreeMap<>();
  private final Map<Long, Promise<FeedCalls.Answer>> fetches = new HashMap<>();
  private long weight;

  /**
   * The last page that alone is over the weight. It stays beside the others, or each subscriber
   * that is still before its commit would have the ledger read it again.
   */
  private ChangePage large = NO_PAGE;

  /** The pages were fetched in this term. The next may not have their commits. */
  private long term;

  PageCache(Loop loop, Cluster cluster, long mostWeight) {
    this.loop = loop;
    this.cluster = cluster;
    this.mostWeight = mostWeight;
  }

  /** The newest commit that it has seen, or 0. */
  long newest() {
    dropOtherTerms();
    return Math.max(large.through(), byThrough.isEmpty() ? 0 : byThrough.lastKey());
  }

  /** A page with the next commit after the TID. */
  Optional<ChangePage> kept(long after) {
    dropOtherTerms();
    if (large.after() <= after && after < large.through()) {
      return Optional.of(large);
    }
    return Optional.ofNullable(byThrough.higherEntry(after))
        .map(Map.Entry::getValue)
        .filter(page -> page.after() <= after);
  }

  /** In a fiber. The page is empty if nothing has been committed after the TID. */
  FeedCalls.Answer get(long after) {
    while (true) {
      Optional<ChangePage> kept = kept(after);
      if (kept.isPresent()) {
        return new FeedCalls.Found(kept.get());
      }
      if (fetches.containsKey(after) || fetches.size() < MOST_FETCHES || after == newest()) {
        return fetches.computeIfAbsent(after, _ -> loop.fork(() -> fetch(after))).await();
      }
      fetches.values().iterator().next().await();
    }
  }

  private FeedCalls.Answer fetch(long after) {
    try {
      long askedIn = cluster.topology().term();
      FeedCalls.Answer answer = cluster.askLedger(new FeedCalls.GetPage(after));
      dropOtherTerms();
      if (answer instanceof FeedCalls.Found(ChangePage page)
          && !page.commits().isEmpty()
          && askedIn == term) {
        keep(page);
      }
      return answer;
    } finally {
      fetches.remove(after);
    }
  }

  private void dropOtherTerms() {
    long newest = cluster.topology().term();
    if (newest != term) {
      term = newest;
      byThrough.clear();
      large = NO_PAGE;
      weight = 0;
    }
  }

  private void keep(ChangePage page) {
    if (weigh(page) > mostWeight) {
      large = page;
      return;
    }
    ChangePage other = byThrough.get(page.through());
    if (other == null || other.after() > page.after()) {
      byThrough.put(page.through(), page);
      weight += weigh(page) - (other == null ? 0 : weigh(other));
    }
    while (weight > mostWeight) {
      weight -= weigh(byThrough.pollFirstEntry().getValue());
    }
  }

  private static long weigh(ChangePage page) {
    return PAGE_WEIGHT + page.weight();
  }
}
