package winnow.server.api.calls;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.server.api.Budget;
import winnow.server.api.Rejection;
import winnow.v1.Failure;

/**
 * Bounds what reads hold from when they ask the stores until the {@link Budget} has their replies.
 *
 * <p>Nobody knows a read's size beforehand, so each is tried within an allowance. The first is a
 * part of what other first tries have left, and never waits. A read that needs more gives it back,
 * waits its turn for a larger one, and starts again. None waits while it holds memory.
 */
final class ReadMemory {
  static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** What an object costs besides its content, and what its id costs while the read waits. */
  private static final int BYTES_PER_OBJECT = 200;

  private static final int BYTES_PER_WAITING_ID = 20;
  private static final int FIRST_TRY_PARTS = 128;
  private static final int GROWTH = 8;

  /** A read is held as it came, as a message and encoded, beside the replies before it. */
  private static final int COPIES = 6;

  /** One try. It completes with nothing if the read is larger, or else once it is encoded. */
  interface Attempt<T> {
    CompletableFuture<Optional<T>> within(long maxBytes);
  }

  private record Turn(long bytes, int ids, long askedNanos, CompletableFuture<Boolean> granted) {}

  /** For the first tries, and as much again for the turns. */
  private final long poolBytes;

  private final long largestRead;
  private final LongSupplier nanos;
  private final AtomicLong inFirstTries = new AtomicLong();
  private final ArrayDeque<Turn> waiting = new ArrayDeque<>();
  private long waitingIds;
  private long inTurns;
  private long grantedNanos;
  private boolean granting;

  ReadMemory(long heapBytes, LongSupplier nanos) {
    poolBytes = heapBytes / 16;
    largestRead = Math.min(Api.MAX_READ_BYTES, heapBytes / COPIES);
    this.nanos = nanos;
  }

  <T> CompletableFuture<T> read(int ids, Attempt<T> attempt) {
    return read(ids, 0, attempt);
  }

  /** For a read that is meant to fill so many bytes. */
  <T> CompletableFuture<T> read(int ids, long bytes, Attempt<T> attempt) {
    return start(ids, (long) BYTES_PER_OBJECT * ids + bytes, attempt);
  }

  /** Whether no try is given more. */
  boolean isLargest(long allowance) {
    return allowance == largestRead;
  }

  /** For a fetch whose largest size is known beforehand, and which is therefore tried once. */
  <T> CompletableFuture<T> reserve(long bytes, Supplier<CompletableFuture<T>> fetch) {
    return start(0, bytes, _ -> fetch.get().thenApply(Optional::of));
  }

  private <T> CompletableFuture<T> start(int ids, long leastBytes, Attempt<T> attempt) {
    long part = (poolBytes - inFirstTries.get()) / FIRST_TRY_PARTS;
    long bytes = Math.min(largestRead, Math.max(part, poolBytes / Budget.MAX_CALLS));
    if (leastBytes > bytes) {
      return inTurn(ids, leastBytes, attempt);
    }
    inFirstTries.addAndGet(bytes);
    return run(ids, bytes, attempt, () -> inFirstTries.addAndGet(-bytes));
  }

  private <T> CompletableFuture<T> inTurn(int ids, long wanted, Attempt<T> attempt) {
    long bytes = Math.min(wanted, largestRead);
    Turn turn = new Turn(bytes, ids, nanos.getAsLong(), new CompletableFuture<>());
    if (!enqueue(turn)) {
      return CompletableFuture.failedFuture(noMemory());
    }
    grant(0);
    return turn.granted().thenCompose(_ -> run(ids, bytes, attempt, () -> grant(bytes)));
  }

  private <T> CompletableFuture<T> run(int ids, long bytes, Attempt<T> attempt, Runnable giveBack) {
    return CompletableFuture.completedFuture(bytes)
        .thenCompose(attempt::within)
        .whenComplete((_, _) -> giveBack.run())
        .thenCompose(
            outcome -> {
              if (outcome.isPresent()) {
                return CompletableFuture.completedFuture(outcome.get());
              }
              if (bytes == largestRead) {
                throw Refusal.readOver(bytes);
              }
              return inTurn(ids, GROWTH * bytes, attempt);
            });
  }

  private synchronized boolean enqueue(Turn turn) {
    if (waitingIds * BYTES_PER_WAITING_ID > poolBytes / 2) {
      return false;
    }
    waitingIds += turn.ids();
    return waiting.add(turn);
  }

  /** One caller at a time starts the turns, so a try that ends at once does not recurse. */
  private void grant(long givenBack) {
    synchronized (this) {
      inTurns -= givenBack;
      if (granting) {
        return;
      }
      granting = true;
    }
    for (Runnable verdict = nextVerdict(); verdict != null; verdict = nextVerdict()) {
      verdict.run();
    }
  }

  /** Turns start in order while they fit together. One always fits. */
  private synchronized @Nullable Runnable nextVerdict() {
    Turn next = waiting.peek();
    boolean fits = next != null && (inTurns == 0 || inTurns + next.bytes() <= poolBytes);
    if (next == null || (!fits && mayGoOnWaiting(next))) {
      granting = false;
      return null;
    }
    waitingIds -= waiting.remove().ids();
    if (!fits) {
      return () -> next.granted().completeExceptionally(noMemory());
    }
    inTurns += next.bytes();
    grantedNanos = nanos.getAsLong();
    return () -> next.granted().complete(true);
  }

  /**
   * In a standing queue every turn is overdue when it comes first. One that needs most of the pool
   * would then never start, so it also gets the time in which those before it end.
   */
  private boolean mayGoOnWaiting(Turn turn) {
    long now = nanos.getAsLong();
    boolean awaitsOthers = turn.bytes() > poolBytes / 2 && now - grantedNanos <= MAX_WAIT.toNanos();
    return now - turn.askedNanos() <= (awaitsOthers ? 2 : 1) * MAX_WAIT.toNanos();
  }

  private static Rejection noMemory() {
    return new Rejection(
        Failure.Error.UNAVAILABLE,
        "the gateway has no memory for more large reads; send the request again");
  }
}
