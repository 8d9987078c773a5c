package winnow.simulator.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import winnow.model.message.SweepStep;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Fleet;
import winnow.simulator.cluster.Node;
import winnow.world.Weather;
import winnow.world.Wires;

/** Faults of the network, which may overlap. Each method returns what ends its fault. */
final class NetworkFaults {
  private final Fleet fleet;
  private final Dice dice;
  private final Wires wires;
  private final List<Runnable> cuts = new ArrayList<>();
  private final List<ToLongFunction<Wires.Message>> delays = new ArrayList<>();

  NetworkFaults(Fleet fleet) {
    this.fleet = fleet;
    dice = fleet.dice();
    wires = fleet.world().wires();
  }

  /** Parts a node, perhaps with some others, from all the rest or from some of them. */
  Runnable split(Node node, boolean bothWays) {
    double company = dice.oneOf(0.0, 0.0, 0.4);
    double reach = dice.oneOf(1.0, 1.0, 0.5);
    List<String> near = new ArrayList<>();
    List<String> far = new ArrayList<>();
    for (Node each : fleet.nodes()) {
      if (each.equals(node) || dice.chance(company)) {
        near.add(each.name());
      } else if (dice.chance(reach)) {
        far.add(each.name());
      }
    }
    boolean outward = dice.chance(0.5);
    return during(
        cuts,
        () -> {
          if (bothWays) {
            wires.partition(near, far);
          } else {
            near.forEach(
                one ->
                    far.forEach(other -> wires.cut(outward ? one : other, outward ? other : one)));
          }
        });
  }

  Runnable storm() {
    wires.setWeather(
        new Weather(
            dice.oneOf(0.0, 0.0, 0.02, 0.2),
            dice.oneOf(0.0, 0.1, 0.5),
            dice.oneOf(0.0, 0.0, 0.05, 0.3),
            dice.oneOf(30L, 500L, 5_000L),
            dice.oneOf(500L, 20_000L)));
    return () -> wires.setWeather(Weather.CALM);
  }

  /** All that the node hears comes late, so that it serves from an old position. */
  Runnable slowNode(Node node) {
    long longestMs = dice.oneOf(30L, 300L, 2_000L);
    return during(delays, message -> message.to().equals(node.name()) ? dice.spread(longestMs) : 0);
  }

  /** A quarter of the kinds of message come late, so that all others overtake them. */
  Runnable slowMessages() {
    long salt = dice.random().nextLong() | 1;
    long longestMs = dice.oneOf(30L, 300L, 3_000L);
    return during(
        delays,
        message ->
            (kind(message).hashCode() * salt) >>> 62 == 0 ? dice.random().nextLong(longestMs) : 0);
  }

  /** Some steps of sweeps take about as long as a seal lasts. */
  Runnable stalledSteps() {
    return during(
        delays,
        message ->
            message.request() instanceof SweepStep && dice.chance(0.2)
                ? dice.random().nextLong(2 * SweepStep.SEAL_MS)
                : 0);
  }

  private static String kind(Wires.Message message) {
    Object content = message.reply() != null ? message.reply() : message.request();
    return (content instanceof SweepStep step ? step.step() : content).getClass().getName();
  }

  private <T> Runnable during(List<T> active, T fault) {
    active.add(fault);
    rewire();
    return () -> {
      active.remove(fault);
      rewire();
    };
  }

  private void rewire() {
    wires.heal();
    cuts.forEach(Runnable::run);
    if (!delays.isEmpty()) {
      wires.delay(
          message ->
              delays.stream().mapToLong(delay -> delay.applyAsLong(message)).max().orElse(0));
    }
  }
}
