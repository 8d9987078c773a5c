package winnow.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.message.Cost;

/**
 * One call on the node that serves it, from its {@link CallAdmission admission} until its reply has
 * been sent. The static methods are for handlers, and the others for the transport.
 *
 * <p>A handler reaches its call through its fiber. In any other fiber the static methods do
 * nothing, so a handler charges for what it forks.
 */
public final class ServedCall {
  /** What a {@link Cost#QUERY} is charged: a page of 1 MiB, as it is read, encoded and sent. */
  public static final long QUERY_BYTES = 4 << 20;

  /** A reply of up to this size takes no more than the call's request was charged. */
  private static final int SHORT_REPLY_BYTES = 1 << 10;

  final CallAdmission.Kind kind;
  final long arrivedNanos;
  private final LaneTurns lane;
  private final Account replies;
  private final long patienceNanos;
  private final BooleanSupplier isCutOff;
  private long requestBytes;
  private long replyBytes;
  private boolean takesTurns;
  private boolean hasAskedForMemory;
  private volatile boolean hasEnded;

  /** Only {@link CallMemory} changes it. */
  volatile long workBytes;

  ServedCall(
      CallAdmission.Kind kind,
      LaneTurns lane,
      Account replies,
      long requestBytes,
      boolean takesTurns,
      long patienceMs,
      BooleanSupplier isCutOff) {
    this.kind = kind;
    this.lane = lane;
    this.replies = replies;
    this.requestBytes = requestBytes;
    this.takesTurns = takesTurns;
    this.isCutOff = isCutOff;
    arrivedNanos = lane.loop().nanos();
    patienceNanos =
        patienceMs == CallAdmission.NO_TIMEOUT
            ? Long.MAX_VALUE
            : TimeUnit.MILLISECONDS.toNanos(patienceMs);
  }

  /**
   * In a fiber: waits until the node has so much memory for this call, which keeps it until it has
   * replied. From here on the call runs in turns. Throws {@link Unavailable} if too many wait, or
   * its caller gives up.
   *
   * <p>A call that has less gives that back first, so no two calls wait for each other. The handler
   * must therefore hold nothing large when it asks for more.
   */
  public static void charge(long bytes) {
    ServedCall call = current();
    if (call != null && call.workBytes < bytes) {
      call.awaitMemory(bytes);
    }
  }

  /** In a fiber: gives back what was charged, before a long wait in which nothing is held. */
  public static void discharge() {
    ServedCall call = current();
    if (call != null) {
      call.giveBackMemory();
    }
  }

  /** In a fiber: throws {@link Unavailable} if nobody waits for the answer any more. */
  public static void requireCaller() {
    ServedCall call = current();
    if (call != null) {
      call.dropIfAbandoned();
    }
  }

  /** In a fiber: like {@link Loop#fork}, for a fiber that takes over the work of this call. */
  public static <T> Promise<T> continueOn(Loop loop, Supplier<T> work) {
    ServedCall call = current();
    return loop.fork(
        () -> {
          Fiber.current().call = call;
          if (call != null && call.takesTurns) {
            loop.giveWay();
            call.dropIfAbandoned();
          }
          return work.get();
        });
  }

  private static @Nullable ServedCall current() {
    return Fiber.current().call;
  }

  /** From any thread: runs the body in a fiber of the call's loop. It must call {@link #answer}. */
  public void start(Runnable body) {
    boolean isCounted = kind.cost().isRead() && !takesTurns;
    if (isCounted && !lane.tryAddSmallRead()) {
      takesTurns = true;
    }
    Fiber fiber = new Fiber(lane.loop(), body);
    fiber.call = this;
    if (takesTurns) {
      lane.loop().execute(fiber::wake);
    } else if (isCounted) {
      lane.loop()
          .execute(
              () -> {
                lane.smallReadBegins();
                fiber.run();
              });
    } else {
      fiber.wake();
    }
  }

  /**
   * Decodes the request and runs its handler, by way of {@code work}, unless the call is dropped.
   * Only a {@link Cost#PROMPT} call may come here outside of {@link #start}.
   */
  public <T> T answer(Supplier<T> work) {
    if (kind.cost() != Cost.PROMPT) {
      dropIfAbandoned();
    }
    if (kind.cost() == Cost.QUERY) {
      awaitMemory(QUERY_BYTES);
    }
    return work.get();
  }

  /**
   * Exchanges the call's charge for that of its encoded reply. If this is false, there is no memory
   * to keep the reply.
   *
   * @param isNextToGo whether no other reply waits for the same connection. Such a one is always
   *     kept, so a caller that has stopped reading does not starve the others. If need be, it takes
   *     the memory of work that has yet to begin
   */
  public boolean keepReply(int bytes, boolean isNextToGo) {
    if (bytes <= SHORT_REPLY_BYTES) {
      giveBackMemory();
      return true;
    }
    giveBackRequest();
    if (!kind.cost().isRead() && bytes <= Network.ORDERED_BYTES) {
      replies.add(bytes);
    } else if (!replies.tryAdd(bytes)) {
      hasAskedForMemory = true;
      kind.memory().hold(this, isNextToGo ? bytes : 0);
      return isNextToGo;
    }
    replyBytes = bytes;
    giveBackMemory();
    return true;
  }

  /** Once, when the reply has been sent or thrown away. */
  public void end() {
    hasEnded = true;
    giveBackRequest();
    giveBackMemory();
    if (replyBytes > 0) {
      replies.add(-replyBytes);
    }
  }

  /** The time is counted from its arrival, so its caller has given up a little sooner. */
  public boolean isAbandoned() {
    return hasEnded || waitedNanos() > patienceNanos || isCutOff.getAsBoolean();
  }

  /** Whether half of its time has passed, so that work on it may well be wasted. */
  boolean isLate() {
    return waitedNanos() > patienceNanos / 2;
  }

  boolean takesTurns() {
    return takesTurns;
  }

  /** On the call's loop. */
  void runInTurn(Runnable step) {
    lane.add(this, step);
  }

  private long waitedNanos() {
    return lane.loop().nanos() - arrivedNanos;
  }

  private void dropIfAbandoned() {
    if (isAbandoned()) {
      throw new Unavailable("the node is too busy to answer in time; try again later");
    }
  }

  private void awaitMemory(long bytes) {
    boolean isInTurn = takesTurns;
    takesTurns = true;
    hasAskedForMemory = true;
    Promise<Boolean> decided = new Promise<>();
    if (!kind.memory().take(this, bytes, () -> lane.loop().execute(() -> decided.complete(true)))) {
      decided.await();
    } else if (!isInTurn) {
      lane.loop().giveWay();
    }
    dropIfAbandoned();
  }

  private void giveBackMemory() {
    if (hasAskedForMemory) {
      kind.memory().hold(this, 0);
    }
  }

  private void giveBackRequest() {
    kind.requests().add(-requestBytes);
    requestBytes = 0;
  }
}
