package winnow.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import winnow.v1.CommitRequest;
import winnow.v1.Write;

/**
 * The manifest of an attachment that is being uploaded. Nothing reaches it yet, so only being used
 * keeps it and its chunks.
 *
 * <p>Whenever the source or a commit is slow, a timer uses it by creating an empty object that
 * refers to it. That conflicts with no commit of chunks, and the timer waits for no answer, so a
 * silent gateway does not hold up the next use.
 */
final class UploadManifest implements AutoCloseable {
  private static final int USES_A_WINDOW = 4;

  /** An operator may shorten the window, so it is asked for again at least this often. */
  private static final long MAX_PAUSE_MS = 5_000;

  private static final long PAUSE_WHILE_WINDOW_UNKNOWN_MS = 100;
  private static final int MOST_OPEN_CALLS = 16;

  private final WinnowClient client;
  private final Set<Long> kept = new CopyOnWriteArraySet<>();
  private final Write.Builder manifest;
  private final Semaphore questions = new Semaphore(MOST_OPEN_CALLS);
  private final Semaphore uses = new Semaphore(MOST_OPEN_CALLS);

  /** 0 until a gateway has told it. */
  private volatile long windowMs;

  private volatile long usedNanos;
  private volatile boolean closed;

  UploadManifest(WinnowClient client) {
    this.client = client;
    manifest = Write.newBuilder().setId(client.newId());
  }

  /**
   * Commits the last chunks and the finished manifest, and returns its id. That is a new one, so
   * that it cannot be linked if a recovery loses this commit.
   */
  long finish(List<Write> chunks, ByteString body) {
    if (manifest.getVersion() != 0) {
      manifest.setId(client.newId()).clearVersion();
    }
    manifest.setData(body);
    append(chunks);
    return manifest.getId();
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Commits chunks, with the manifest that refers to them. */
  void append(List<Write> chunks) {
    chunks.forEach(chunk -> manifest.addRefs(chunk.getId()));
    long sentNanos = System.nanoTime();
    if (kept.add(manifest.getId()) && kept.size() == 1) {
      usedNanos = sentNanos;
      // A small upload has mostly ended by then, and needs no status.
      keepAliveAfter(PAUSE_WHILE_WINDOW_UNKNOWN_MS);
    }
    manifest.setVersion(
        client.commit(CommitRequest.newBuilder().addAllWrites(chunks).addWrites(manifest).build()));
    usedNanos = sentNanos;
  }

  private void keepAlive() {
    if (closed) {
      return;
    }
    begin(questions, () -> client.statusAsync().thenAccept(it -> windowMs = it.getGraceMs()));
    long everyMs = windowMs / USES_A_WINDOW;
    long pauseMs = everyMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - usedNanos);
    if (everyMs == 0) {
      pauseMs = PAUSE_WHILE_WINDOW_UNKNOWN_MS;
    } else if (pauseMs <= 0) {
      usedNanos = System.nanoTime();
      // Each has a commit of its own, since the newer may not exist yet.
      for (long id : kept) {
        begin(
            uses, () -> client.newIdAsync().thenCompose(referrer -> createReferrer(referrer, id)));
      }
      pauseMs = everyMs;
    }
    keepAliveAfter(Math.min(pauseMs, MAX_PAUSE_MS));
  }

  private void keepAliveAfter(long pauseMs) {
    CompletableFuture.delayedExecutor(pauseMs, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(this::keepAlive);
  }

  /** Its outcome does not matter, so it waits for no date. */
  private CompletableFuture<?> createReferrer(long referrer, long id) {
    return client.commitAsync(
        CommitRequest.newBuilder()
            .setRequestId(client.newRequestId())
            .addWrites(Write.newBuilder().setId(referrer).addRefs(id))
            .build());
  }

  /** If the manifest is lost because such calls fail, the upload's next commit says so. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static void begin(Semaphore open, Supplier<CompletableFuture<?>> call) {
    if (open.tryAcquire()) {
      call.get().whenComplete((reply, failure) -> open.release());
    }
  }
}
