package winnow.simulator.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.Role;
import winnow.model.log.SweepRecord;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Client;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.world.Machine;
import winnow.world.World;

/** Brings faults on, at random and between the steps of sweeps, and ends each after a while. */
public final class Nemesis {
  private static final long TURN_MS = 100;

  /** Longer than the ledger keeps records in memory. */
  private static final long REBOOT_MS = 13_000;

  private final Fleet fleet;
  private final World world;
  private final Dice dice;
  private final Mischief mischief;
  private final NetworkFaults network;
  private final DiskLosses losses;
  private final Operator operator;
  private final List<Runnable> remedies = new ArrayList<>();
  private boolean stopped;

  public Nemesis(Fleet fleet, Client client, Mischief mischief) {
    this.fleet = fleet;
    this.mischief = mischief;
    world = fleet.world();
    dice = fleet.dice();
    network = new NetworkFaults(fleet);
    losses = new DiskLosses(fleet);
    operator = new Operator(fleet, client);
  }

  public void start() {
    for (Fault fault : mischief.climate()) {
      Node node = target();
      fleet.trace().note(() -> fault + " near " + node + " from now on");
      remedies.add(inflict(fault, node, mischief.longestMs()));
    }
    if (!mischief.faults().isEmpty()) {
      strikeLater();
      fleet
          .oracle()
          .watch(
              entry -> {
                if (entry.record() instanceof SweepRecord && dice.chance(mischief.ambush())) {
                  world.after(dice.spread(5), this::strike);
                }
              });
    }
  }

  /** Ends every fault, and from now on starts every node that is down. */
  public void stop() {
    stopped = true;
    fleet.trace().note(() -> "the faults stop");
    List.copyOf(remedies).forEach(Runnable::run);
    remedies.clear();
    supervise();
  }

  /** Keeps a store or collector down until the log is cut past it, while all else goes on. */
  public void reboot() {
    Node node = dice.among(fleet.nodes(dice.oneOf(Role.STORE, Role.STORE, Role.COLLECTOR)));
    fleet.trace().note(() -> node + " reboots");
    for (long ms = 0; ms < REBOOT_MS; ms += TURN_MS) {
      // The remedy of another fault may have started it.
      node.machine().crash();
      world.runFor(TURN_MS);
    }
    node.start();
  }

  /** Once all is at rest, in a run whose faults include damage. */
  public void replaceStoresInTurn(Runnable awaitHealth) {
    losses.replaceStoresInTurn(awaitHealth);
  }

  /** Whether the operator has had an answer to all that it began. */
  public boolean isOver() {
    return stopped && operator.isIdle();
  }

  public boolean isAuditing() {
    return operator.isAuditing();
  }

  /** A node stops itself when it comes upon damage, which may be long after the fault. */
  private void supervise() {
    fleet.nodes().forEach(Node::start);
    world.after(1_000, this::supervise);
  }

  private void strikeLater() {
    world.after(
        dice.random().nextLong(2 * mischief.meanGapMs()),
        () -> {
          if (!stopped) {
            strike();
            strikeLater();
          }
        });
  }

  private void strike() {
    if (stopped) {
      return;
    }
    Fault fault = dice.among(mischief.faults());
    Node node = target();
    long lastsMs =
        dice.chance(0.5)
            ? dice.spread(mischief.longestMs())
            : dice.random().nextLong(mischief.longestMs());
    fleet.trace().note(() -> fault + " near " + node + " for " + lastsMs + " ms");
    Runnable remedy = inflict(fault, node, lastsMs);
    remedies.add(remedy);
    world.after(
        lastsMs,
        () -> {
          if (remedies.remove(remedy)) {
            fleet.trace().note(() -> fault + " near " + node + " ends");
            remedy.run();
          }
        });
  }

  private Node target() {
    Optional<String> leader = fleet.quorum().leader();
    return switch (dice.below(5)) {
      case 0 -> leader.map(fleet::node).orElseGet(() -> dice.among(fleet.nodes()));
      case 1 -> dice.among(fleet.nodes(Role.COLLECTOR));
      default -> dice.among(fleet.nodes());
    };
  }

