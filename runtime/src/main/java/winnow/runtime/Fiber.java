package winnow.runtime;

import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;
import org.jspecify.annotations.Nullable;

/**
 * Straight-line code that waits without holding its loop's thread.
 *
 * <p>Virtual threads would read the same, but the JDK schedules those, so no seed could replay them
 * and all shared state would need locks. This is the only class that touches the JDK's internals.
 */
final class Fiber extends Continuation {
  private static final ContinuationScope SCOPE = new ContinuationScope("winnow");

  private final Loop loop;

  /** The call that it answers, if any. */
  @Nullable ServedCall call;

  Fiber(Loop loop, Runnable body) {
    super(SCOPE, body);
    this.loop = loop;
  }

  static Fiber current() {
    if (Continuation.getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      return fiber;
    }
    throw new IllegalStateException("only a fiber can wait; start one with Loop.spawn");
  }

  /** Suspends the current fiber. Exactly one {@link #wake} must follow, or precede it. */
  static void park() {
    Continuation.yield(SCOPE);
  }

  void wake() {
    if (call != null && call.takesTurns()) {
      call.runInTurn(() -> loop.runNow(this::run));
    } else {
      loop.execute(this::run);
    }
  }

  Loop loop() {
    return loop;
  }
}
