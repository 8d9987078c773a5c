package winnow.client;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * <p>Each read shows one snapshot, which is usually milliseconds old. If the feed has been silent
 * for 3 s, a read first catches up. The feed does not report reclaiming, so an orphan may still
 * read as present.
 */
public final class ObjectCache implements AutoCloseable {
  private static final long MOST_STALE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RETRY_PAUSE_MS = 1_000;
  private static final int SYNC_LIMIT = 10_000;
  private static final int ENTRY_BYTES = 200;

  /** It is entered before its object is read, so that a change meanwhile takes it out again. */
  private static final class Entry {
    @Nullable StoredObject object;
    long bytes = ENTRY_BYTES;
  }

  private final WinnowClient client;
  private final long maxBytes;
  private final Thread follower = new Thread(this::follow, "winnow-cache");
  private final Map<Long, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;
  private long tid;
  private long heardAtNanos;

  private ObjectCache(WinnowClient client, long maxBytes) {
    this.client = client;
    this.maxBytes = maxBytes;
  }

  static ObjectCache start(WinnowClient client, long maxBytes) {
    ObjectCache cache = new ObjectCache(client, maxBytes);
    cache.startAfresh();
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
    Map<Long, StoredObject> found = new HashMap<>();
    Map<Long, Entry> missing = new LinkedHashMap<>();
    long at = lookUp(ids, found, missing);
    if (!missing.isEmpty()) {
      ReadRequest request = ReadRequest.newBuilder().addAllIds(missing.keySet()).setAt(at).build();
      for (StoredObject object : client.read(request).getObjectsList()) {
        found.put(object.getId(), object);
        fill(Objects.requireNonNull(missing.get(object.getId())), object);
      }
    }
    ReadReply.Builder reply = ReadReply.newBuilder().setTid(at);
    ids.forEach(id -> reply.addObjects(Objects.requireNonNull(found.get(id))));
    return reply.build();
  }

  /** Waits until reads show every commit that was acknowledged before this call. */
  public void sync() {
    long newest = newestTid();
    try {
      for (long after = tid(); after < newest; after = tid()) {
        apply(
            client.changes(
                ChangesRequest.newBuilder().setAfter(after).setLimit(SYNC_LIMIT).build()));
      }
      apply(ChangesReply.getDefaultInstance());
    } catch (WinnowException e) {
      if (e.error() != Failure.Error.SNAPSHOT_TOO_OLD) {
        throw e;
      }
      startAfresh();
    }
  }

  /** The snapshot that reads show now. */
  public synchronized long tid() {
    return tid;
  }

  @Override
  public void close() {
    follower.interrupt();
  }

  private void follow() {
    while (!Thread.currentThread().isInterrupted() && !client.isClosed()) {
      try (Subscription subscription = client.subscribe(tid())) {
        while (true) {
          apply(subscription.next());
        }
      } catch (WinnowException e) {
        recover();
      }
    }
  }

  private void recover() {
    try {
      Gateways.pause(RETRY_PAUSE_MS);
      sync();
    } catch (WinnowException e) {
      // Reads find the cache stale, and so meet the same failure themselves.
    }
  }

  private long newestTid() {
    return client.read(ReadRequest.getDefaultInstance()).getTid();
  }

  private void startAfresh() {
    long newest = newestTid();
    synchronized (this) {
      entries.clear();
      bytes = 0;
      tid = Math.max(tid, newest);
      heardAtNanos = System.nanoTime();
    }
  }

  /** The reply must follow a TID that this cache has reached. */
  private synchronized void apply(ChangesReply reply) {
    for (ChangesReply.Commit commit : reply.getCommitsList()) {
      if (commit.getTid() > tid) {
        commit.getWrittenList().forEach(this::drop);
        tid = commit.getTid();
      }
    }
    heardAtNanos = System.nanoTime();
  }

  private synchronized boolean isStale() {
    return System.nanoTime() - heardAtNanos > MOST_STALE_NANOS;
  }

  private synchronized long lookUp(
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
    return tid;
  }

  private synchronized void fill(Entry entry, StoredObject object) {
    if (entry.object == null && entry.equals(entries.get(object.getId()))) {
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
