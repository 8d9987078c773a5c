package winnow.gateway;

import java.util.Optional;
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
  private static final long WATCH_EVERY_MS = 250;

  /** No caller gives up on an order this soon. */
  private static final long FRESH_MS = 750;

  /** What waited during a stall has been read by this long after it. */
  private static final long BACKLOG_MS = 5_000;

  private final Loop loop;
  private final Cluster cluster;
  private long watchedMs;
  private long stallStartMs;
  private long backlogUntilMs = Long.MIN_VALUE;

  OrderForwarder(Loop loop, Cluster cluster) {
    this.loop = loop;
    this.cluster = cluster;
    watchedMs = loop.millis();
    loop.execute(() -> loop.repeat(WATCH_EVERY_MS, this::watchForStalls));
  }

  /** In a fiber. */
  Order.Ticket newTicket() {
    return ticketAt(cluster.askLedger(GetMoment.NOW));
  }

  /** In a fiber. Returns the TID at which the order took effect. */
  long give(Optional<Order.Ticket> brought, Order order) {
    Order.Ticket ticket = brought.orElseGet(this::backdatedTicket);
    return switch (cluster.askLedger(new Order.Give(ticket, brought.isPresent(), order))) {
      case Order.CarriedOut done -> done.tid();
      case Order.Refused refused -> throw new Refusal(Refusal.Code.INVALID, refused.reason());
      // A backdated ticket may be older than the order, so a caller who still waits should repeat.
      case Order.Outdated outdated ->
          throw new Refusal(
              brought.isPresent() ? Refusal.Code.CONFLICT : Refusal.Code.UNAVAILABLE,
              outdated.reason());
    };
  }

  /** In a fiber: for a caller that brought none. */
  Order.Ticket backdatedTicket() {
    watchForStalls();
    long sentMs = loop.millis() < backlogUntilMs ? stallStartMs : loop.millis();
    Moment now = cluster.askLedger(GetMoment.NOW);
    long ageMs = loop.millis() - sentMs;
    return ticketAt(
        ageMs < FRESH_MS ? now : cluster.askLedger(new GetMoment(now.clockMs() - ageMs)));
  }

  private Order.Ticket ticketAt(Moment moment) {
    return new Order.Ticket(moment.position(), loop.random().nextLong());
  }

  private void watchForStalls() {
    long now = loop.millis();
    if (now - watchedMs >= FRESH_MS) {
      stallStartMs = watchedMs < backlogUntilMs ? stallStartMs : watchedMs;
      backlogUntilMs = now + BACKLOG_MS;
    }
    watchedMs = now;
  }
}
