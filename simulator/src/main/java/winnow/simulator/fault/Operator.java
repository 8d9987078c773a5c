package winnow.simulator.fault;

import java.util.Set;
import java.util.TreeSet;
import winnow.database.gateway.Refusal;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;

/** Gives orders at awkward times. */
final class Operator {
  private static final int MOST_NEW_NODES = 2;

  private final Fleet fleet;
  private final Dice dice;
  private final Client client;
  private final Set<Role> drained = new TreeSet<>();
  private int newNodes;
  private int unanswered;

  Operator(Fleet fleet, Client client) {
    this.fleet = fleet;
    this.client = client;
    dice = fleet.dice();
  }

  boolean isIdle() {
    return unanswered == 0;
  }

  /** Half of the holds are released, and the others expire. */
  Runnable hold(long lastsMs) {
    String name = "hold-" + dice.below(2);
    give(new Order.Hold(name, 1 + lastsMs));
    return dice.chance(0.5) ? () -> give(new Order.ReleaseHold(name)) : () -> {};
  }

  Runnable pause() {
    give(new Order.Pause(Alarms.OPERATOR));
    return () -> give(new Order.Resume());
  }

  Runnable limitSweeps() {
    give(new Order.SetSweepLimit(1 + dice.below(4)));
    return () -> give(new Order.SetSweepLimit(Long.MAX_VALUE));
  }

  void changeGrace() {
    give(new Order.SetGrace(100 + dice.spread(3_000)));
  }

  void rebuild() {
    give(new Order.Rebuild());
  }

  void audit() {
    client.loop().fork(client::audit);
  }

  void addNode() {
    if (newNodes++ < MOST_NEW_NODES) {
      fleet.add(dice.oneOf(Role.STORE, Role.COLLECTOR, Role.RELAY));
    }
  }

  /** A new node joins first, so that the copies have somewhere to go. */
  void drain() {
    Role role = dice.oneOf(Role.STORE, Role.COLLECTOR);
    if (drained.add(role)) {
      Node node = dice.among(fleet.nodes(role));
      fleet.add(role);
      give(new Order.Drain(node.name()));
    }
  }

  private void give(Order order) {
    unanswered++;
    client
        .loop()
        .spawn(
            () -> {
              try {
                client.insist(
                    () -> {
                      client.order(order);
                      return true;
                    });
              } catch (Refusal refusal) {
                fleet.trace().note(() -> order + " is refused: " + refusal.getMessage());
              }
              unanswered--;
            });
  }
}
