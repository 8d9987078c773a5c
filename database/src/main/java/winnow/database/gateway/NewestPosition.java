package winnow.database.gateway;

import org.jspecify.annotations.Nullable;
import winnow.model.message.LedgerCalls;
import winnow.model.message.LedgerCalls.Newest;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Asks the ledger where the log ends, once for many callers. A caller never shares a question that
 * left before it came, because that answer could miss a commit that was acknowledged meanwhile.
 */
final class NewestPosition {
  private static final int MAX_IN_FLIGHT = 2;

  private final Loop loop;
  private final Cluster cluster;
  private @Nullable Promise<Newest> unsent;
  private int inFlight;
  private long known;

  NewestPosition(Loop loop, Cluster cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  /** In a fiber. */
  Newest ask() {
    if (unsent == null) {
      unsent = new Promise<>();
      loop.spawn(this::send);
    }
    return unsent.await();
  }

  /** The newest committed position that this loop has heard of. */
  long known() {
    return known;
  }

  void heardOf(long position) {
    known = Math.max(known, position);
  }

  private void send() {
    while (unsent != null && inFlight < MAX_IN_FLIGHT) {
      Promise<Newest> callers = unsent;
      unsent = null;
      inFlight++;
      try {
        Newest newest = cluster.askLedger(new LedgerCalls.GetNewest());
        heardOf(newest.position());
        callers.complete(newest);
      } catch (Unavailable e) {
        callers.fail(e);
      } finally {
        inFlight--;
      }
    }
  }
}
