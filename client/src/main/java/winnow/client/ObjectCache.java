package winnow.client;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * Keeps the objects that were read last, and follows the change feed to drop those that change. For
 * any number of threads.
 *
 * <p>Each read shows one snapshot, which is usually milliseconds old. If it may be 3 s old, because
 * the feed is silent or behind, a read first catches up. The feed does not report reclaiming, so an
 * orphan may still read as present. If the database goes back to an earlier state, the cache
 * empties itself.
 */
public final class ObjectCache implements AutoCloseable {
  private static final long MOST_STALE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long PROBE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_PAUSE_MS = 1_000;
  private static final int SYNC_LIMIT = 10_000;
  private static final int ENTRY_BYTES = 200;

  /** It is entered before its object is read, so that a change meanwhile takes it out again. */
  private static final class Entry {
    @Nullable StoredObject object;
    long bytes = ENTRY_BYTES;
  }

  /** How far the cache has followed the feed, and how often it has started afresh. */
  private record Cursor(long starts, long tid, String history) {}

  /** A question for the newest TID. A cache that has reached the answer was fresh when it asked. */
  private record Probe(long askedNanos, long cachedTid, CompletableFuture<ReadReply> newest) {}

  private final WinnowClient client;
  private final long maxBytes;
  private final Thread follower = new Thread(this::follow, "winnow-cache");
  private final Map<Long, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;
  private Cursor cursor = new Cursor(0, 0, "");
  private long heardAtNanos;

  private ObjectCache(WinnowClient client, long maxBytes) {
    this.client = client;
    this.maxBytes = maxBytes;
  }

  static ObjectCache start(WinnowClient client, long maxBytes) {
    ObjectCache cache = new ObjectCache(client, maxBytes);
    cache.startAfresh(cache.cursor());
    cache.follower.setDaemon(true);
    cache.follower.start();
    return cache;
  }

  public StoredObject read(long id) {
    return read(List.of(id)).getObjects(0);
  }

  /** The objects in the order asked, at the snapshot that the reply names. */
  public ReadReply read(List<Long> ids) {
    if (isStale()) {
      sync();
    }
    try {
      return readSnapshot(ids);
    } catch (WinnowException e) {
      rethrowUnlessTooOld(e);
      sync();
      return readSnapshot(ids);
    }
  }

  private ReadReply readSnapshot(List<Long> ids) {
    Map<Long, StoredObject> found = new HashMap<>();
    Map<Long, Entry> missing = new LinkedHashMap<>();
    Cursor at = lookUp(ids, found, missing);
    if (!missing.isEmpty()) {
      ReadRequest request =
          ReadRequest.newBuilder()
              .addAllIds(missing.keySet())
              .setAt(at.tid())
              .setHistory(at.history())
              .build();
      for (StoredObject object : client.read(request).getObjectsList()) {
        found.put(object.getId(), object);
        fill(Objects.requireNonNull(missing.get(object.getId())), object);
      }
    }
    ReadReply.Builder reply = ReadReply.newBuilder().setTid(at.tid()).setHistory(at.history());
    ids.forEach(id -> reply.addObjects(Objects.requireNonNull(found.get(id))));
    return reply.build();
  }

  /** Waits until reads show every commit that was acknowledged before this call. */
  public void sync() {
    while (!trySync()) {
      // Another thread has moved the cache meanwhile.
    }
  }

  /** It asks the feed at least once, since only the feed knows whether the cache's TID was lost. */
  private boolean trySync() {
    long beganNanos = System.nanoTime();
    Cursor from = cursor();
    long newest = newest().getTid();
    if (newest < from.tid()) {
      return startAfresh(from);
    }
    long starts = from.starts();
    try {
      do {
        var request =
            ChangesRequest.newBuilder()
                .setAfter(from.tid())
                .setHistory(from.history())
                .setLimit(SYNC_LIMIT);
        ChangesReply reply = client.changes(request.build());
        // With no news short of the newest commit, that commit has been lost.
        if (!apply(starts, from.tid(), reply)
            || (reply.getCommitsCount() == 0 && from.tid() < newest)) {
          return false;
        }
        from = cursor();
      } while (from.tid() < newest);
      markFresh(beganNanos);
      return true;
    } catch (WinnowException e) {
      rethrowUnlessTooOld(e);
      return startAfresh(from);
    }
  }

  private static void rethrowUnlessTooOld(WinnowException e) {
    if (e.error() != Failure.Error.SNAPSHOT_TOO_OLD) {
      throw e;
    }
  }

  /** The snapshot that reads show now. */
  public long tid() {
    return cursor().tid();
  }

  private synchronized Cursor cursor() {
    return cursor;
  }

  @Override
  public void close() {
    follower.interrupt();
  }

