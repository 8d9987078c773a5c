package winnow.platform;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Lets a loop wake each socket thread once, when it runs out of tasks. Where cores are short, a
 * thread that is woken for each message takes the loop's core, sends that one message, and sleeps
 * again. See journal/handoffs.md.
 */
public final class Handoffs {
  /** A loop that stays busy wakes them after the task that ends this late. */
  private static final long LONGEST_WAIT_NANOS = 500_000;

  private static final ThreadLocal<@Nullable Handoffs> OF_THIS_LOOP = new ThreadLocal<>();

  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private long sinceNanos;

  Handoffs() {}

  /** {@code wake} must only pass work to another thread. Off a loop, it runs at once. */
  public static void soon(Runnable wake) {
    Handoffs own = OF_THIS_LOOP.get();
    if (own == null) {
      wake.run();
      return;
    }
    if (own.waiting.isEmpty()) {
      own.sinceNanos = System.nanoTime();
    }
    own.waiting.add(wake);
  }

  void adoptThisThread() {
    OF_THIS_LOOP.set(this);
  }

  static void leaveThisThread() {
    OF_THIS_LOOP.set(null);
  }

  void wakeIfOverdue() {
    if (!waiting.isEmpty() && System.nanoTime() - sinceNanos > LONGEST_WAIT_NANOS) {
      wakeAll();
    }
  }

  void wakeAll() {
    while (!waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
