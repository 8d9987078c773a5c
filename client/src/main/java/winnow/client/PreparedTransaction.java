package winnow.client;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Function;
import winnow.v1.Failure;
import winnow.v1.PrepareRequest;

/**
 * A transaction that is checked and holds its locks, so that only the end of its lease or an abort
 * can keep it from committing. For one thread.
 */
public final class PreparedTransaction<T> implements AutoCloseable {
  /** A renewal's date. It is too old to prepare anything anew, such as what a recovery has lost. */
  private static final long LONG_AGO = 1;

  private final WinnowClient client;
  private final PrepareRequest request;
  private final T value;
  private boolean decided;
  private boolean aborted;

  private PreparedTransaction(WinnowClient client, PrepareRequest request, T value) {
    this.client = client;
    this.request = request;
    this.value = value;
  }

  static <T> PreparedTransaction<T> of(
      WinnowClient client, Duration lease, Function<Transaction, T> work) {
    if (lease.toMillis() < 1) {
      throw new IllegalArgumentException("a lease must be at least 1 ms");
    }
    Transaction transaction = new Transaction(client);
    T value = work.apply(transaction);
    try {
      return prepare(client, lease, transaction, value);
    } catch (WinnowException e) {
      // Edits cannot go in parts, and only the cluster knows how large their objects are.
      if (e.error() == Failure.Error.TOO_LARGE && transaction.turnEditsIntoWrites()) {
        return prepare(client, lease, transaction, value);
      }
      throw e;
    }
  }

  private static <T> PreparedTransaction<T> prepare(
      WinnowClient client, Duration lease, Transaction transaction, T value) {
    return transaction.submit(
        content -> {
          long after = client.awaitDate(content.getEditsCount());
          PrepareRequest whole =
              PrepareRequest.newBuilder()
                  .setRequestId(client.newRequestId(after))
                  .setAfter(after)
                  .addAllWrites(content.getWritesList())
                  .addAllEdits(content.getEditsList())
                  .addAllChecks(content.getChecksList())
                  .setMetadata(content.getMetadata())
                  .setLeaseMs((int) Math.min(lease.toMillis(), Integer.MAX_VALUE))
                  .build();
          return new PreparedTransaction<>(client, PartWriter.prepare(client, whole), value);
        });
  }

  /** What the work returned. */
  public T value() {
    return value;
  }

  /** With it, any client can finish or abort the transaction. */
  public String requestId() {
    return request.getRequestId();
  }

  /** Starts the lease again, up to 5 minutes in all. Returns how long it now lasts. */
  public Duration renew() {
    return Duration.ofMillis(
        client.prepare(request.toBuilder().setAfter(LONG_AGO).build()).getLeaseMs());
  }

  /** Commits and gives the TID. After {@code UNAVAILABLE} the outcome is open: call it again. */
  public long finish() {
    decided = true;
    for (long recovery = 0; ; ) {
      try {
        return client.finish(requestId(), recovery);
      } catch (WinnowException e) {
        if (aborted || e.recovery() == 0 || e.recovery() == recovery) {
          throw e;
        }
        recovery = e.recovery();
      }
    }
  }

  /** Gives the TID if the transaction has committed already. */
  public OptionalLong abort() {
    decided = true;
    aborted = true;
    return client.abort(requestId());
  }

  /** Aborts, unless {@link #finish} or {@link #abort} has been called. */
  @Override
  public void close() {
    if (!decided) {
      abort();
    }
  }
}
