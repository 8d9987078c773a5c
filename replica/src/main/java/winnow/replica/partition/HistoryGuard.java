package winnow.replica.partition;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import winnow.model.Position;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.runtime.Addressing;
import winnow.runtime.Unavailable;

/**
 * Refuses a caller that may follow another history of the log than the copy does. A caller that has
 * no topology, as a forced recovery has none, meets no guard.
 */
record HistoryGuard(Lane<?> lane, int partition, Supplier<Position> place, BooleanSupplier serving)
    implements Addressing.Guard {
  /** A copy that has not reached its caller's term is only behind. Past that, they must agree. */
  @Override
  public void check(Addressing.Envelope caller, Request<?> request) {
    if (!serving.getAsBoolean() && lane.kind().readBackRequests().contains(request.getClass())) {
      throw new Unavailable("this copy of partition " + partition + " has not caught up");
    }
    Position own = place.get();
    if (own.term() == caller.term().id() || own.tid() <= caller.term().after()) {
      return;
    }
    Topology topology = lane.topology();
    boolean knowsCallersTerm =
        caller.term().id() == 0 || topology.lineage().has(caller.term().id());
    if (request.needsSameTerm() || !knowsCallersTerm || topology.contradicts(own)) {
      throw new Unavailable(
          "this copy of partition " + partition + " and its caller follow different leaders");
    }
  }
}
