package winnow.server.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Leaves the writing of log lines to a thread of its own, so that a stalled disk blocks no one who
 * logs. When the queue is full, its oldest line is dropped. Logback's own such appender can be
 * flushed only by stopping it.
 */
final class QueuedAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final int QUEUED_LINES = 4_096;

  private final Appender<ILoggingEvent> target;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(QUEUED_LINES),
          Thread.ofPlatform().name("log").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  QueuedAppender(Appender<ILoggingEvent> target) {
    this.target = target;
    setContext(target.getContext());
  }

  /** Waits until the lines so far are written, but no longer than this. */
  void flush(Duration patience) {
    CountDownLatch reached = new CountDownLatch(1);
    writer.execute(reached::countDown);
    var _ = Uninterruptibles.awaitUninterruptibly(reached, patience);
  }

  @Override
  protected void append(ILoggingEvent line) {
    line.prepareForDeferredProcessing();
    writer.execute(() -> target.doAppend(line));
  }

  @Override
  public void stop() {
    super.stop();
    writer.execute(target::stop);
    writer.shutdown();
  }
}
