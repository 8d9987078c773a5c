package winnow.collector.index.past;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Row;

/**
 * Keeps the {@link LaterChanges} of busy objects while the judge works through a backlog. Without
 * them, each batch would undo all the rest of the backlog again.
 */
final class LaterChangesCache {
  /** Shorter chains are many, and would push out those that are dear to follow. */
  private static final int LEAST_CHANGES = 4;

  /** They are followed without a pause. */
  private static final int MOST_FOLLOWED = 65_536;

  private record Kept(LaterChanges sum, long bytes) {}

  private final Dates dates;
  private final long mostBytes;
  private final Long2ObjectLinkedOpenHashMap<Kept> kept = new Long2ObjectLinkedOpenHashMap<>();
  private long bytes;

  LaterChangesCache(Dates dates, long mostBytes) {
    this.dates = dates;
    this.mostBytes = mostBytes;
  }

  /**
   * The sum for a present row, moved toward a TID over about so many changes at most. It is shared,
   * so it holds only until the caller waits.
   *
   * @param own what the caller got last time for this object and TID
   */
  LaterChanges toward(Row row, long tid, long most, @Nullable LaterChanges own) {
    if (row.used() <= tid) {
      return new LaterChanges(dates, row);
    }
    LaterChanges sum = take(row.id());
    // One that is not kept hears of no verdict, so it must not reach back to a judged commit.
    sum = sum == null && own != null && own.after() >= tid ? own : sum;
    if (sum == null || sum.newest() <= tid || !sum.follow(row, worthFollowing(sum, most))) {
      sum = new LaterChanges(dates, row);
    }
    sum.moveToward(tid, most);
    if (sum.passed() >= LEAST_CHANGES) {
      keep(sum);
    }
    return sum;
  }

  /** A hub gains many changes between two slow batches, but far fewer than a new sum would pass. */
  private static long worthFollowing(LaterChanges sum, long step) {
    return Math.max(step, Math.min(sum.passed(), MOST_FOLLOWED));
  }

  void forget(Dates.Change change) {
    Kept known = kept.get(change.id());
    if (known != null && change.tid() >= known.sum().newest()) {
      take(change.id());
    } else if (known != null) {
      known.sum().forget(change);
    }
  }

  private void keep(LaterChanges sum) {
    while (bytes > mostBytes) {
      take(kept.firstLongKey());
    }
    Kept entry = new Kept(sum, sum.bytes());
    kept.put(sum.id, entry);
    bytes += entry.bytes();
  }

  private @Nullable LaterChanges take(long id) {
    Kept entry = kept.remove(id);
    bytes -= entry == null ? 0 : entry.bytes();
    return entry == null ? null : entry.sum();
  }
}
