package winnow.ledger.feed;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.GraphChange;
import winnow.model.log.Write;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.UndoCalls;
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
  private static final int PAGES_A_WRITE = 256;

  /** About how many ids one answer looks through. */
  private static final int IDS_AN_ANSWER = 64 * IDS_A_PAGE;

  /**
   * One commit. Before cluster version 5 less was noted, and what is not known counts as dropped.
   *
   * @param unexamined whether it is not known what the commit dropped
   * @param counts how many of {@code dropped} each rewritten object lost, if that is known
   * @param moved those of {@code dropped} that it also added to an object, once for each such
   *     object
   * @param movedTo that object, for each of {@code moved}
   */
  public record Drop(
      long tid,
      long[] rewritten,
      long[] dropped,
      boolean unexamined,
      @Since(5) int[] counts,
      @Since(5) long[] moved,
      @Since(5) long[] movedTo) {
    private static final int MOST_EXAMINED_BY_VERSION_4 = 10_000;

    private Drop(long tid, long[] rewritten, long[] dropped, boolean unexamined) {
      this(tid, rewritten, dropped, unexamined, new int[0], new long[0], new long[0]);
    }

    /** Empty if the commit drops nothing. One that is in parts must have its graph. */
    public static Optional<Drop> of(long tid, Commit commit, int clusterVersion) {
      if (!commit.isInParts()) {
        return of(tid, commit.writes(), clusterVersion);
      }
      return commit.dropsAReference() ? Optional.of(of(tid, commit.graph())) : Optional.empty();
    }

    private static Drop of(long tid, GraphChange graph) {
      int[] rewrites =
          IntStream.range(0, graph.writes()).filter(it -> !graph.creates(it)).toArray();
      long[] rewritten = new long[rewrites.length];
      int[] counts = new int[rewrites.length];
      LongArrayList dropped = new LongArrayList();
      for (int i = 0; i < rewrites.length; i++) {
        int from = graph.droppedFrom(rewrites[i]);
        rewritten[i] = graph.ids()[rewrites[i]];
        counts[i] = graph.droppedTo(rewrites[i]) - from;
        dropped.addElements(dropped.size(), graph.targets(), from, counts[i]);
        if (graph.dropsItself(rewrites[i])) {
          dropped.add(rewritten[i]);
          counts[i]++;
        }
      }
      long[] all = dropped.toLongArray();
      IdSet wanted = IdSet.of(all);
      LongArrayList moved = new LongArrayList();
      LongArrayList movedTo = new LongArrayList();
      for (int write = 0; write < graph.writes(); write++) {
        for (int at = graph.addedFrom(write); at < graph.droppedFrom(write); at++) {
          if (wanted.contains(graph.targets()[at])) {
            moved.add(graph.targets()[at]);
            movedTo.add(graph.ids()[write]);
          }
        }
      }
      return new Drop(
          tid, rewritten, all, false, counts, moved.toLongArray(), movedTo.toLongArray());
    }

    public static Optional<Drop> of(long tid, List<Write> writes, int clusterVersion) {
      long replaced = 0;
      for (Write write : writes) {
        replaced += write.undo().middle().length;
      }
      if (replaced == 0) {
        return Optional.empty();
      }
      LongArrayList rewrites = new LongArrayList(writes.size());
      IntArrayList counts = new IntArrayList(writes.size());
      LongArrayList lost = new LongArrayList();
      boolean examines = clusterVersion >= 5 || replaced <= MOST_EXAMINED_BY_VERSION_4;
      for (Write write : writes) {
        if (!write.creates()) {
          rewrites.add(write.id());
          counts.add(examines ? addDropped(write, lost) : 0);
        }
      }
      long[] rewritten = rewrites.toLongArray();
      long[] dropped = lost.toLongArray();
      if (examines && dropped.length == 0) {
        return Optional.empty();
      }
      if (clusterVersion < 5) {
        return Optional.of(new Drop(tid, rewritten, dropped, !examines));
      }
      LongArrayList moved = new LongArrayList();
      LongArrayList movedTo = new LongArrayList();
      if (writes.size() > 1) {
        LongOpenHashSet wanted = new LongOpenHashSet(dropped);
        for (Write write : writes) {
          for (long id : addedBy(write, wanted)) {
            moved.add(id);
            movedTo.add(write.id());
          }
        }
      }
      return Optional.of(
          new Drop(
              tid,
              rewritten,
              dropped,
              false,
              counts.toIntArray(),
              moved.toLongArray(),
              movedTo.toLongArray()));
    }

    /** The references that it added to those of these objects that it also dropped. */
    public ReferenceSet movesOf(IdSet ids) {
      ReferenceSet.Builder moves = new ReferenceSet.Builder();
      for (int i = 0; i < moved.length; i++) {
        if (ids.contains(moved[i])) {
          moves.add(movedTo[i], moved[i]);
        }
      }
      return moves.build();
    }

    private static long[] addedBy(Write write, LongOpenHashSet wanted) {
      long[] refs = write.refs();
      LongLinkedOpenHashSet added = new LongLinkedOpenHashSet(0);
      for (int i = write.undo().head(); i < refs.length - write.undo().tail(); i++) {
        if (refs[i] != write.id() && wanted.contains(refs[i])) {
          added.add(refs[i]);
        }
      }
      if (!added.isEmpty()) {
        Arrays.stream(write.previousRefs()).forEach(added::remove);
      }
      return added.toLongArray();
    }

    /** Returns how many it has added. It sorts nothing, since the log waits for it. */
    private static int addDropped(Write write, LongArrayList dropped) {
      long[] replaced = write.undo().middle();
      if (replaced.length == 0) {
        return 0;
      }
      LongOpenHashSet gone = new LongOpenHashSet(replaced);
      for (int i = 0; i < write.refs().length && !gone.isEmpty(); i++) {
        gone.remove(write.refs()[i]);
      }
      int before = dropped.size();
      for (long id : replaced) {
        if (gone.contains(id)) {
          dropped.add(id);
        }
      }
      return dropped.size() - before;
    }

    /** How many references it dropped to objects that it did not link elsewhere. */
    int unmoved() {
      if (moved.length == 0) {
        return dropped.length;
      }
      LongOpenHashSet linked = new LongOpenHashSet(moved);
      return (int) Arrays.stream(dropped).filter(id -> !linked.contains(id)).count();
    }

    /** The objects that lost a reference. */
    long[] parents() {
      LongArrayList parents = new LongArrayList(counts.length);
      for (int i = 0; i < counts.length; i++) {
        if (counts[i] > 0) {
          parents.add(rewritten[i]);
        }
      }
      return parents.toLongArray();
    }

    private boolean knowsParents() {
      return !unexamined && (counts.length > 0 || rewritten.length == 1);
    }

    /** Hands over the place of each of these references that it may have dropped. */
    public void note(ReferenceSet references, IntConsumer found) {
      if (counts.length == 0) {
        IdSet parents = IdSet.of(rewritten);
        IntStream places =
            unexamined
                ? IntStream.range(0, references.ids().length)
                : placesIn(references, 0, dropped.length);
        places.filter(at -> references.mayBeFrom(at, parents::contains)).forEach(found);
      }
      for (int i = 0, from = 0; i < counts.length; from += counts[i++]) {
        long parent = rewritten[i];
        placesIn(references, from, from + counts[i])
            // Dropping a reference to itself detaches nothing.
            .filter(at -> references.ids()[at] != parent)
            .filter(at -> references.mayBeFrom(at, id -> id == parent))
            .forEach(found);
      }
    }

    /** Adds the references to these objects that it dropped. False if it cannot name them all. */
    private boolean addLost(IdSet ids, ReferenceSet.Builder lost) {
      for (int i = 0, from = 0; i < counts.length; from += counts[i++]) {
        long parent = rewritten[i];
        Arrays.stream(dropped, from, from + counts[i])
            .filter(id -> id != parent && ids.contains(id))
            .forEach(id -> lost.add(parent, id));
      }
      return counts.length > 0 || (!unexamined && Arrays.stream(dropped).noneMatch(ids::contains));
    }

    private IntStream placesIn(ReferenceSet references, int from, int to) {
      return IntStream.range(from, to).flatMap(i -> references.placesOf(dropped[i]));
    }
  }

  /** Ascending. Its key is its last TID. */
  record Page(List<Drop> drops) {}

  /** What is known of a commit that awaits approval, and the expired pages that its undo needs. */
  private record Spared(IdSet rewritten, IdSet dropped, Set<Long> pages) {
    /** Whether a later commit may have dropped one of the same references. */
    boolean overlaps(Drop later) {
      return Arrays.stream(later.rewritten()).anyMatch(rewritten::contains)
          && (dropped.isEmpty()
              || later.unexamined()
              || Arrays.stream(later.dropped()).anyMatch(dropped::contains));
    }
  }

  private final KeyValueReader table;
  private final ExpiringRows expiring;

  /** By the commit that awaits approval. */
  private final Map<Long, Spared> spared = new TreeMap<>();

  /** Those of the last save, which may not be durable yet, and then those that are unsaved. */
  private final List<Drop> recent = new ArrayList<>();

  private int saving;

  public DropHistory(KeyValueReader table) {
    this.table = table;
    expiring = new ExpiringRows(table, PAGES);
  }

  /** Returns those of the batch, as a view that lasts until the next call. */
  public List<Drop> apply(Batch batch, int clusterVersion) {
    int before = recent.size();
    for (Entry entry : batch.entries()) {
      if (entry.record() instanceof Commit commit) {
        Drop.of(entry.tid(), commit, clusterVersion).ifPresent(recent::add);
      }
    }
    return recent.subList(before, recent.size());
  }

  /**
   * Blocks. Adds the saved commits after one TID and through another, which a release without this
   * history applied. The feed does not tell what they dropped or created, so each is unexamined.
   */
  public static void adopt(ChangeHistory feed, long after, long through, KeyValues table) {
    List<KeyValues.Change> rows = new ArrayList<>();
    for (long at = after;
        at < through
            && feed.read(at, PageReads.uncharged()) instanceof FeedCalls.Found(ChangePage page);
        at = page.through()) {
      List<Drop> drops =
          page.upTo(through).commits().stream()
              .map(it -> new Drop(it.tid(), it.written(), new long[0], true))
              .toList();
      rows.add(rowOf(drops));
      if (rows.size() == PAGES_A_WRITE) {
        table.write(List.copyOf(rows));
        rows.clear();
      }
    }
    table.write(rows);
  }

  private static KeyValues.Change rowOf(List<Drop> drops) {
    return new KeyValues.Change(
        Keys.of(PAGES, drops.getLast().tid()), PAGE.encodeVersioned(new Page(drops)));
  }

  /** In a fiber: the commit at this TID, if it has it. */
  public Optional<Drop> find(long tid, Loop loop) {
    return Optional.ofNullable(among(new long[] {tid}, Optional::of, loop).get(tid));
  }

  /**
   * In a fiber: something of each commit that it has among these ascending TIDs. Many whole commits
   * may not fit in memory, so {@code extract} keeps little.
   */
  public <T> Map<Long, T> among(long[] tids, Function<Drop, Optional<T>> extract, Loop loop) {
    Predicate<Drop> wanted = drop -> Arrays.binarySearch(tids, drop.tid()) >= 0;
    List<Drop> inMemory = recent.stream().filter(wanted).toList();
    long savedBefore = firstInMemory();
    return PageReads.offload(
        loop,
        pages -> {
          Map<Long, T> found = new TreeMap<>();
          Consumer<Drop> reader =
              drop -> extract.apply(drop).ifPresent(it -> found.put(drop.tid(), it));
          inMemory.forEach(reader);
          long readThrough = 0;
          for (long tid : tids) {
            if (readThrough < tid && tid < savedBefore) {
              List<Drop> page = pageFrom(tid, pages);
              page.stream().filter(wanted).forEach(reader);
              readThrough = page.isEmpty() ? Long.MAX_VALUE : page.getLast().tid();
            }
          }
          return found;
        });
  }

  /** In a fiber: the objects to which a commit after the TID may have dropped one of these. */
  public IdSet droppedAfter(long tid, ReferenceSet references, Loop loop) {
    IdSet found = new IdSet();
    for (int place : search(tid, references, Long.MAX_VALUE, loop).places()) {
      found.add(references.ids()[place]);
    }
    return found;
  }

  /** In a fiber. */
  public UndoCalls.Drops answer(UndoCalls.GetDrops request, Loop loop) {
    return search(request.after(), request.references(), IDS_AN_ANSWER, loop);
  }

  /** In a fiber. */
  public LaterWorkCalls.Lost answer(LaterWorkCalls.GetLost request, Loop loop) {
    List<Drop> inMemory = List.copyOf(recent);
    return PageReads.offload(
        loop,
        pages -> {
          ReferenceSet.Builder lost = new ReferenceSet.Builder();
          AtomicBoolean isWhole = new AtomicBoolean(true);
          Consumer<Drop> reader =
              drop -> {
                if (drop.tid() > request.after() && !drop.addLost(request.ids(), lost)) {
                  isWhole.set(false);
                }
              };
          inMemory.forEach(reader);
          long next = readSaved(request.after(), IDS_AN_ANSWER, reader, pages);
          return new LaterWorkCalls.Lost(lost.build(), isWhole.get(), next);
        });
  }

  private UndoCalls.Drops search(long after, ReferenceSet references, long enoughIds, Loop loop) {
    List<Drop> inMemory = List.copyOf(recent);
    return PageReads.offload(
        loop,
        pages -> {
          BitSet found = new BitSet();
          BitSet possible = new BitSet();
          Consumer<Drop> reader =
              drop -> {
                if (drop.tid() > after) {
                  drop.note(references, drop.knowsParents() ? found::set : possible::set);
                }
              };
          inMemory.forEach(reader);
          long next = readSaved(after, enoughIds, reader, pages);
          possible.or(found);
          return new UndoCalls.Drops(possible.stream().toArray(), found.stream().toArray(), next);
        });
  }

  /** Blocks. Returns the TID at which it had read enough, or 0 if it has read all. */
  private long readSaved(long after, long enoughIds, Consumer<Drop> reader, PageReads pages) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(PAGES, after + 1), Keys.after(PAGES))) {
      for (long ids = 0; scan.next(); ) {
        for (Drop drop : decode(pages.at(scan))) {
          reader.accept(drop);
          ids += 1 + drop.rewritten().length + drop.dropped().length;
        }
        if (ids >= enoughIds) {
          return Keys.number(scan.key(), 0);
        }
      }
      return 0;
    }
  }

  /** Hands over the rows of the next save. The one before it must be durable. */
  public void save(Consumer<KeyValues.Change> rows) {
    recent.subList(0, saving).clear();
    saving = recent.size();
    for (int start = 0, end = 0; start < saving; start = end) {
      for (long ids = 0; end < saving && ids < IDS_A_PAGE; end++) {
        ids += 1 + recent.get(end).rewritten().length + recent.get(end).dropped().length;
      }
      rows.accept(rowOf(recent.subList(start, end)));
    }
  }

  /**
   * Blocks. Hands over the removal of the pages through a TID, except those that the undo of an
   * asked commit needs.
   */
  public void dropThrough(long tid, Set<Long> asked, Consumer<KeyValues.Change> rows) {
    Set<Long> expired = new TreeSet<>();
    spared.values().forEach(commit -> expired.addAll(commit.pages()));
    spared.keySet().retainAll(asked);
    expiring.dropThrough(
        tid,
        removal -> {
          long key = Keys.number(removal.key(), 0);
          expired.add(key);
          if (!asked.isEmpty()) {
            pageFrom(key, PageReads.uncharged()).forEach(drop -> spareIfNeeded(key, drop, asked));
          }
        });
    spared.values().forEach(commit -> expired.removeAll(commit.pages()));
    expired.forEach(key -> rows.accept(new KeyValues.Change(Keys.of(PAGES, key), null)));
  }

  private void spareIfNeeded(long page, Drop drop, Set<Long> asked) {
    if (asked.contains(drop.tid())) {
      spared.put(
          drop.tid(),
          new Spared(
              IdSet.of(Longs.concat(drop.rewritten(), drop.movedTo())),
              IdSet.of(drop.dropped()),
              new TreeSet<>()));
    }
    spared.values().stream().filter(it -> it.overlaps(drop)).forEach(it -> it.pages().add(page));
  }

  private long firstInMemory() {
    return recent.isEmpty() ? Long.MAX_VALUE : recent.getFirst().tid();
  }

  /** The first saved page that ends at this TID or later. */
  private List<Drop> pageFrom(long tid, PageReads pages) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(PAGES, tid), Keys.after(PAGES))) {
      return scan.next() ? decode(pages.at(scan)) : List.of();
    }
  }

  private static List<Drop> decode(byte[] page) {
    return PAGE.decodeVersioned(page, "the history of dropped references").drops();
  }
}
