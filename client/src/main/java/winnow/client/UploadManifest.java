package winnow.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.v1.CommitRequest;
import winnow.v1.Write;

/**
 * The manifest of an attachment that is being uploaded. Nothing reaches it yet, so only being
 * written keeps it and its chunks. A thread of its own rewrites it whenever the source is slow.
 */
final class UploadManifest implements AutoCloseable {
  private static final int REWRITES_A_WINDOW = 4;

  /** An operator may shorten the window, so it is asked for again at least this often. */
  private static final long MAX_PAUSE_MS = 5_000;

  private final WinnowClient client;
  private final Write.Builder manifest;
  private final Thread refresher = new Thread(this::refreshUntilClosed, "winnow-attachment");
  private long writtenNanos;
  private boolean closed;
  private @Nullable RuntimeException failure;

  UploadManifest(WinnowClient client) {
    this.client = client;
    manifest = Write.newBuilder().setId(client.newId());
    refresher.setDaemon(true);
  }

  /** Commits chunks, of which more will follow. */
  synchronized void append(List<Write> chunks) {
    boolean first = manifest.getVersion() == 0;
    commit(chunks);
    if (first) {
      refresher.start();
    }
  }

  /** Commits the last chunks and the manifest's body, and returns its id. */
  synchronized long finish(List<Write> chunks, ByteString body) {
    close();
    manifest.setData(body);
    commit(chunks);
    return manifest.getId();
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  private void commit(List<Write> chunks) {
    if (failure != null) {
      throw failure;
    }
    chunks.forEach(chunk -> manifest.addRefs(chunk.getId()));
    writtenNanos = System.nanoTime();
    manifest.setVersion(
        client.commit(CommitRequest.newBuilder().addAllWrites(chunks).addWrites(manifest).build()));
  }

  private void refreshUntilClosed() {
    try {
      while (refreshOrWait(client.status().getGraceMs() / REWRITES_A_WINDOW)) {
        // Each turn asks for the window again.
      }
    } catch (InterruptedException e) {
      fail(new IllegalStateException("the upload's refresher was interrupted", e));
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** Returns false once the upload has ended. */
  private synchronized boolean refreshOrWait(long everyMs) throws InterruptedException {
    long leftMs = everyMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - writtenNanos);
    if (closed) {
      return false;
    }
    if (leftMs > 0) {
      TimeUnit.MILLISECONDS.timedWait(this, Math.min(leftMs, MAX_PAUSE_MS));
    } else {
      commit(List.of());
    }
    return !closed;
  }

  /** The upload throws it at its next commit. */
  private synchronized void fail(RuntimeException cause) {
    failure = cause;
  }
}
