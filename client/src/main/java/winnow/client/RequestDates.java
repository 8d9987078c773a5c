package winnow.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.v1.ReadReply;

/**
 * Gives requests their date: the newest TID before the first attempt. By it the cluster tells a new
 * request from a copy that arrives once its request id is forgotten.
 */
final class RequestDates {
  /** The ledger keeps request ids 5 s longer than it promises. */
  private static final long REUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A busy client asks this early for the next date, so that no commit waits for it. */
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Read(long askedNanos, CompletableFuture<ReadReply> reply) {
    boolean isWithin(long nanos) {
      return !reply.isCompletedExceptionally() && System.nanoTime() - askedNanos < nanos;
    }
  }

  private final Supplier<CompletableFuture<ReadReply>> readNewest;
  private @Nullable Read newest;
  private @Nullable Read previous;

  RequestDates(Supplier<CompletableFuture<ReadReply>> readNewest) {
    this.readNewest = readNewest;
  }

  /** Makes the call once there is a date. Cancelling the result cancels the call. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks only complete a future.
  <R> CompletableFuture<R> withDate(Function<ReadReply, CompletableFuture<R>> send) {
    CompletableFuture<R> result = new CompletableFuture<>();
    recent()
        .whenComplete(
            (date, noDate) -> {
              if (noDate != null) {
                result.completeExceptionally(noDate);
              } else if (!result.isDone()) {
                CompletableFuture<R> call = send.apply(date);
                result.whenComplete((reply, failure) -> call.cancel(false));
                call.handle(
                    (reply, failure) ->
                        failure == null
                            ? result.complete(reply)
                            : result.completeExceptionally(failure));
              }
            });
    return result;
  }

  private synchronized CompletableFuture<ReadReply> recent() {
    if (newest == null || !newest.isWithin(REFRESH_NANOS)) {
      if (newest != null && newest.reply().isDone()) {
        previous = newest;
      }
      newest = new Read(System.nanoTime(), readNewest.get());
    }
    return !newest.reply().isDone() && previous != null && previous.isWithin(REUSE_NANOS)
        ? previous.reply()
        : newest.reply();
  }
}
