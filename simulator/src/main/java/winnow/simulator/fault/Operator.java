package winnow.simulator.fault;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.SweepLimit;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.runtime.Promise;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Violation;

/** Gives orders at awkward times. */
final class Operator {
  private static final int MOST_NEW_NODES = 2;

  private final Fleet fleet;
  private final Dice dice;
  private final Client client;
  private final Set<Role> drained = new TreeSet<>();
  private final Set<String> ended = new HashSet<>();
  private final Set<Long> nonces = new HashSet<>();
  private int pauses;
  private int newNodes;
  private final List<Promise<?>> audits = new ArrayList<>();
  private int unanswered;

  Operator(Fleet fleet, Client client) {
    this.fleet = fleet;
    this.client = client;
    dice = fleet.dice();
    fleet.oracle().watch(this::checkActsOnce);
  }

  boolean isIdle() {
    return unanswered == 0;
  }

  /** Half of the holds are released, and the others expire. Half start at a recent commit. */
  Runnable hold(long lastsMs) {
    String name = "hold-" + dice.below(2);
    List<Long> recent = fleet.oracle().window().recentCommits();
    long from = dice.chance(0.5) && !recent.isEmpty() ? dice.among(recent) : 0;
    give(new Order.Hold(name, 1 + lastsMs, from, dice.chance(0.5)));
    return dice.chance(0.5) ? () -> give(new Order.ReleaseHold(name)) : () -> {};
  }

  /** Once the pause has been ended, no late copy of its order may bring it back. */
  Runnable pause() {
    String reason = Alarms.OPERATOR + " " + ++pauses;
    Promise<Boolean> paused = give(new Order.Pause(reason));
    return () ->
        work(
            () -> {
              paused.await();
              for (Status.Pause pause : client.insist(client::status).pauses()) {
                if (pause.reason().equals(reason) && insistOn(new Order.Resume(pause.id()))) {
                  ended.add(reason);
                }
              }
            });
  }

  Runnable limitSweeps() {
    long most = 1L + dice.below(4);
    give(
        new Order.SetSweepLimit(
            dice.chance(0.8)
                ? SweepLimit.ofObjects(most)
                : new SweepLimit(SweepLimit.Kind.SHARE, 100_000 * most)));
    if (dice.chance(0.5)) {
      return () -> give(new Order.SetSweepLimit(Long.MAX_VALUE));
    }
    return () ->
        work(
            () ->
                client.insist(client::status).sweeps().stream()
                    .filter(Status.Sweep::awaitsApproval)
                    .forEach(sweep -> give(new Order.Approve(sweep.id()))));
  }

  void changeGrace() {
    give(new Order.SetGrace(100 + dice.spread(3_000)));
  }

  void rebuild() {
    give(new Order.Rebuild());
  }

  void rebuildAPartition() {
    if (fleet.oracle().topology().isPresent()) {
      give(new Order.RebuildPartitions(IdSet.of(dice.below(fleet.layout().partitions()))));
    }
  }

  void audit() {
    audits.add(client.loop().fork(client::audit));
  }

  boolean isAuditing() {
    return !audits.stream().allMatch(Promise::isDone);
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

  private Promise<Boolean> give(Order order) {
    return work(() -> insistOn(order));
  }

  private Promise<Boolean> work(Runnable task) {
    unanswered++;
    return client
        .loop()
        .fork(
            () -> {
              task.run();
              unanswered--;
              return true;
            });
  }

  /**
   * In a fiber. Half of the orders go without a ticket first, which is not enough for all. Returns
   * whether it was carried out.
   */
  private boolean insistOn(Order order) {
    return insistOn(
        order, dice.chance(0.5) ? Optional.empty() : Optional.of(client.insist(client::newTicket)));
  }

  private boolean insistOn(Order order, Optional<Order.Ticket> ticket) {
    try {
      client.insist(() -> client.order(ticket, order));
      return true;
    } catch (Refusal refusal) {
      fleet.trace().note(() -> order + " is refused: " + refusal.getMessage());
      return String.valueOf(refusal.getMessage()).contains("needs a ticket")
          && insistOn(order, Optional.of(client.insist(client::newTicket)));
    }
  }

  private void checkActsOnce(Entry entry) {
    if (entry.record() instanceof LedgerRecord.Ordered order && !nonces.add(order.nonce())) {
      throw new Violation(Violation.Kind.WRONG_ANSWER, "an order acted twice: " + order);
    }
    if (entry.record() instanceof Notice.Pause pause && ended.contains(pause.reason())) {
      throw new Violation(Violation.Kind.WRONG_ANSWER, "a late order brought back " + pause);
    }
  }
}
