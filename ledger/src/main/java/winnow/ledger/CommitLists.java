package winnow.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import winnow.ledger.feed.ChangeHistory;
import winnow.ledger.feed.FeedCalls;
import winnow.ledger.state.LedgerTable;
import winnow.model.message.Api;
import winnow.runtime.Loop;

/** Lists the window's commits, by following the feed's pages backward. In a fiber. */
record CommitLists(Loop loop) {
  /** An answer ends once the feed's pages that were read for it hold so many ids. */
  private static final long ENOUGH_IDS = 1_000_000;

  FeedCalls.Listed list(LedgerTable table, FeedCalls.ListCommits request) {
    List<ChangeHistory.Count> commits = new ArrayList<>();
    long through = request.through();
    long ids = 0;
    while (commits.size() < request.limit() && ids < ENOUGH_IDS && through > floor(table)) {
      Optional<ChangeHistory.Counts> page = table.changes().through(through, loop);
      if (page.isEmpty()) {
        break;
      }
      commits.addAll(page.get().commits().reversed());
      ids += page.get().commits().stream().mapToLong(it -> 1L + it.writes()).sum();
      through = page.get().after();
    }
    long[] tids =
        commits.stream().limit(request.limit()).mapToLong(ChangeHistory.Count::tid).toArray();
    List<byte[]> metadata = table.state().metadata().of(tids, loop);
    return new FeedCalls.Listed(
        IntStream.range(0, metadata.size())
            .filter(i -> tids[i] > floor(table))
            .mapToObj(i -> new Api.ListedCommit(tids[i], commits.get(i).writes(), metadata.get(i)))
            .toList());
  }

  FeedCalls.Metadata metadata(LedgerTable table, FeedCalls.GetMetadata request) {
    List<byte[]> found = table.state().metadata().of(request.tids(), loop);
    return new FeedCalls.Metadata(
        IntStream.range(0, found.size())
            .mapToObj(i -> request.tids()[i] > floor(table) ? found.get(i) : new byte[0])
            .toList());
  }

  private static long floor(LedgerTable table) {
    return table.state().clock().time().floor();
  }
}