  private void follow() {
    while (!Thread.currentThread().isInterrupted() && !client.isClosed()) {
      Cursor from = cursor();
      try (Subscription subscription = client.subscribe(from.tid(), from.history())) {
        Probe probe = probe();
        long after = from.tid();
        // Until the cache needs the feed from another TID.
        for (ChangesReply reply = subscription.next();
            apply(from.starts(), after, reply);
            reply = subscription.next()) {
          for (ChangesReply.Commit commit : reply.getCommitsList()) {
            after = commit.getTid();
          }
          probe = checkFreshness(probe);
        }
      } catch (WinnowException e) {
        if (e.error() == Failure.Error.SNAPSHOT_TOO_OLD) {
          markStale();
        }
        recover();
      }
    }
  }

  private Probe probe() {
    return new Probe(System.nanoTime(), tid(), client.readAsync(ReadRequest.getDefaultInstance()));
  }

  /**
   * A reply of the feed proves nothing by arriving, since it may have waited behind others. Returns
   * the probe to look at after the next one.
   */
  private Probe checkFreshness(Probe probe) {
    if (!probe.newest().isDone()) {
      return probe;
    }
    if (!probe.newest().isCompletedExceptionally()) {
      long newest = probe.newest().join().getTid();
      if (tid() < newest) {
        return probe;
      }
      // Otherwise the database has lost what the cache had.
      if (newest >= probe.cachedTid()) {
        markFresh(probe.askedNanos());
      }
    }
    return System.nanoTime() - probe.askedNanos() < PROBE_EVERY_NANOS ? probe : probe();
  }

  private void recover() {
    try {
      Gateways.pause(RETRY_PAUSE_MS);
      sync();
    } catch (WinnowException e) {
      // Reads find the cache stale, and so meet the same failure themselves.
    }
  }

  private ReadReply newest() {
    return client.read(ReadRequest.getDefaultInstance());
  }

  /** The new TID may be lower than the old. False if the cache has moved since {@code from}. */
  private boolean startAfresh(Cursor from) {
    long beganNanos = System.nanoTime();
    ReadReply newest = newest();
    synchronized (this) {
      if (!cursor.equals(from)) {
        return false;
      }
      entries.clear();
      bytes = 0;
      cursor = new Cursor(from.starts() + 1, newest.getTid(), newest.getHistory());
      heardAtNanos = beganNanos;
      return true;
    }
  }

  /**
   * The reply follows {@code after}, a commit that this cache has reached. It is ignored, and the
   * result is false, if the cache has started afresh since it was asked for. So too if it passes
   * the cache's TID without having that commit, which the database must then have lost.
   */
  private synchronized boolean apply(long starts, long after, ChangesReply reply) {
    if (starts != cursor.starts()) {
      return false;
    }
    long previous = after;
    for (ChangesReply.Commit commit : reply.getCommitsList()) {
      if (commit.getTid() > cursor.tid()) {
        if (previous != cursor.tid()) {
          markStale();
          return false;
        }
        commit.getWrittenList().forEach(this::drop);
        cursor = new Cursor(starts, commit.getTid(), reply.getHistory());
      }
      previous = commit.getTid();
    }
    return true;
  }

  private synchronized void markFresh(long asOfNanos) {
    if (asOfNanos - heardAtNanos > 0) {
      heardAtNanos = asOfNanos;
    }
  }

  private synchronized void markStale() {
    heardAtNanos = System.nanoTime() - 2 * MOST_STALE_NANOS;
  }

  private synchronized boolean isStale() {
    return System.nanoTime() - heardAtNanos > MOST_STALE_NANOS;
  }

  private synchronized Cursor lookUp(
      List<Long> ids, Map<Long, StoredObject> found, Map<Long, Entry> missing) {
    for (long id : ids) {
      Entry entry = entries.get(id);
      if (entry == null) {
        entry = new Entry();
        entries.put(id, entry);
        bytes += entry.bytes;
      }
      if (entry.object == null) {
        missing.put(id, entry);
      } else {
        found.put(id, entry.object);
      }
    }
    evict();
    return cursor;
  }

  /** A recovery may lose a sweep and no commit, and the feed would not tell. */
  private synchronized void fill(Entry entry, StoredObject object) {
    if (object.getState() != StoredObject.State.RECLAIMED
        && entry.object == null
        && entry.equals(entries.get(object.getId()))) {
      entry.object = object;
      entry.bytes += object.getSerializedSize();
      bytes += object.getSerializedSize();
      evict();
    }
  }

  private void drop(long id) {
    Entry entry = entries.remove(id);
    bytes -= entry == null ? 0 : entry.bytes;
  }

  private void evict() {
    for (Iterator<Entry> oldest = entries.values().iterator();
        bytes > maxBytes && oldest.hasNext(); ) {
      bytes -= oldest.next().bytes;
      oldest.remove();
    }
  }
}
