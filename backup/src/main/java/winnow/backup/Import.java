package winnow.backup;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.model.IdLine;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.store.BulkCalls;
import winnow.store.PackedItems;
import winnow.transfer.Loading;
import winnow.transfer.ReclaimedSet;
import winnow.transfer.TransferClient;
import winnow.transfer.TransferFailure;

/**
 * Loads objects straight into the stores of a new database, from any number of threads and
 * machines.
 *
 * <p>Each process calls {@link #begin} with the same {@code load}. Each thread takes a {@link
 * #writer}, adds its share and flushes. Then one process calls {@link #finish}. That fails if a
 * writer has failed or is not flushed, the root is not among the objects, or a reference names none
 * of them. Failures are {@link TransferFailure}s. After one, begin again with the same {@code
 * load}, and add all the objects again.
 */
public final class Import {
  static final String IMPORTED = "the database was imported";

  /** Follows the list of dangling references, when an export or a backup is refused for them. */
  public static final String MISSING_AS_LOST =
      "The database that this came from had lost those objects. With --missing-as-lost, each is loaded as an object whose body is lost, and all references are kept";

  private static final long BATCH_BYTES = 2 << 20;
  private static final long WRITER_BYTES = 32 << 20;

  private final DirectClient cluster;
  private final Loading loading;
  private final int partitions;
  private final boolean checks;
  private final SendWindow window;
  private final Set<Writer> unflushed = ConcurrentHashMap.newKeySet();

  /** Why the first batch that did not reach the stores failed. */
  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();

  private long highestMissing = -1;

  private Import(DirectClient cluster, Loading loading, boolean checks) {
    this.checks = checks;
    this.cluster = cluster;
    this.loading = loading;
    this.partitions = cluster.call(TransferClient::partitions);
    this.window = new SendWindow(cluster.call(TransferClient::stores));
  }

  /**
   * Refused unless the database has had no commit, and has handed out no id.
   *
   * @param load any number that stands for exactly these objects, such as their hash
   * @param aboveTid the database's TIDs will be higher
   */
  public static Import begin(DirectClient cluster, long load, long aboveTid) {
    if (aboveTid >= ImportLimits.PLAIN) {
      throw new TransferFailure("the TID must be below " + ImportLimits.PLAIN);
    }
    return begin(cluster, load, aboveTid, true);
  }

  /** The same for a file that has been checked, or a backup. Their ids may be higher. */
  public static Import beginUnchecked(DirectClient cluster, long load, long aboveTid) {
    return begin(cluster, load, aboveTid, false);
  }

  private static Import begin(DirectClient cluster, long load, long aboveTid, boolean checks) {
    Loading loading = cluster.call(transferClient -> Loading.begin(transferClient, load, aboveTid));
    return new Import(cluster, loading, checks);
  }

  /** The version of every imported object. */
  public long tid() {
    return loading.tid();
  }

  /** The first id to hand out after restoring a backup or an export with this next id and TID. */
  public static long idAfterRestore(long nextId, long tid, long importTid) {
    return IdLine.afterRestore(nextId, tid, importTid, new SecureRandom());
  }

  /**
   * Adds an object with a lost body and no references for each id, so that no reference to one of
   * them dangles. This import's {@link #finish} goes on above them.
   */
  public synchronized void addMissing(IdSet ids) {
    highestMissing = Math.max(highestMissing, ids.last());
    Writer writer = writer();
    ids.forEach(id -> writer.addLost(id, new long[0]));
    writer.flush();
  }

  public Writer writer() {
    return new Writer();
  }

  /**
   * Opens the database to commits. Reclaiming is paused until an operator resumes it.
   *
   * @param objects how many were added by all writers
   * @param nextId above every id
   * @param reclaimed ids that were not added and must never be used
   */
  public void finish(long objects, long nextId, IdSet reclaimed) {
    finish(objects, nextId, ReclaimedSet.of(reclaimed), IMPORTED);
  }

  /** The same, with the reason that the status gives for the pause. */
  public void finish(long objects, long nextId, IdSet reclaimed, String pauseReason) {
    finish(objects, nextId, ReclaimedSet.of(reclaimed), pauseReason);
  }

