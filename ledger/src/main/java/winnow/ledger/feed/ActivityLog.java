package winnow.ledger.feed;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.ledger.feed.DropHistory.Drop;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Write;
import winnow.model.message.ActivityCalls;
import winnow.model.message.ActivityCalls.Activity;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * Who made each commit and gave each order. A member keeps an entry as long as the {@link
 * DropHistory} would, so also while its commit awaits approval. Its rows are saved like the feed's.
 * They sort newest first, which is how they are searched.
 */
public final class ActivityLog {
  private static final char PAGES = 'L';
  private static final Codec<Page> PAGE = Codec.of(Page.class);
  private static final int NUMBERS_A_PAGE = 512;
  private static final int PAGES_AN_ANSWER = 512;
  private static final long BYTES_AN_ANSWER = 16 << 20;

  /** Keeps a save short after a long hold. */
  private static final int MOST_DROPPED = 4_096;

  private static final long[] NONE = {};

  /** Ascending. Its key has its first TID, inverted, and its last. */
  record Page(List<Activity> entries) {}

  /**
   * Newest first, each with its first parents. {@code next} is as in an {@link
   * ActivityCalls.Found}.
   */
  public record Matches(List<Activity> entries, long next) {}

  private final KeyValueReader table;

  /** Those of the last save, which may not be durable yet, and then those that are unsaved. */
  private final List<Activity> recent = new ArrayList<>();

  private int saving;

  private long savingFrom = Long.MAX_VALUE;

  /** No page begins below it. */
  private long keptFrom;

  public ActivityLog(KeyValueReader table) {
    this.table = table;
  }

  /** {@code drops} are those of the batch's commits, in order. */
  public void apply(Batch batch, List<Drop> drops) {
    int next = 0;
    for (Entry entry : batch.entries()) {
      if (entry.record() instanceof Commit commit) {
        boolean hasDrop = next < drops.size() && drops.get(next).tid() == entry.tid();
        recent.add(describe(entry.tid(), commit, hasDrop ? drops.get(next++) : null));
      } else if (entry.record() instanceof LedgerRecord.Ordered order && order.tid() != 0) {
        recent.add(new Activity(entry.tid(), order.author(), order.effect(), 0, 0, 0, NONE));
      }
    }
  }

  private static Activity describe(long tid, Commit commit, @Nullable Drop drop) {
    int writes = commit.writes().size();
    long bytes = 0;
    for (Write write : commit.writes()) {
      bytes += write.size();
    }
    for (Commit.Part part : commit.parts().named()) {
      writes += part.writes();
      bytes += part.diskBytes();
    }
    return drop == null
        ? new Activity(tid, commit.author(), "", writes, bytes, 0, NONE)
        : new Activity(tid, commit.author(), "", writes, bytes, drop.unmoved(), drop.parents());
  }

  /** In a fiber. */
  public Matches search(ActivityCalls.Search search, Loop loop) {
    List<Activity> inMemory = List.copyOf(between(recent, search.after(), search.before()));
    long savedBefore = Math.min(search.before(), firstInMemory());
    return PageReads.offload(
        loop,
        pages -> {
          List<Activity> found = new ArrayList<>();
          if (collect(inMemory, search, found)) {
            return new Matches(found, found.getLast().tid());
          }
          try (KeyValueReader.Scan scan = pagesFrom(savedBefore - 1)) {
            for (int read = 1; scan.next() && lastOf(scan) > search.after(); read++) {
              if (collect(
                  between(decode(pages.at(scan)), search.after(), savedBefore), search, found)) {
                return new Matches(found, found.getLast().tid());
              }
              if (read == PAGES_AN_ANSWER || pages.readBytes() > BYTES_AN_ANSWER) {
                return new Matches(found, firstOf(scan));
              }
            }
          }
          return new Matches(found, 0);
        });
  }

  /** Returns whether the answer is full. */
  private static boolean collect(
      List<Activity> ascending, ActivityCalls.Search search, List<Activity> found) {
    for (Activity entry : ascending.reversed()) {
      if (search.filter().matches(entry)) {
        found.add(entry.withFirstParents());
        if (found.size() >= search.limit()) {
          return true;
        }
      }
    }
    return false;
  }

