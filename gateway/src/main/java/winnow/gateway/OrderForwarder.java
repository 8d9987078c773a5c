package winnow.gateway;

import java.util.Optional;
import winnow.model.codec.Since;
import winnow.model.message.LedgerCalls.GetMoment;
import winnow.model.message.LedgerCalls.Moment;
import winnow.model.message.Order;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/**
 * Takes operators' orders to the ledger, each with a ticket that says when it was made.
 *
 * <p>A caller that brings no ticket gets one here, dated as early as the order can have been sent.
 * It may have waited in a socket while this process was frozen, and its sender may have given up.
 */
final class OrderForwarder {
  private final Loop loop;
  private final Cluster cluster;
  private final StallWatch stalls;

  OrderForwarder(Loop loop, Cluster cluster, StallWatch stalls) {
    this.loop = loop;
    this.cluster = cluster;
    this.stalls = stalls;
  }

  /** In a fiber. */
  Order.Ticket newTicket() {
    return ticketAt(cluster.askLedger(GetMoment.NOW));
  }

  /** In a fiber. Returns the TID at which the order took effect. */
  long give(Optional<Order.Ticket> brought, Order order, String author) {
    Since since = order.getClass().getAnnotation(Since.class);
    if (since != null) {
      Refusal.requireVersion(cluster.topology(), since.value(), "this order");
    }
    Order.Ticket ticket = brought.orElseGet(this::backdatedTicket);

    return switch (cluster.askLedger(new Order.Give(ticket, brought.isPresent(), order, author))) {
      case Order.CarriedOut done -> done.tid();
      case Order.Refused refused -> throw new Refusal(Refusal.Code.INVALID, refused.reason());
      case Order.Forgotten late ->
          throw new Refusal(
              brought.isPresent() ? Refusal.Code.FORGOTTEN : Refusal.Code.UNAVAILABLE,
              late.reason());
      // A backdated ticket may be older than the order, so a caller who still waits should repeat.
      case Order.Outdated outdated ->
          throw new Refusal(
              brought.isPresent() ? Refusal.Code.CONFLICT : Refusal.Code.UNAVAILABLE,
              outdated.reason());
    };
  }

  /** In a fiber: for a caller that brought none. */
  Order.Ticket backdatedTicket() {
    long sentMs = stalls.earliestSentMs();
    Moment now = cluster.askLedger(GetMoment.NOW);
    long ageMs = loop.millis() - sentMs;
    return ticketAt(
        ageMs < StallWatch.LEAST_MS
            ? now
            : cluster.askLedger(new GetMoment(now.clockMs() - ageMs)));
  }

  private Order.Ticket ticketAt(Moment moment) {
    return new Order.Ticket(moment.position(), loop.random().nextLong());
  }
}
