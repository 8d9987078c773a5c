package winnow.replica.partition;

import java.util.function.Supplier;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.runtime.Unavailable;

/** A copy's way to the other roles. Each record that it submits says where the copy stood. */
record CopyCluster(Cluster lanes, Supplier<Position> place, LedgerReach reach) implements Cluster {
  @Override
  public Topology topology() {
    return lanes.topology();
  }

  @Override
  @SuppressWarnings("unchecked") // A Submit is replaced by a Submit.
  public <R> R askLedger(Request<R> request, long timeoutMillis) {
    try {
      return lanes.askLedger(
          request instanceof LedgerCalls.Submit submit
              ? (Request<R>) new LedgerCalls.Submit(submit.record(), place.get())
              : request,
          timeoutMillis);
    } catch (Unavailable e) {
      reach.doubt();
      throw e;
    }
  }

  @Override
  public <R> R askCopy(Role role, Request<R> request, long timeoutMillis) {
    return lanes.askCopy(role, request, timeoutMillis);
  }
}