  /** It leaves a build that is under way alone, since a second order would make that a full one. */
  public void mayRebuildAPartition() {
    if (!fleet.oracle().isRebuilding() && operator.isIdle() && dice.chance(0.5)) {
      operator.rebuildAPartition();
    }
  }

  /** Returns what ends the fault. */
  private Runnable inflict(Fault fault, Node node, long lastsMs) {
    if (mischief.manyRebuilds() && dice.chance(0.3)) {
      operator.rebuild();
    }
    Machine machine = node.machine();
    return switch (fault) {
      case CRASH -> crash(List.of(node));
      case KILL -> between(machine::kill, node::start);
      case CRASH_INSIDE_DISK_WORK ->
          between(() -> machine.disk().crashAfter(dice.below(8)), () -> mend(node));
      case DISK_ERROR -> between(() -> machine.disk().failAfter(dice.below(8)), () -> mend(node));
      case FULL_DISK ->
          between(() -> machine.disk().fill(dice.oneOf(0L, 1L << 20, 1L << 30)), () -> mend(node));
      case POWER_CUT_EVERYWHERE ->
          crash(dice.chance(0.3) ? fleet.nodes() : fleet.nodes(node.role()));
      case ALL_COLLECTORS_DOWN -> crash(fleet.nodes(Role.COLLECTOR));
      case FREEZE -> between(machine::pause, machine::resume);
      case CLOCK_JUMP ->
          once(() -> machine.jumpClock(dice.oneOf(-1, 1) * dice.spread(100_000_000)));
      case SLOW_DISK ->
          between(
              () -> machine.setSlowestOffload(dice.oneOf(30L, 500L)),
              () -> machine.setSlowestOffload(2));
      case ELECTION ->
          once(() -> fleet.quorum().depose(dice.chance(0.5) ? 0 : Math.min(lastsMs, 3_000)));
      case SLOW_QUORUM ->
          between(
              () -> fleet.quorum().setDelays(dice.oneOf(2L, 50L, 1_000L), dice.oneOf(2L, 2_000L)),
              () -> fleet.quorum().setDelays(2, 2));
      case SPLIT -> network.split(node, true);
      case ONE_WAY_SPLIT -> network.split(node, false);
      case STORM -> network.storm();
      case SLOW_NODE -> network.slowNode(node);
      case SLOW_MESSAGES -> network.slowMessages();
      case STALLED_STEPS -> network.stalledSteps();
      case WIPE -> losses.wipe(node.role());
      case ROLL_BACK -> losses.rollBack(node.role());
      case DAMAGE -> losses.damage(node.role());
      case DEAD_NODE -> once(() -> losses.retire(dice.oneOf(Role.STORE, Role.COLLECTOR)));
      case LOST_INDEX -> losses.loseIndex();
      case REBUILD -> once(operator::rebuild);
      case HOLD -> operator.hold(lastsMs);
      case PAUSE -> operator.pause();
      case NEW_GRACE -> once(operator::changeGrace);
      case SWEEP_LIMIT -> operator.limitSweeps();
      case AUDIT -> once(operator::audit);
      case NEW_NODE -> once(operator::addNode);
      case FORCED_RECOVERY -> once(() -> fleet.quorum().force(0));
      case LONE_LEDGER -> losses.foundAlone();
      case DRAIN -> once(operator::drain);
    };
  }

  private static Runnable crash(List<Node> nodes) {
    nodes.forEach(node -> node.machine().crash());
    return () -> nodes.forEach(Node::start);
  }

  private static void mend(Node node) {
    node.machine().disk().relent();
    node.start();
  }

  private static Runnable between(Runnable start, Runnable end) {
    start.run();
    return end;
  }

  private static Runnable once(Runnable action) {
    return between(action, () -> {});
  }
}
