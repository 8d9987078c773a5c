package winnow.gateway;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import winnow.gateway.NewestPosition.Located;
import winnow.gateway.RecentReadCache.Sighting;
import winnow.ledger.CommitCalls;
import winnow.ledger.News;
import winnow.ledger.leader.commit.RecentChanges;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.log.Write;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.StoreCalls.Head;
import winnow.model.message.StoreCalls.State;
import winnow.model.message.StoreCalls.Stored;
import winnow.runtime.Host;
import winnow.runtime.Loop;

/**
 * Small objects that this gateway has read, kept current by the {@link News} that come with the
 * leader's answers. Thread-safe: a node's loops share it.
 *
 * <p>It is one more copy that may be behind, and is trusted no further than a store. A read still
 * waits for a proven answer of the leader, and takes an entry only if that is known to hold at or
 * after the object's last change. So no clock is involved.
 *
 * <ul>
 *   <li>An entry was right at its {@code validAt}. It is made before the store is asked, so it has
 *       heard all news since then.
 *   <li>The news have no gap between {@code followedFrom} and {@code position}. So an entry that
 *       was right at any time between them is right at {@code position}.
 *   <li>A gap removes nothing. Older entries are still used if the leader remembers that their
 *       objects have not changed. Where a leader sends no news, that is all there is.
 *   <li>All of it is from one term.
 * </ul>
 *
 * <p>Entries are in two generations, and the older is dropped whole. Only an entry that has just
 * proved current moves to the newer, so a dead body is gone after two calls of {@link #age}.
 */
public final class ObjectCache {
  /**
   * No answer may depend on these, so the simulator draws them.
   *
   * @param generationMs twice this must be inside the ten minutes in which bodies are erased
   */
  public record Tuning(long mostBytes, long generationMs) {
    public static final Tuning STANDARD = new Tuning(512 << 20, 240_000);
  }

  private static final int PARTS_OF_THE_HEAP = 6;
  private static final long BYTES_AN_ENTRY = 160;
  private static final int PARTS_FOR_CREATED = 16;
  private static final int CREATED_A_WEIGHING = 1_024;

  /** TIDs are near microseconds, and only speed depends on that. */
  private static final long LEADERS_MEMORY_TIDS =
      TimeUnit.MILLISECONDS.toMicros(RecentChanges.GENERATION_MS);

  private static final long[] NO_REFS = {};
  private static final Head ABSENT = new Head(State.ABSENT, 0, 0, NO_REFS);

  private static final class Entry {
    Generation generation;
    long validAt;

    /** 0 until the object has been seen present. */
    long version;

    @Nullable Stored object;

    /** Whether the last read found it current. */
    boolean isSteady;

    Entry(Generation generation, long validAt) {
      this.generation = generation;
      this.validAt = validAt;
    }

    long bytes() {
      return BYTES_AN_ENTRY + (object == null ? 0 : sizeOf(object));
    }
  }

  private static final class Generation {
    final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>();
    long bytes;
  }

  private final long mostBytes;
  private final int largestObject;
  private final LongAdder supplied;
  private Generation newer = new Generation();
  private Generation older = new Generation();
  private Position position = Position.START;
  private long followedFrom;
  private boolean isFollowing;

  /** An id from here up names an object only if it is among {@link #created}. */
  private long firstUnused = Long.MAX_VALUE;

  private IdSet created = new IdSet();
  private int createdUnweighed;

  ObjectCache(long mostBytes, int largestObject, LongAdder supplied) {
    this.supplied = supplied;
    this.mostBytes = mostBytes;
    this.largestObject = largestObject;
  }

  /** A cache that ages by itself. */
  public static ObjectCache start(Host host) {
    Tuning tuning = host.tuning(Tuning.STANDARD);
    ObjectCache cache =
        new ObjectCache(
            Math.min(tuning.mostBytes(), host.heap().part(PARTS_OF_THE_HEAP)),
            host.tuning(News.Tuning.STANDARD).largestObject(),
            host.counters().get("objects_from_memory"));
    Loop loop = host.newLoop("cache");
    loop.repeat(tuning.generationMs(), cache::age);
    return cache;
  }

