package winnow.ledger.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.DroppedLinks;
import winnow.model.log.Entry;
import winnow.model.log.Write;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;

/**
 * The commits that dropped references, with what they rewrote and what they dropped. A member keeps
 * each while its replaced versions may be kept, which can be long after the feed has passed it, and
 * while a relink that is older than it may still arrive. Its rows are saved like the feed's.
 */
public final class DropHistory {
  /** Longer than a relink's ticket lasts. */
  public static final long LEAST_KEPT_MS = 600_000;

  private static final char PAGES = 'k';
  private static final Codec<Page> PAGE = Codec.of(Page.class);
  private static final int IDS_A_PAGE = 4_096;

  /**
   * A commit that replaces more references is not looked into, since that would hold up the log.
   */
  private static final int MOST_EXAMINED = 10_000;

  /**
   * One commit.
   *
   * @param unexamined whether it counts as dropping a reference to every object
   */
  public record Drop(long tid, long[] rewritten, long[] dropped, boolean unexamined) {
    /** Empty if the commit drops nothing. */
    public static Optional<Drop> of(long tid, List<Write> writes) {
      long replaced = 0;
      for (Write write : writes) {
        replaced += write.undo().middle().length;
      }
      boolean unexamined = replaced > MOST_EXAMINED;
      long[] dropped =
          unexamined || replaced == 0
              ? new long[0]
              : writes.stream()
                  .flatMapToLong(write -> DroppedLinks.of(write).ids(write.undo()))
                  .toArray();
      if (!unexamined && dropped.length == 0) {
        return Optional.empty();
      }
      long[] rewritten =
          writes.stream().filter(write -> !write.creates()).mapToLong(Write::id).toArray();
      return Optional.of(new Drop(tid, rewritten, dropped, unexamined));
    }

    /** Adds to {@code found} those of the ids to which it may have dropped a reference. */
    public void note(IdSet ids, IdSet found) {
      if (unexamined) {
        found.addAll(ids);
      }
      Arrays.stream(dropped).filter(ids::contains).forEach(found::add);
    }
  }

  /** Ascending. Its key is its last TID. */
  record Page(List<Drop> drops) {}

  private final KeyValueReader table;
  private final ExpiringRows expiring;

  /** The pages that have expired but for a commit that awaits approval: key by commit. */
  private final Map<Long, Long> spared = new TreeMap<>();

  /** Those of the last save, which may not be durable yet, and then those that are unsaved. */
  private final List<Drop> recent = new ArrayList<>();

  private int saving;

  public DropHistory(KeyValueReader table) {
    this.table = table;
    expiring = new ExpiringRows(table, PAGES);
  }

  public void apply(Batch batch) {
    for (Entry entry : batch.entries()) {
      if (entry.record() instanceof Commit commit) {
        Drop.of(entry.tid(), commit.writes()).ifPresent(recent::add);
      }
    }
  }

  /** In a fiber: those of these ascending TIDs that it has. */
  public List<Drop> among(long[] tids, Loop loop) {
    Predicate<Drop> wanted = drop -> Arrays.binarySearch(tids, drop.tid()) >= 0;
    List<Drop> inMemory = recent.stream().filter(wanted).toList();
    long savedBefore = firstInMemory();
    List<Drop> saved =
        loop.offload(
                () -> {
                  List<Drop> found = new ArrayList<>();
                  long readThrough = 0;
                  for (long tid : tids) {
                    if (readThrough < tid && tid < savedBefore) {
                      List<Drop> page = pageFrom(tid);
                      page.stream().filter(wanted).forEach(found::add);
                      readThrough = page.isEmpty() ? Long.MAX_VALUE : page.getLast().tid();
                    }
                  }
                  return found;
                })
            .await();
    return Stream.concat(saved.stream(), inMemory.stream()).toList();
  }

  /** In a fiber: those of the ids to which a commit after the TID may have dropped a reference. */
  public IdSet droppedAfter(long tid, IdSet ids, Loop loop) {
    IdSet found = new IdSet();
    Consumer<Drop> note =
        drop -> {
          if (drop.tid() > tid) {
            drop.note(ids, found);
          }
        };
    recent.forEach(note);
    loop.awaitOffloaded(
        () -> {
          try (KeyValueReader.Scan scan = table.scan(Keys.of(PAGES, tid + 1), Keys.after(PAGES))) {
            while (scan.next()) {
              decode(scan).forEach(note);
            }
          }
        });
    return found;
  }

  /** Hands over the rows of the next save. The one before it must be durable. */
  public void save(Consumer<KeyValues.Change> rows) {
    recent.subList(0, saving).clear();
    saving = recent.size();
    for (int start = 0, end = 0; start < saving; start = end) {
      for (long ids = 0; end < saving && ids < IDS_A_PAGE; end++) {
        ids += 1 + recent.get(end).rewritten().length + recent.get(end).dropped().length;
      }
      byte[] page = PAGE.encodeVersioned(new Page(recent.subList(start, end)));
      rows.accept(new KeyValues.Change(Keys.of(PAGES, recent.get(end - 1).tid()), page));
    }
  }

  /**
   * Blocks. Hands over the removal of the pages through a TID, except those with an asked commit.
   */
  public void dropThrough(long tid, Set<Long> asked, Consumer<KeyValues.Change> rows) {
    Set<Long> expired = new TreeSet<>(spared.values());
    spared.keySet().retainAll(asked);
    expiring.dropThrough(
        tid,
        removal -> {
          long key = Keys.number(removal.key(), 0);
          expired.add(key);
          if (!asked.isEmpty()) {
            pageFrom(key).stream()
                .map(Drop::tid)
                .filter(asked::contains)
                .forEach(commit -> spared.put(commit, key));
          }
        });
    spared.values().forEach(expired::remove);
    expired.forEach(key -> rows.accept(new KeyValues.Change(Keys.of(PAGES, key), null)));
  }

  private long firstInMemory() {
    return recent.isEmpty() ? Long.MAX_VALUE : recent.getFirst().tid();
  }

  /** The first saved page that ends at this TID or later. */
  private List<Drop> pageFrom(long tid) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(PAGES, tid), Keys.after(PAGES))) {
      return scan.next() ? decode(scan) : List.of();
    }
  }

  private static List<Drop> decode(KeyValueReader.Scan scan) {
    return PAGE.decodeVersioned(scan.value(), "the history of dropped references").drops();
  }
}
