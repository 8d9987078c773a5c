package winnow.replica;

import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.LogRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.model.message.Request;
import winnow.runtime.Unavailable;

/**
 * One loop's way to the other roles. Each call waits, so only a fiber may make it, and throws
 * {@link Unavailable} if no answer comes in time. A request may be sent more than once.
 */
public interface Cluster {
  long DEFAULT_TIMEOUT_MS = 5_000;

  /** The newest that this node has heard of. It waits only until the first is known. */
  Topology topology();

  /** Asks the ledger's leader, looking for it if need be. */
  <R> R askLedger(Request<R> request, long timeoutMillis);

  /** Asks a copy of the request's partition, and others if that one fails or is slow. */
  <R> R askCopy(Role role, Request<R> request, long timeoutMillis);

  default <R> R askLedger(Request<R> request) {
    return askLedger(request, DEFAULT_TIMEOUT_MS);
  }

  default <R> R askCopy(Role role, Request<R> request) {
    return askCopy(role, request, DEFAULT_TIMEOUT_MS);
  }

  /** Puts a record in the log, perhaps more than once, and returns its TID. */
  default long submit(LogRecord record) {
    return switch (askLedger(new LedgerCalls.Submit(record))) {
      case Outcome.Accepted accepted -> accepted.tid();
      case Outcome.Refused refused ->
          throw new Unavailable(
              "the ledger refused a "
                  + record.getClass().getSimpleName()
                  + ": "
                  + refused.reason());
    };
  }
}
