package winnow.ledger.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.model.codec.Codec;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.Replayed;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.ServedCall;

/**
 * The ids that each commit wrote, which a ledger member keeps after the log itself has been cut.
 *
 * <p>Pages are saved in the same write as the member's state, so a restart or a copy of that state
 * has all of them up to its position. Each page says which TID it follows, so a gap shows.
 */
public final class ChangeHistory {
  private static final char PAGES = 'c';
  private static final Codec<ChangePage> PAGE = Codec.of(ChangePage.class);

  /** Shorter than the wait after which a gateway looks for another leader. */
  private static final long WAIT_MS = 100;

  private static final int MOST_IDS_UNCHARGED = 1 << 16;

  /** A page without its ids. */
  public record Counts(long after, List<Count> commits) {
    static Counts of(ChangePage page) {
      return new Counts(
          page.after(),
          page.commits().stream().map(it -> new Count(it.tid(), it.written().length)).toList());
    }
  }

  /** How many objects a commit wrote or created. */
  public record Count(long tid, int writes) {}

  private final KeyValueReader table;
  private final FeedTuning tuning;
  private final ExpiringRows expiring;
  private final OtherTids others;

  /** Whatever is not yet durable, and the save before it, which subscribers may still want. */
  private ChangePage recent;

  private long savedThrough;
  private long previousSaveThrough;
  private Promise<Boolean> news = new Promise<>();

  /** {@code position} and {@code lastCommit} are those of the state which is saved in the table. */
  public ChangeHistory(KeyValueReader table, long position, long lastCommit, FeedTuning tuning) {
    this.table = table;
    this.tuning = tuning;
    expiring = new ExpiringRows(table, PAGES);
    others = new OtherTids(table, position);
    recent = startAfter(lastCommit);
  }

  public void apply(Batch batch) {
    long before = recent.through();
    for (Entry entry : batch.entries()) {
      if (entry.record() instanceof Commit commit) {
        recent.commits().add(new ChangePage.Change(entry.tid(), commit.writtenIds()));
      } else if (entry.record() instanceof Notice.Base
          || entry.record() instanceof Replayed
          || entry.record() instanceof LedgerRecord.Promoted) {
        // An import makes objects without commits, so no subscriber may pass over it.
        recent = startAfter(entry.tid());
      } else {
        others.add(entry.tid());
      }
    }
    if (recent.through() > before) {
      Promise<Boolean> awaited = news;
      news = new Promise<>();
      awaited.complete(true);
    }
  }

  /** In a fiber. */
  public FeedCalls.Answer after(long tid, Loop loop) {
    if (tid >= recent.through()) {
      news.doneWithin(WAIT_MS);
    }
    if (tid < recent.after()) {
      return PageReads.offload(loop, pages -> read(tid, pages));
    }
    ChangePage page = recent.slice(tid, tuning.pageIds());
    if (page.weight() > MOST_IDS_UNCHARGED) {
      // The ids are those in memory, but each caller gets an encoded copy.
      ServedCall.charge(Long.BYTES * page.weight());
    }
    return new FeedCalls.Found(page);
  }

  /**
   * In a fiber: some of the newest commits at or below a TID. If it has none, the newest is the one
   * that it follows. There are none where the feed does not reach.
   */
  public Optional<Counts> through(long tid, Loop loop) {
    return tid > recent.after()
        ? Optional.of(Counts.of(recent.upTo(tid)))
        : PageReads.offload(
            loop,
            pages ->
                read(tid - 1, pages) instanceof FeedCalls.Found(ChangePage page)
                    ? Optional.of(Counts.of(page.upTo(tid)))
                    : Optional.empty());
  }

  /** In a fiber: whether a record that is no commit has this TID, as far back as the feed goes. */
  public boolean hasRecordAt(long tid, Loop loop) {
    return others.has(tid, loop);
  }

  /** Hands over the rows of the next save. The one before it must be durable. */
  public void save(Consumer<KeyValues.Change> rows) {
    others.save(rows);
    recent =
        new ChangePage(
            previousSaveThrough, new ArrayList<>(recent.commitsAfter(previousSaveThrough)));
    previousSaveThrough = savedThrough;
    while (savedThrough < recent.through()) {
      ChangePage page = recent.slice(savedThrough, tuning.pageIds());
      savedThrough = page.through();
      rows.accept(new KeyValues.Change(Keys.of(PAGES, savedThrough), PAGE.encodeVersioned(page)));
    }
  }

  /** Blocks. Hands over the removal of what the feed needs only to go on from before the TID. */
  public void dropThrough(long tid, Consumer<KeyValues.Change> rows) {
    expiring.dropThrough(tid, rows);
    others.dropBefore(tid, rows);
  }

  public long leastKeptMs() {
    return tuning.leastKeptMs();
  }

  private ChangePage startAfter(long tid) {
    savedThrough = tid;
    previousSaveThrough = tid;
    return new ChangePage(tid, new ArrayList<>());
  }

  /** Blocks: the saved page that goes on from a TID. */
  FeedCalls.Answer read(long tid, PageReads pages) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(PAGES, tid + 1), Keys.after(PAGES))) {
      if (scan.next()) {
        ChangePage page = PAGE.decodeVersioned(pages.at(scan), "the change feed");
        if (page.after() <= tid) {
          return new FeedCalls.Found(page);
        }
      }
      return new FeedCalls.Expired();
    }
  }
}
