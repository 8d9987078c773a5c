package winnow.simulator.workload;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Client;
import winnow.simulator.oracle.Life;
import winnow.simulator.oracle.Oracle;

/**
 * An operator who undoes commits and relinks orphans. A copy of each call may come much later.
 *
 * @param later runs an action after so many milliseconds
 */
record Rescuer(Oracle oracle, Dice dice, Client client, BiConsumer<Long, Runnable> later) {
  void step() {
    Order.Ticket ticket = client.newTicket();
    List<Life> orphans = oracle.graph().orphans();
    Supplier<?> call =
        orphans.isEmpty() || dice.chance(0.8)
            ? client.undo(ticket, new Api.Undo(someCommit(), dice.chance(0.5), dice.chance(0.1)))
            : client.relink(
                ticket, dice.among(orphans).id(), dice.among(oracle.graph().present()).id());
    Runnable send =
        () -> {
          var _ = call.get();
        };
    later.accept((long) dice.spread(3_000), send);
    if (dice.chance(0.8)) {
      send.run();
    }
  }

  /** Mostly a detach, or the last write of some object, since that can often be undone whole. */
  private long someCommit() {
    List<Long> detaches = oracle.undos().undoable();
    if (!detaches.isEmpty() && dice.chance(0.5)) {
      return dice.among(detaches);
    }
    return dice.chance(0.5)
        ? dice.among(oracle.graph().present()).newest().tid()
        : dice.among(oracle.window().recentCommits());
  }
}