  synchronized Position position() {
    return position;
  }

  /**
   * Takes a leader's answer to a question that named the position {@code asked}. Returns false if
   * its news do not join on to those heard so far.
   */
  synchronized boolean hear(Position asked, CommitCalls.Changes changes, News news) {
    Newest end = changes.newest();
    boolean sameTerm = end.term() == position.term();
    if (sameTerm && end.position() <= position.tid()) {
      return true;
    }

    if (news.whole()) {
      if (!sameTerm || news.after() > position.tid()) {
        return false;
      }
      follow(news, end);
    } else if (asked.equals(position)) {
      if (!sameTerm || changes.lastImport().open()) {
        newer = new Generation();
        older = new Generation();
      }
      position = end.end();
      followedFrom = end.position();
      isFollowing = false;
      forgetCreated(changes.lastImport().open() ? Long.MAX_VALUE : end.nextId());
    }
    return true;
  }

  private void follow(News news, Newest end) {
    for (News.Written commit : news.commits()) {
      if (commit.tid() > position.tid()) {
        apply(commit);
      }
    }
    news.reclaimed().forEach(this::removeAll);
    position = end.end();
    isFollowing = true;

    if (createdUnweighed >= CREATED_A_WEIGHING) {
      createdUnweighed = 0;
      if (created.bytes() > mostBytes / PARTS_FOR_CREATED) {
        forgetCreated(end.nextId());
      }
    }
    keepWithinBounds();
  }

  private void apply(News.Written commit) {
    long tid = commit.tid();
    for (long id : commit.created()) {
      created.add(id);
      createdUnweighed++;
      written(id, tid, null);
    }
    for (long id : commit.replaced()) {
      written(id, tid, null);
    }
    for (News.Content content : commit.contents()) {
      written(content.id(), tid, content);
    }
  }

  private void written(long id, long tid, News.@Nullable Content content) {
    Entry entry = find(id);
    if (entry != null && tid > entry.validAt) {
      entry.validAt = tid;
      entry.version = tid;
      entry.isSteady = false;
      hold(
          entry,
          content == null
              ? null
              : new Stored(id, State.PRESENT, tid, content.refs(), content.body()));
    }
  }

  private void removeAll(IdSet ids) {
    for (Generation generation : List.of(newer, older)) {
      if (ids.size() <= generation.entries.size()) {
        ids.forEach(id -> remove(generation, id));
      } else {
        new LongArrayList(generation.entries.keySet())
            .longStream()
            .filter(ids::contains)
            .forEach(id -> remove(generation, id));
      }
    }
  }

  private void forgetCreated(long nextId) {
    firstUnused = nextId;
    created = created.isEmpty() ? created : new IdSet();
  }

  /**
   * Call it before a read asks anyone. Returns the indexes of the ids that it will probably not
   * supply, and listens for news of those from now on.
   */
  public synchronized int[] expect(long[] ids) {
    int[] lacking = new int[ids.length];
    int count = 0;
    for (int i = 0; i < ids.length; i++) {
      Entry entry = find(ids[i]);
      if (entry == null) {
        add(ids[i], new Entry(newer, position.tid()));
      }
      if (entry == null || !isLikelyCurrent(entry)) {
        lacking[count++] = i;
      }
    }
    keepWithinBounds();
    return Arrays.copyOf(lacking, count);
  }

  private boolean isLikelyCurrent(Entry entry) {
    return entry.object != null
        && ((isFollowing && entry.validAt >= followedFrom)
            || (entry.isSteady && position.tid() - entry.validAt < LEADERS_MEMORY_TIDS));
  }

