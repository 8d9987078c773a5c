package winnow.backup.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.RetryableException;

class WatchedUploadTest {
  private static final long STALL_NANOS = WatchedUpload.LONGEST_STALL.toNanos();

  private final AtomicLong nanos = new AtomicLong();
  private final Thread watcher = Thread.currentThread();
  private final Semaphore glances = new Semaphore(0);
  private final WatchedUpload upload =
      new WatchedUpload(
          new byte[6],
          new Ticker() {
            @Override
            public long read() {
              long now = nanos.get();
              if (Thread.currentThread().equals(watcher)) {
                glances.release();
              }
              return now;
            }
          });

  @Test
  void oneThatMovesMayTakeAnyTime() {
    upload.send(
        body -> {
          try (InputStream bytes = body.contentStreamProvider().newStream()) {
            while (bytes.read(new byte[1]) > 0) {
              nanos.addAndGet(STALL_NANOS);
              glances.drainPermits();
              glances.acquireUninterruptibly();
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    assertThat(nanos).hasValue(6 * STALL_NANOS);
  }

  @Test
  void oneThatHasStoppedIsGivenUp() {
    CountDownLatch interrupted = new CountDownLatch(1);

    assertThatThrownBy(
            () ->
                upload.send(
                    _ -> {
                      try {
                        nanos.addAndGet(STALL_NANOS + 1);
                        new CountDownLatch(1).await();
                      } catch (InterruptedException _) {
                        interrupted.countDown();
                      }
                    }))
        .isInstanceOf(RetryableException.class);

    Uninterruptibles.awaitUninterruptibly(interrupted);
  }
}