  /** The same, for more reclaimed ids than an {@link IdSet} should hold. */
  public synchronized void finish(
      long objects, long nextId, ReclaimedSet reclaimed, String pauseReason) {
    requireNoFailure();
    if (!unflushed.isEmpty()) {
      throw new TransferFailure("a writer has objects that may not be durable; flush it first");
    }
    long aboveAll = Math.max(nextId, highestMissing + 1);
    checkId(Math.max(Ids.ROOT, Math.max(aboveAll - 1, reclaimed.last())));
    cluster.call(
        transferClient -> {
          loading.finish(transferClient, objects, aboveAll, reclaimed, pauseReason);
          return true;
        });
  }

  private void requireNoFailure() {
    String problem = failure.get();
    if (problem != null) {
      throw new TransferFailure("a writer has failed: " + problem);
    }
  }

  private void checkId(long id) {
    refuse(ImportLimits.toId(id, ImportLimits.PLAIN));
  }

  /** No export of the database could be imported again otherwise. */
  private void refuse(Optional<String> objection) {
    if (checks && objection.isPresent()) {
      throw new TransferFailure(objection.get());
    }
  }

  /** For one thread. Objects that are added one after another lie together on disk. */
  public final class Writer {
    private final List<Batch> batches = Stream.generate(Batch::new).limit(partitions).toList();
    private final ArrayDeque<CompletableFuture<?>> sent = new ArrayDeque<>();
    private long heldBytes;

    private Writer() {}

    /** Keeps the arrays. Waits while the stores are behind. */
    public void add(long id, long[] refs, byte[] body) {
      add(new BulkCalls.Item(id, refs, body));
    }

    /** The same for an object that may have an original version. */
    public void add(BulkCalls.Item item) {
      add(item, false);
    }

    /** Adds an object whose body is lost. Reads of it fail until it is written again. */
    public void addLost(long id, long[] refs) {
      add(new BulkCalls.Item(id, refs, new byte[0]), true);
    }

    private void add(BulkCalls.Item item, boolean lost) {
      long id = item.id();
      int partition = Ids.partition(id, partitions);
      Batch batch = batches.get(partition);
      refuse(ImportLimits.toSize(item));
      checkId(id);
      for (long ref : item.refs()) {
        checkId(ref);
      }
      if (heldBytes == 0) {
        unflushed.add(this);
      }
      if (lost) {
        batch.lost.add(id);
      }
      batch.items.add(item);
      batch.bytes += item.bytes();
      heldBytes += item.bytes();
      if (batch.bytes >= BATCH_BYTES) {
        send(partition);
      } else if (heldBytes >= WRITER_BYTES) {
        sendAll();
      }
    }

    /** Waits until all that this writer has added is durable. */
    public void flush() {
      sendAll();
      while (!sent.isEmpty()) {
        awaitOldest();
      }
      requireNoFailure();
      unflushed.remove(this);
    }

    private void sendAll() {
      IntStream.range(0, partitions).filter(p -> batches.get(p).bytes > 0).forEach(this::send);
    }

    private void send(int partition) {
      Batch batch = batches.get(partition);
      PackedItems items = batch.items.build();
      IdSet lost = batch.lost;
      Runnable answered = window.enter(batch.bytes);
      heldBytes -= batch.bytes;
      batch.items = new PackedItems.Builder();
      batch.lost = new IdSet();
      batch.bytes = 0;
      sent.add(
          cluster
              .start(
                  transferClient -> {
                    loading.send(transferClient, partition, items, lost);
                    return true;
                  })
              .whenComplete((_, _) -> answered.run()));
      while (!sent.isEmpty() && sent.getFirst().isDone()) {
        awaitOldest();
      }
    }

    private void awaitOldest() {
      try {
        DirectClient.await(sent.remove());
      } catch (RuntimeException e) {
        failure.compareAndSet(null, String.valueOf(e.getMessage()));
        throw e;
      }
    }
  }

  private static final class Batch {
    PackedItems.Builder items = new PackedItems.Builder();
    IdSet lost = new IdSet();
    long bytes;
  }
}
