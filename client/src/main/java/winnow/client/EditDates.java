package winnow.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.v1.Failure;
import winnow.v1.ReadReply;

/**
 * Gives each request with edits its {@code after}: the newest TID before its first attempt. Edits
 * name no version, so only that stops a copy which arrives once its request id is forgotten.
 */
final class EditDates {
  /** The ledger keeps request ids 5 s longer than it promises. A stale TID risks only a refusal. */
  private static final long REUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int MOST_UNDECIDED = 10_000;

  private final Supplier<CompletableFuture<ReadReply>> readNewest;

  /** By request id. The application may send these again, and an earlier attempt may commit. */
  private final Map<String, ReadReply> undecided = new LinkedHashMap<>();

  private @Nullable CompletableFuture<ReadReply> newest;
  private long askedNanos;

  EditDates(Supplier<CompletableFuture<ReadReply>> readNewest) {
    this.readNewest = readNewest;
  }

  /** Makes the call with the request's TID. Cancelling the result cancels the call. */
  <R> CompletableFuture<R> send(String requestId, LongFunction<CompletableFuture<R>> call) {
    CompletableFuture<R> result = new CompletableFuture<>();
    var unused =
        dateOf(requestId)
            .whenComplete(
                (date, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (!result.isDone()) {
                    follow(call.apply(date.getTid()), result, () -> keep(requestId, date));
                  }
                });
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both callbacks only complete a future.
  private static <R> void follow(
      CompletableFuture<R> call, CompletableFuture<R> result, Runnable ifUndecided) {
    result.whenComplete((reply, failure) -> call.cancel(false));
    call.whenComplete(
        (reply, failure) -> {
          if (failure == null) {
            result.complete(reply);
            return;
          }
          if (!(failure instanceof WinnowException known)
              || known.error() == Failure.Error.UNAVAILABLE) {
            ifUndecided.run();
          }
          result.completeExceptionally(failure);
        });
  }

  private synchronized CompletableFuture<ReadReply> dateOf(String requestId) {
    ReadReply first = undecided.get(requestId);
    if (first != null) {
      return CompletableFuture.completedFuture(first);
    }
    if (newest == null
        || newest.isCompletedExceptionally()
        || System.nanoTime() - askedNanos > REUSE_NANOS) {
      askedNanos = System.nanoTime();
      newest = readNewest.get();
    }
    return newest;
  }

  private synchronized void keep(String requestId, ReadReply date) {
    undecided.put(requestId, date);
    if (undecided.size() > MOST_UNDECIDED) {
      undecided.remove(undecided.keySet().iterator().next());
    }
  }
}
