package winnow.backup.storage;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * An upload that is given up only when its bytes have stopped moving. A socket has no timeout for
 * writing, and the library's own are for a whole call, which a slow link may never end in time.
 */
final class WatchedUpload {
  static final Duration LONGEST_STALL = Duration.ofMinutes(2);
  private static final Duration GLANCE = Duration.ofMillis(250);

  private final byte[] bytes;
  private final Ticker ticker;
  private final long begunNanos;
  private volatile long movedNanos;

  WatchedUpload(byte[] bytes, Ticker ticker) {
    this.bytes = bytes;
    this.ticker = ticker;
    begunNanos = ticker.read();
    movedNanos = begunNanos;
  }

  /** Throws what the call does, or a {@link RetryableException} after a stall. */
  void send(Consumer<RequestBody> call) {
    RequestBody body =
        RequestBody.fromContentProvider(this::open, bytes.length, "application/octet-stream");
    FutureTask<Boolean> upload = new FutureTask<>(() -> call.accept(body), true);
    // Interrupting a virtual thread closes the socket that it waits for.
    Thread.startVirtualThread(upload);
    while (!hasEnded(upload)) {
      // What the socket has buffered may take as long to send as all before it did.
      if (ticker.read() - movedNanos > Math.max(LONGEST_STALL.toNanos(), movedNanos - begunNanos)) {
        upload.cancel(true);
        throw RetryableException.create("the server has stopped taking its bytes");
      }
    }
  }

  private static boolean hasEnded(FutureTask<Boolean> upload) {
    try {
      Uninterruptibles.getUninterruptibly(upload, GLANCE);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  private InputStream open() {
    return new ByteArrayInputStream(bytes) {
      @Override
      public synchronized int read(byte[] into, int offset, int length) {
        movedNanos = ticker.read();
        return super.read(into, offset, length);
      }
    };
  }
}