  /** In a fiber: those of the TIDs that it has, each with its first parents. */
  public List<Activity> among(IdSet tids, Loop loop) {
    List<Activity> inMemory = new ArrayList<>();
    long[] wanted = tids.toArray();
    Arrays.stream(wanted).forEach(tid -> addIfThere(recent, tid, inMemory));
    long savedBefore = firstInMemory();
    return PageReads.offload(
        loop,
        pages -> {
          List<Activity> found = new ArrayList<>(inMemory);
          List<Activity> page = List.of();
          for (long tid : wanted) {
            if (tid < savedBefore) {
              if (page.isEmpty() || page.getLast().tid() < tid) {
                try (KeyValueReader.Scan scan = pagesFrom(tid)) {
                  page = scan.next() && lastOf(scan) >= tid ? decode(pages.at(scan)) : List.of();
                }
              }
              addIfThere(page, tid, found);
            }
          }
          return found;
        });
  }

  private static void addIfThere(List<Activity> ascending, long tid, List<Activity> found) {
    between(ascending, tid - 1, tid + 1).forEach(entry -> found.add(entry.withFirstParents()));
  }

  /** Hands over the rows of the next save. The one before it must be durable. */
  public void save(Consumer<KeyValues.Change> rows) {
    recent.subList(0, saving).clear();
    saving = recent.size();
    savingFrom = firstInMemory();
    for (int start = 0, end = 0; start < saving; start = end) {
      for (long numbers = 0; end < saving && numbers < NUMBERS_A_PAGE; end++) {
        numbers += 1 + recent.get(end).parents().length;
      }
      List<Activity> page = recent.subList(start, end);
      rows.accept(
          new KeyValues.Change(
              Keys.of(PAGES, Long.MAX_VALUE - page.getFirst().tid(), page.getLast().tid()),
              PAGE.encodeVersioned(new Page(page))));
    }
  }

  /** Blocks. Hands over the removal of the pages through a TID that have no asked commit. */
  public void dropThrough(long tid, NavigableSet<Long> asked, Consumer<KeyValues.Change> rows) {
    if (tid <= keptFrom) {
      return;
    }
    long lowestKept = tid;
    byte[] end = keptFrom == 0 ? Keys.after(PAGES) : Keys.of(PAGES, Long.MAX_VALUE - keptFrom + 1);
    try (KeyValueReader.Scan scan = table.scan(Keys.of(PAGES, Long.MAX_VALUE - tid), end)) {
      for (int dropped = 0; scan.next(); ) {
        if (lastOf(scan) > tid
            || !asked.subSet(firstOf(scan), true, lastOf(scan), true).isEmpty()) {
          lowestKept = firstOf(scan);
        } else if (dropped++ < MOST_DROPPED) {
          rows.accept(new KeyValues.Change(scan.key(), null));
        } else {
          return;
        }
      }
    }
    // The pages of this save are not in the table yet.
    keptFrom = Math.min(lowestKept, savingFrom);
  }

  private long firstInMemory() {
    return recent.isEmpty() ? Long.MAX_VALUE : recent.getFirst().tid();
  }

  /** The pages that begin at this TID or earlier, newest first. */
  private KeyValueReader.Scan pagesFrom(long tid) {
    return table.scan(Keys.of(PAGES, Long.MAX_VALUE - tid), Keys.after(PAGES));
  }

  private static long firstOf(KeyValueReader.Scan scan) {
    return Long.MAX_VALUE - Keys.number(scan.key(), 0);
  }

  private static long lastOf(KeyValueReader.Scan scan) {
    return Keys.number(scan.key(), 1);
  }

  private static List<Activity> decode(byte[] page) {
    return PAGE.decodeVersioned(page, "the log of who did what").entries();
  }

  private static List<Activity> between(List<Activity> ascending, long after, long before) {
    int to = countBelow(ascending, before);
    return ascending.subList(Math.min(to, countBelow(ascending, after + 1)), to);
  }

  private static int countBelow(List<Activity> ascending, long tid) {
    int found = Collections.binarySearch(Lists.transform(ascending, Activity::tid), tid);
    return found < 0 ? -found - 1 : found;
  }
}