  /**
   * Puts those that it has into {@code known}, as they are in the snapshot {@code at}. Together
   * they take at most {@code maxBytes}.
   */
  public synchronized void supply(
      long[] ids, long at, Located located, @Nullable Stored[] known, long maxBytes) {
    if (located.newest().term() != position.term() || located.lastImport().open()) {
      return;
    }

    for (int i = 0; i < ids.length; i++) {
      Entry entry = find(ids[i]);
      Stored object = entry == null ? null : entry.object;
      if (entry == null || object == null) {
        continue;
      }
      entry.isSteady = knownThrough(entry) >= located.settled().applyAsLong(i);
      if (entry.isSteady) {
        confirm(ids[i], entry, located.newest().position());
        if (object.version() <= at && sizeOf(object) <= maxBytes) {
          known[i] = object;
          maxBytes -= sizeOf(object);
          supplied.increment();
        }
      }
    }
    keepWithinBounds();
  }

  /**
   * The object was just so, and had not been reclaimed, at that committed position. Returns whether
   * the cache has kept it whole.
   */
  public synchronized boolean note(Stored object, Position seenAt) {
    Entry entry = find(object.id());
    if (entry != null
        && object.state() == State.PRESENT
        && seenAt.term() == position.term()
        && seenAt.tid() >= entry.validAt) {
      entry.isSteady &= entry.version == object.version();
      entry.version = object.version();
      hold(entry, sizeOf(object) <= largestObject ? object : null);
      confirm(object.id(), entry, seenAt.tid());
      keepWithinBounds();
      return entry.object != null;
    }
    return false;
  }

  /** The object's head, if it is known to hold at or after {@code from}, in that term. */
  public synchronized @Nullable Sighting sighting(long id, Position from) {
    Entry entry = find(id);
    if (entry == null
        || entry.version == 0
        || from.term() != position.term()
        || knownThrough(entry) < from.tid()) {
      return null;
    }

    Stored object = entry.object;
    Head head =
        object == null
            ? new Head(State.PRESENT, entry.version, 0, NO_REFS)
            : new Head(State.PRESENT, entry.version, object.body().length, object.refs());
    return new Sighting(id, knownThrough(entry), position.term(), head, object != null);
  }

  /** The same, also for an id that has never named an object. */
  public synchronized @Nullable Sighting sightingOrAbsence(long id, Position from) {
    boolean isUnused =
        from.term() == position.term()
            && position.tid() >= from.tid()
            && id >= firstUnused
            && !created.contains(id);
    return isUnused
        ? new Sighting(id, position.tid(), position.term(), ABSENT, true)
        : sighting(id, from);
  }

  /** Whether the next news would tell if the object has changed. */
  public synchronized boolean follows(long id) {
    Entry entry = find(id);
    return isFollowing && entry != null && entry.version != 0 && entry.validAt >= followedFrom;
  }

  /** Drops whatever has not proved current since the last call. */
  synchronized void age() {
    older = newer;
    newer = new Generation();
  }

  synchronized long bytes() {
    return newer.bytes + older.bytes;
  }

  private long knownThrough(Entry entry) {
    return entry.validAt >= followedFrom ? Math.max(entry.validAt, position.tid()) : entry.validAt;
  }

  private void confirm(long id, Entry entry, long tid) {
    entry.validAt = Math.max(entry.validAt, tid);
    if (!newer.equals(entry.generation)) {
      remove(older, id);
      add(id, entry);
    }
  }

  private void keepWithinBounds() {
    while (newer.bytes > mostBytes / 2 || bytes() > mostBytes) {
      age();
    }
  }

  private @Nullable Entry find(long id) {
    Entry entry = newer.entries.get(id);
    return entry != null ? entry : older.entries.get(id);
  }

  private void add(long id, Entry entry) {
    entry.generation = newer;
    newer.entries.put(id, entry);
    newer.bytes += entry.bytes();
  }

  private static void remove(Generation generation, long id) {
    Entry entry = generation.entries.remove(id);
    generation.bytes -= entry == null ? 0 : entry.bytes();
  }

  private static void hold(Entry entry, @Nullable Stored object) {
    entry.generation.bytes -= entry.bytes();
    entry.object = object;
    entry.generation.bytes += entry.bytes();
  }

  private static long sizeOf(Stored object) {
    return Write.bytes(object.refs(), object.body().length);
  }
}
