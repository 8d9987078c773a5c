package winnow.ledger;

import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Asks one question for many callers. A caller never shares a round that began before it came,
 * because that answer could miss what has happened since. Rounds begin at least a millisecond
 * apart, so their cost has a bound however many callers there are.
 */
public final class CoalescedCall<T> {
  private static final int MAX_IN_FLIGHT = 8;
  private static final long SPACING_MS = 1;

  private final Loop loop;
  private final Supplier<T> question;
  private final Spacing spacing;
  private @Nullable Promise<T> next;
  private boolean resting;
  private int inFlight;
  private int waiting;

  /** The question runs in a fiber. It begins in the same step that closes its round. */
  public CoalescedCall(Loop loop, Supplier<T> question) {
    this(loop, () -> 0, question);
  }

  /** The same, with rounds further apart while the machine is full. See {@link Spacing}. */
  public CoalescedCall(Loop loop, DoubleSupplier machineLoad, Supplier<T> question) {
    spacing = new Spacing(SPACING_MS, machineLoad);
    this.loop = loop;
    this.question = question;
  }

  /** In a fiber: the answer of the next round to begin. */
  public T await() {
    if (next == null) {
      next = new Promise<>();
      loop.spawn(this::beginIfDue);
    }
    waiting++;
    return next.await();
  }

  private void beginIfDue() {
    while (next != null && !resting && inFlight < MAX_IN_FLIGHT) {
      Promise<T> callers = next;
      next = null;
      resting = true;
      loop.after(spacing.afterMs(waiting), this::endRest);
      waiting = 0;
      inFlight++;
      try {
        callers.complete(question.get());
      } catch (Unavailable e) {
        callers.fail(e);
      } finally {
        inFlight--;
      }
    }
  }

  private void endRest() {
    resting = false;
    loop.spawn(this::beginIfDue);
  }
}
