package winnow.platform;

import io.netty.channel.EventLoop;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A loop that takes its turns on one of Netty's threads, between that thread's reads and writes. A
 * message that comes and goes on its sockets wakes no other thread. But a long task holds up those
 * sockets, so it suits only a loop that has no disk. See journal/one-thread.md.
 */
final class SocketLoop extends QueuedLoop {
  /** A loop that stays busy lets the sockets have a turn after this long. */
  private static final long LONGEST_RUN_NANOS = 500_000;

  private final EventLoop thread;
  private final UncaughtExceptionHandler onFatal;
  private final AtomicBoolean runIsDue = new AtomicBoolean();
  private @Nullable Future<?> timer;
  private long timerDue = Long.MAX_VALUE;

  SocketLoop(EventLoop thread, Executor blocking, UncaughtExceptionHandler onFatal) {
    super(blocking);
    this.thread = thread;
    this.onFatal = onFatal;
  }

  @Override
  void stop() {
    stopped = true;
    thread.submit(() -> {}).awaitUninterruptibly();
  }

  @Override
  boolean isCurrent() {
    return thread.inEventLoop();
  }

  @Override
  void wake() {
    if (!runIsDue.get() && runIsDue.compareAndSet(false, true) && !stopped) {
      thread.execute(this::run);
    }
  }

  /** {@link #runIsDue} stays set meanwhile, so that what its tasks add costs Netty nothing. */
  private void run() {
    long end = nanos() + LONGEST_RUN_NANOS;
    boolean isBusy = false;
    handoffs.adoptThisThread();
    try {
      do {
        isBusy = !stopped && runTurn();
      } while (isBusy && nanos() < end);
      sendWhatWaits();
    } catch (Throwable e) {
      // Netty would log it and carry on.
      stopped = true;
      onFatal.uncaughtException(Thread.currentThread(), e);
    } finally {
      Handoffs.leaveThisThread();
    }

    if (stopped) {
      return;
    }
    if (isBusy) {
      // Unlike a plain task, this waits until the sockets have been looked at.
      var _ = thread.schedule(this::run, 0, TimeUnit.NANOSECONDS);
      return;
    }
    runIsDue.set(false);
    if (hasTasks()) {
      wake();
    }
    setTimer();
  }

  private void setTimer() {
    long due = nextAlarm();
    if (due < timerDue) {
      if (timer != null) {
        timer.cancel(false);
      }
      timerDue = due;
      timer = thread.schedule(this::ring, due - nanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void ring() {
    timer = null;
    timerDue = Long.MAX_VALUE;
    wake();
  }
}
