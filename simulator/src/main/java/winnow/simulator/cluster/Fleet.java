package winnow.simulator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.replica.Peers;
import winnow.simulator.Dice;
import winnow.simulator.Trace;
import winnow.simulator.oracle.GatewaySilence;
import winnow.simulator.oracle.Oracle;
import winnow.simulator.quorum.Quorum;
import winnow.world.Machine;
import winnow.world.Wires;
import winnow.world.World;

/** A whole cluster of the real roles in one world, with the oracle reading its log. */
public final class Fleet {
  private final World world;
  private final Layout layout;
  private final long heapBytes;
  private final Dice dice;
  private final Trace trace;
  private final Oracle oracle;
  private final GatewaySilence silence;
  private final Quorum quorum;
  private final List<Node> nodes = new ArrayList<>();
  private boolean judged = true;

  public Fleet(World world, Layout layout, Trace trace) {
    this(world, layout, Long.MAX_VALUE, trace);
  }

  public Fleet(World world, Layout layout, long heapBytes, Trace trace) {
    this.heapBytes = heapBytes;
    this.world = world;
    this.layout = layout;
    this.trace = trace;
    world.tune(layout.limits());
    dice = new Dice(world.random());
    oracle = new Oracle(world, layout.limits().paging().tickEntries());
    oracle.watch(entry -> trace.note(() -> entry.tid() + " " + Trace.describe(entry.record())));
    oracle.watch(_ -> nodes.forEach(Node::checkMemory));
    quorum =
        new Quorum(
            world,
            dice,
            trace,
            entry -> {
              if (judged) {
                oracle.committed(entry);
              }
            });
    silence = new GatewaySilence(world::millis);
    oracle.watch(silence::logged);
    world.wires().watch(this::noteHeartbeat);
    for (Role role : Role.values()) {
      for (int i = 0; i < layout.count(role); i++) {
        add(role);
      }
    }
  }

  /** Starts a node that the cluster has not seen before. */
  public Node add(Role role) {
    int number = nodes(role).size() + 1;
    String name = name(role, number);
    Machine machine = world.machine(name);
    machine.setLanes(1 + dice.below(2));
    machine.preemptOffloadedWork();
    machine.setHeapBytes(heapBytes);
    Node node =
        new Node(
            world,
            new Peers(
                new Member(name, role, name, "rack-" + number % 4),
                IntStream.rangeClosed(1, layout.ledgers())
                    .mapToObj(n -> name(Role.LEDGER, n))
                    .toList()),
            layout,
            role == Role.LEDGER ? quorum.addSeat(machine) : null);
    nodes.add(node);
    node.start();
    return node;
  }

  /** From now on the oracle reads no more of the log, so that a test can plant a fault in it. */
  public void dismissOracle() {
    judged = false;
  }

  /** For a log that has gone back to where the oracle was dismissed. */
  public void recallOracle() {
    judged = true;
  }

  public List<Node> nodes() {
    return List.copyOf(nodes);
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Node node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst().orElseThrow();
  }

  public World world() {
    return world;
  }

  public Layout layout() {
    return layout;
  }

  public Dice dice() {
    return dice;
  }

  public Trace trace() {
    return trace;
  }

  public Oracle oracle() {
    return oracle;
  }

  public Quorum quorum() {
    return quorum;
  }

  private void noteHeartbeat(Wires.Message message) {
    if (message.request() instanceof LedgerCalls.Heartbeats beats
        && message.reply() instanceof Request.Done
        && quorum.leader().filter(message.from()::equals).isPresent()) {
      beats.packed().stream()
          .map(packed -> packed.rest())
          .filter(beat -> beat.member().role() == Role.GATEWAY)
          .forEach(beat -> silence.heard(message.from(), beat));
    }
  }

  private static String name(Role role, int number) {
    return role.word() + "-" + number;
  }
}
